// Evaluates the gets, scans and checks of one shard at one clock.
#pragma once

#include <absl/container/inlined_vector.h>

#include <string>

#include "model/answer.h"
#include "model/transaction.h"
#include "ports/versioned_reader.h"

namespace tideline {

class SnapshotEvaluation {
 public:
  struct IndexedOperation : Operation {
    // In the transaction.
    uint16_t index = 0;
    // The first operation on a key reads it for all later checks of that key. This is the offset of the next
    // one in get_operations(), or 0.
    uint16_t next_check_offset = 0;
    // An earlier operation has the same key. A get then reads it again, which kMaxResultBytes bounds.
    bool repeats_key = false;
    uint64_t partition_hash = 0;
  };
  using Operations = absl::InlinedVector<IndexedOperation, 1>;

  // It uses this many ids of `reader` from `first_read_id` on.
  static constexpr ReadId kReadIdCount = ReadId{1} << 16;

  SnapshotEvaluation(VersionedReader& reader, ReadId first_read_id)
      : reader_(reader), first_read_id_(first_read_id) {}

  // `bytes` has pairs of an index and an Operation, and must outlive this. Returns false if it is malformed.
  [[nodiscard]] bool decode_operations(std::string_view bytes);
  const Operations& get_operations() const { return operations_; }

  // Starts at most `max_count` operations, and returns how many it started. `clock` is the same in all calls.
  size_t start_operations(uint64_t clock, size_t max_count);
  void finish_read(const VersionedResult& result);
  // Cancels the pending reads of the store.
  void cancel_reads();

  // False while it must wait for a read of the store, and once it needs no more operations.
  bool can_start_operation() const;
  bool has_pending_reads() const { return !pending_offsets_.empty(); }
  // The verdict is complete once it can start no operation and has no pending reads.
  Verdict get_verdict() const;
  size_t get_byte_count() const { return operations_.size() * sizeof(IndexedOperation) + results_.size(); }

 private:
  void link_repeated_keys();
  void finish_point_read(const IndexedOperation& operation, const Value& value);
  void finish_scan(const IndexedOperation& scan, std::string_view entries);
  void add_result(const IndexedOperation& operation, std::string_view entries);
  void reject_operation(const IndexedOperation& operation, RejectReason reason);

  VersionedReader& reader_;
  const ReadId first_read_id_;
  Operations operations_;
  size_t started_count_ = 0;
  // The offsets in operations_ of those that wait for the store.
  absl::InlinedVector<uint16_t, 4> pending_offsets_;
  size_t read_byte_count_ = 0;
  Verdict verdict_{.outcome = Outcome::kSnapshot};
  std::string results_;
};

// Replaces `verdict`, which is kSnapshot or kRejected, if `rejection` concerns an earlier operation.
void merge_rejection(const Verdict& rejection, Verdict& verdict);

}  // namespace tideline
