#include "protocol/snapshot/snapshot_evaluation.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/check.h"
#include "base/hash.h"

namespace tideline {
namespace {

// Each may return a value of kMaxValueBytes. A scan may return kMaxResultBytes, so it runs alone.
constexpr size_t kMaxPendingReadCount = 16;

static_assert(kMaxOperationCount <= SnapshotEvaluation::kReadIdCount);

size_t count_entries(std::string_view entries) {
  size_t count = 0;
  for (Decoder decoder(entries); !decoder.is_empty(); ++count) {
    Entry entry;
    TIDELINE_CHECK(decoder.read(entry));
  }
  return count;
}

}  // namespace

void merge_rejection(const Verdict& rejection, Verdict& verdict) {
  if (verdict.outcome == Outcome::kSnapshot ||
      (verdict.outcome == Outcome::kRejected && rejection.failed_operation < verdict.failed_operation)) {
    verdict = rejection;
  }
}

bool SnapshotEvaluation::decode_operations(std::string_view bytes) {
  for (Decoder decoder(bytes); !decoder.is_empty();) {
    IndexedOperation& operation = operations_.emplace_back();
    if (operations_.size() > kMaxOperationCount || !decoder.read(operation.index, operation) ||
        !operation.is_plain_read() || operation.partition.empty() || operation.limit > kMaxScanLimit) {
      return false;
    }
    operation.partition_hash = hash_bytes(operation.partition);
  }
  if (operations_.size() > 1) link_repeated_keys();
  return !operations_.empty();
}

void SnapshotEvaluation::link_repeated_keys() {
  absl::flat_hash_map<std::pair<std::string_view, std::string_view>, IndexedOperation*> last_operations;
  for (size_t offset = 0; offset < operations_.size(); ++offset) {
    IndexedOperation& operation = operations_[offset];
    if (operation.is_range()) continue;
    const auto [last, is_new] =
        last_operations.try_emplace({operation.partition, operation.item}, &operation);
    operation.repeats_key = !is_new;
    if (operation.repeats_key && operation.is_check())
      std::exchange(last->second, &operation)->next_check_offset = static_cast<uint16_t>(offset);
  }
}

bool SnapshotEvaluation::can_start_operation() const {
  if (verdict_.outcome == Outcome::kAborted || started_count_ == operations_.size()) return false;
  // A check of a repeated key can fail before earlier operations have started.
  if (verdict_.outcome == Outcome::kRejected &&
      operations_[started_count_].index >= verdict_.failed_operation)
    return false;
  if (pending_offsets_.empty()) return true;
  return pending_offsets_.size() < kMaxPendingReadCount && !operations_[started_count_].is_range() &&
         !operations_[pending_offsets_.front()].is_range();
}

size_t SnapshotEvaluation::start_operations(uint64_t clock, size_t max_count) {
  size_t count = 0;
  for (; count < max_count && can_start_operation(); ++count) {
    const auto offset = static_cast<uint16_t>(started_count_++);
    const IndexedOperation& operation = operations_[offset];
    if (operation.repeats_key && operation.is_check()) continue;
    const RowKey key{RowKind::kItem, operation.partition, operation.item, operation.partition_hash};
    if (operation.is_range()) {
      reader_.start_scan(first_read_id_ + offset,
                         {.partition = operation.partition,
                          .begin_item = operation.item,
                          .end_item = operation.end_item,
                          .is_reverse = operation.is_reverse,
                          .max_entries = operation.get_row_limit(),
                          .max_bytes = kMaxResultBytes},
                         clock);
    } else if (const std::optional<Value> value = reader_.read_cached(key, clock)) {
      finish_point_read(operation, *value);
      continue;
    } else {
      reader_.start_read(first_read_id_ + offset, key, clock);
    }
    pending_offsets_.push_back(offset);
  }
  return count;
}

void SnapshotEvaluation::finish_read(const VersionedResult& result) {
  auto* offset = std::ranges::find(pending_offsets_, result.id - first_read_id_);
  // Another result of the same batch has cancelled it.
  if (offset == pending_offsets_.end()) return;
  const IndexedOperation& operation = operations_[*offset];
  pending_offsets_.erase(offset);
  if (result.is_too_old) {
    verdict_ = make_abort_answer(Cause::kSnapshotExpired).verdict;
    cancel_reads();
  } else if (operation.is_range()) {
    finish_scan(operation, result.bytes);
  } else {
    Value value;
    TIDELINE_CHECK(decode(result.bytes, value));
    finish_point_read(operation, value);
  }
}

void SnapshotEvaluation::cancel_reads() {
  for (const uint16_t offset : pending_offsets_) reader_.cancel_read(first_read_id_ + offset);
  pending_offsets_.clear();
}

void SnapshotEvaluation::finish_point_read(const IndexedOperation& operation, const Value& value) {
  if (!operation.repeats_key) read_byte_count_ += value.bytes.size();
  if (read_byte_count_ > kMaxReadBytes) {
    reject_operation(operation, RejectReason::kResultTooLarge);
  } else if (operation.kind == OperationKind::kGet) {
    add_result(operation, encode(Entry{.value = value}));
  } else if (!operation.accepts_value(value)) {
    reject_operation(operation, RejectReason::kCheckFailed);
  }
  for (uint16_t offset = operation.next_check_offset; offset != 0;
       offset = operations_[offset].next_check_offset) {
    if (!operations_[offset].accepts_value(value))
      reject_operation(operations_[offset], RejectReason::kCheckFailed);
  }
}

void SnapshotEvaluation::finish_scan(const IndexedOperation& scan, std::string_view entries) {
  if (scan.limit == 0 && count_entries(entries) > kMaxScanLimit) {
    reject_operation(scan, RejectReason::kResultTooLarge);
  } else if (scan.kind == OperationKind::kScan) {
    add_result(scan, entries);
  } else if (entries != scan.expected_entries) {
    reject_operation(scan, RejectReason::kCheckFailed);
  }
}

void SnapshotEvaluation::add_result(const IndexedOperation& operation, std::string_view entries) {
  append_encoded(results_, OperationResult{operation.index, operation.is_range(), entries});
  if (results_.size() > kMaxResultBytes) reject_operation(operation, RejectReason::kResultTooLarge);
}

void SnapshotEvaluation::reject_operation(const IndexedOperation& operation, RejectReason reason) {
  merge_rejection(
      {.outcome = Outcome::kRejected, .reject_reason = reason, .failed_operation = operation.index},
      verdict_);
}

Verdict SnapshotEvaluation::get_verdict() const {
  Verdict verdict = verdict_;
  if (verdict.outcome == Outcome::kSnapshot) verdict.results = results_;
  return verdict;
}

}  // namespace tideline
