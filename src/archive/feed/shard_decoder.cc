#include "archive/feed/shard_decoder.h"

#include "archive/archive_error.h"
#include "model/limits.h"

namespace tideline::archive {
namespace {

// Most transactions then need one allocation.
constexpr size_t kInitialChangeBytes = 192;

}  // namespace

// Marks the parts that have an open WritesRecord. A shard logs all WritesRecords of a transaction in one
// epoch, but may resolve them in different ones.
class ShardDecoder::OpenPartMarker final : public OpenRecordVisitor {
 public:
  explicit OpenPartMarker(PartTable& parts) : parts_(parts) {}

  void visit_record(RecordId /*id*/, const PrepareRecord& /*record*/) override {}
  void visit_record(RecordId /*id*/, const CommitRecord& /*record*/) override {}
  void visit_record(RecordId /*id*/, const WritesRecord& record) override {
    if (const auto entry = parts_.find(make_stamp_key(record.verdict.stamp)); entry != parts_.end())
      entry->second.has_open_record = true;
  }

 private:
  PartTable& parts_;
};

ShardUpdate ShardDecoder::decode_epochs(std::span<const Epoch> epochs, size_t max_bytes) {
  size_t byte_count = 0;
  const auto write_row = [&](const RowKey& key, const Value& value, const RowVersion& version) {
    if (current_part_ == nullptr) return;
    byte_count -= current_part_->changes.capacity();
    add_row(key, value, version);
    byte_count += current_part_->changes.capacity();
  };
  for (auto epoch = epochs.begin(); epoch != epochs.end() && byte_count < max_bytes; ++epoch) {
    byte_count += epoch->payload->size();
    cursor_.apply_epoch(*epoch, write_row, this);
  }

  OpenPartMarker marker(parts_);
  if (!parts_.empty() && !cursor_.get_state().visit_open_records(marker))
    throw_error("an open record of epoch {} is malformed", get_last_epoch().index);
  resolved_clock_ = std::max(resolved_clock_, cursor_.compute_resolved_clock());
  ShardUpdate update{.resolved_clock = resolved_clock_,
                     .logged_clock = cursor_.get_logged_clock(),
                     .byte_count = byte_count};
  for (const SplitRecord& split : cursor_.get_ownership().splits)
    update.split_clocks.emplace_back(split.child, split.clock);
  update.parts.reserve(parts_.size());
  for (auto entry = parts_.begin(); entry != parts_.end();) {
    const auto current_entry = entry++;
    OpenPart& part = current_entry->second;
    if (std::exchange(part.has_open_record, false)) continue;
    update.parts.push_back(
        {{part.stamp, part.partition_mask, part.request_id, part.changes}, std::move(part.participants)});
    parts_.erase(current_entry);
  }
  return update;
}

ShardDecoder::OpenPart* ShardDecoder::find_part(const Verdict& verdict) {
  if (verdict.outcome != Outcome::kCommitted || verdict.stamp.clock <= after_clock_) return nullptr;
  OpenPart& part = parts_[make_stamp_key(verdict.stamp)];
  part.stamp = verdict.stamp;
  return &part;
}

void ShardDecoder::observe_commit(const CommitRecord& record) {
  if (OpenPart* part = find_part(record.verdict)) part->participants = record.participants;
}

void ShardDecoder::add_row(const RowKey& key, const Value& value, const RowVersion& version) {
  if (is_system_partition(key.partition)) return;
  // A consumer may already have a cursor beyond this row.
  if (version.clock <= resolved_clock_)
    throw_error("the log has a row at clock {}, after resolving clock {}", version.clock, resolved_clock_);
  OpenPart& part = *current_part_;
  if (is_request_row(key.kind)) {
    part.request_id = key.item;
    return;
  }
  if (part.changes.empty()) part.changes.reserve(kInitialChangeBytes);
  part.partition_mask |= uint64_t{1} << select_share(key.partition_hash, kMaskShareCount);
  // Deltas resolve out of stamp order, so the logged result of one is not the value at its stamp.
  append_encoded(part.changes,
                 Change{key.partition_hash, key.partition, key.item,
                        version.delta_amount ? Value::make_integer(*version.delta_amount) : value,
                        version.delta_amount.has_value()});
}

}  // namespace tideline::archive
