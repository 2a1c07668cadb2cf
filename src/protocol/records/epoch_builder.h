// A leader's open epoch, and the shard's hybrid logical clock.
#pragma once

#include <algorithm>
#include <string>

#include "ports/log.h"
#include "protocol/records/epoch_encoder.h"
#include "protocol/records/log_state.h"
#include "protocol/records/records.h"
#include "protocol/records/shard_buffer.h"

namespace tideline {

class EpochBuilder {
 public:
  // `position` is the first epoch of a new term.
  EpochBuilder(const Position& position, const EpochHeader& header) : position_(position), header_(header) {}
  // Continues the record ids and the clock of `state`, which reflects all earlier epochs.
  void resume_from_state(const LogState& state) {
    next_record_id_ = state.get_next_record_id();
    clock_ = logged_clock_ = state.get_clock();
  }

  // Returns the position of the open epoch, which will now be sealed even if it stays empty.
  Position take_position() {
    is_needed_ = true;
    return position_;
  }
  template <typename Record>
  void append_record(const Record& record) {
    is_needed_ = true;
    append_delimited(records_, Record::kKind, record);
  }
  // Appends a PrepareRecord, a WritesRecord or a CommitRecord, and returns its id.
  RecordId open_record(const auto& record) {
    append_record(record);
    return next_record_id_++;
  }

  // Returns the encoded fields of the record that was appended when get_size returned `offset`. They are
  // valid until the next record.
  std::string_view get_record_fields(size_t offset) const {
    Decoder decoder(records_.get_view().substr(offset));
    std::string_view bytes;
    // The kind takes one byte.
    return decoder.read(bytes) ? bytes.substr(1) : bytes;
  }

  RecordId get_next_record_id() const { return next_record_id_; }
  // True if `position` is durable whenever the open epoch is.
  bool is_covered(const Position& position) const {
    return position.shard == position_.shard && position.term == position_.term;
  }

  uint64_t get_clock() const { return clock_; }
  void advance_clock(uint64_t clock) { clock_ = std::max(clock_, clock); }
  bool has_unlogged_clock() const { return clock_ != logged_clock_; }
  // Ticks the clock to at least `wall_clock`, and returns the stamp of a new commit.
  Stamp create_stamp(uint64_t wall_clock) {
    clock_ = std::max(clock_ + 1, wall_clock);
    return {clock_, position_.shard, position_.term};
  }

  bool is_needed() const { return is_needed_; }
  ShardId get_shard() const { return position_.shard; }
  Term get_term() const { return position_.term; }
  EpochIndex get_index() const { return position_.index; }
  size_t get_size() const { return records_.get_size(); }

  void set_membership(Membership membership) { header_.membership = std::move(membership); }
  void set_common_end(const LogEnd& common_end) { header_.common_end = common_end; }
  void discard_templates() { encoder_.discard_templates(); }

  // Returns the open epoch, which the caller must append to its log, and opens the next one. `unpacked` is
  // that of EpochEncoder::encode_epoch.
  Epoch seal_epoch(EpochIndex durable_index, std::optional<UnpackedEpoch>* unpacked = nullptr) {
    if (has_unlogged_clock()) append_record(ClockRecord{clock_});
    logged_clock_ = clock_;
    Epoch epoch{position_.index++, position_.term,
                std::make_shared<const std::string>(encoder_.encode_epoch(header_, records_, unpacked))};
    clear_shard_buffer(records_);
    header_ = {.previous_term = position_.term, .durable_index = durable_index};
    is_needed_ = false;
    return epoch;
  }

 private:
  Position position_;
  EpochHeader header_;
  ByteBuffer records_;
  EpochEncoder encoder_;
  bool is_needed_ = true;
  RecordId next_record_id_ = 0;
  uint64_t clock_ = 0;
  uint64_t logged_clock_ = 0;
};

}  // namespace tideline
