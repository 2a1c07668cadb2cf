// The state machine that every replica runs over its log: it tracks the open records, and emits the rows of
// confirmed writes.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "ports/log.h"
#include "protocol/records/epoch_decoder.h"
#include "protocol/records/open_record_table.h"
#include "protocol/records/ownership.h"
#include "protocol/records/records.h"

namespace tideline {

class RowEncoder;

// Receives open records. The bytes of a record are valid only during its call.
class OpenRecordVisitor {
 public:
  virtual ~OpenRecordVisitor() = default;
  virtual void visit_record(RecordId id, const PrepareRecord& record) = 0;
  // `record` includes the effects that it took from its prepare.
  virtual void visit_record(RecordId id, const WritesRecord& record) = 0;
  virtual void visit_record(RecordId id, const CommitRecord& record) = 0;
};

// Tells a reader of the log which transaction each row belongs to.
class TransactionObserver {
 public:
  virtual ~TransactionObserver() = default;
  // The rows that are written until the next call are those of `verdict`.
  virtual void begin_rows(const Verdict& verdict) = 0;
  virtual void observe_commit(const CommitRecord& record) = 0;
};

// An open record whose rows may still reach the store.
struct PendingWrites {
  RecordId record = 0;
  // The clock of their stamp is, or will be, higher than this.
  uint64_t preceding_clock = 0;
  EffectList effects;
};

class LogState {
 public:
  // In an encoded state, it precedes the RetentionRecord and then the Ownership, if they are present. No open
  // record has this id.
  static constexpr uint8_t kSectionMarker = 0;

  using RowWriter = absl::FunctionRef<void(const RowKey&, const Value&, const RowVersion&)>;

  // Returns false if the payload is malformed; the state is then unusable.
  [[nodiscard]] bool apply_epoch(const Epoch& epoch, RowWriter write_row,
                                 absl::FunctionRef<void()> start_digest,
                                 TransactionObserver* observer = nullptr);
  // The same, for rows that go to a store. `unpacked` is null or belongs to `epoch`.
  [[nodiscard]] bool apply_epoch(const Epoch& epoch, const UnpackedEpoch* unpacked, RowEncoder& rows,
                                 absl::FunctionRef<void()> start_digest);
  // Visits the open records in log order. Returns false if one is malformed.
  [[nodiscard]] bool visit_open_records(OpenRecordVisitor& visitor) const;
  // Visits those from `min_id` on.
  void visit_pending_writes(RecordId min_id, absl::FunctionRef<void(const PendingWrites&)> visit) const;
  bool is_open(RecordId id) const { return !open_records_.find_record(id).record.empty(); }
  // Returns the lowest id of the prepares that a WritesRecord has closed since the last call, or UINT64_MAX.
  RecordId take_lowest_committed_prepare() { return std::exchange(lowest_committed_prepare_, UINT64_MAX); }

  // The result shares the bytes of large records.
  absl::Cord encode_state() const;
  [[nodiscard]] bool decode_state(std::string_view bytes);
  // Returns the first state of the child of the pending split.
  LogState make_child_state() const;

  RecordId get_next_record_id() const { return next_record_id_; }
  // Returns the logged clock. No applied row has a higher one, and every later stamp of this shard does.
  uint64_t get_clock() const { return clock_; }
  const RetentionRecord& get_retention() const { return retention_; }
  const Ownership& get_ownership() const { return ownership_; }
  // Returns the size of the records that this object has applied.
  uint64_t get_applied_bytes() const { return applied_bytes_; }
  size_t get_open_record_count() const { return open_records_.get_record_count(); }
  uint64_t get_open_record_bytes() const { return open_records_.get_record_bytes(); }

 private:
  struct EpochContext;
  struct ScannedRecord;

  bool apply_records(const Epoch& epoch, const UnpackedEpoch* unpacked, const EpochContext& context);
  // Applies a bounded number of the first `records`, and consumes them. It stops at one that ends after
  // `padded_end`, up to which kRecordPaddingBytes of readable memory follow each byte.
  bool apply_record_batch(std::string_view& records, const char* padded_end, const EpochContext& context);
  bool apply_record(const ScannedRecord& record, const EpochContext& context);
  bool apply_rare_record(std::string_view record, const EpochContext& context);

  EpochDecoder epoch_decoder_;
  OpenRecordTable open_records_;
  RecordId next_record_id_ = 1;
  RecordId lowest_committed_prepare_ = UINT64_MAX;
  uint64_t clock_ = 0;
  uint64_t applied_bytes_ = 0;
  RetentionRecord retention_;
  Ownership ownership_;
};

}  // namespace tideline
