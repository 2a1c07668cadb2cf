// Bounds the values and scanned rows that one leader has loaded from its store. See
// journal/decisions/memory-budget.md.
//
// The size of a value is unknown until it has been read. So a read always starts, and its result is discarded
// if the node's pool has no capacity. The piece then waits for the node's overdraft permit, with which it may
// load up to kMaxReadBytes. It keeps the permit only while it waits for its store, so no wait forms a cycle.
#pragma once

#include <utility>

#include "admission/node_memory.h"

namespace tideline {

class LoadBudget {
 public:
  LoadBudget(NodeMemory& memory, const NodeMemoryLimits& limits, ShardId shard)
      : pool_(memory.loaded_values),
        overdraft_queue_(memory.load_overdrafts),
        shard_(shard),
        guaranteed_bytes_(limits.guaranteed_load_bytes),
        charge_(pool_, shard) {}
  ~LoadBudget() { release_permit(); }

  // Attributes the following loads to a piece with `operation_count` operations.
  void begin_evaluation(size_t operation_count, bool has_permit) {
    operation_count_ = operation_count;
    has_overdraft_ = has_permit;
    has_refused_load_ = false;
  }
  void end_evaluation() { has_overdraft_ = false; }
  // True if the piece has the permit.
  bool has_overdraft() const { return has_overdraft_; }
  // Returns the size up to which a result of the piece needs no capacity. It is proportional to the memory of
  // the piece itself, which the leaders' pool bounds.
  size_t get_guaranteed_bytes() const {
    return has_overdraft_ ? SIZE_MAX
                          : guaranteed_bytes_ / std::clamp<size_t>(operation_count_, 1, kMaxDivisor);
  }
  // False if the piece must wait for the permit before it loads `byte_count`.
  bool admit_load(size_t byte_count) {
    const bool is_admitted = byte_count == 0 || can_keep_result(byte_count, get_guaranteed_bytes());
    has_refused_load_ |= !is_admitted;
    return is_admitted;
  }
  bool has_refused_load() const { return has_refused_load_; }

  // `guaranteed_bytes` is what get_guaranteed_bytes returned when the read started.
  bool can_keep_result(size_t byte_count, size_t guaranteed_bytes) const {
    return byte_count <= guaranteed_bytes || (pool_.has_capacity(shard_) && pool_.allows_item(byte_count));
  }
  void add_bytes(size_t byte_count) { charge_.set_bytes(byte_count_ += byte_count); }
  void remove_bytes(size_t byte_count) { charge_.set_bytes(byte_count_ -= byte_count); }

  // Requests the permit unless it is already requested, and returns true if this shard has it.
  bool poll_permit() {
    if (!std::exchange(is_permit_requested_, true)) overdraft_queue_.add_request(shard_);
    return overdraft_queue_.has_permit(shard_);
  }
  void release_permit() {
    if (std::exchange(is_permit_requested_, false)) overdraft_queue_.remove_request(shard_);
  }

 private:
  static constexpr size_t kMaxDivisor = 16;

  MemoryPool& pool_;
  OverdraftQueue& overdraft_queue_;
  const ShardId shard_;
  const size_t guaranteed_bytes_;
  MemoryCharge charge_;
  size_t byte_count_ = 0;
  bool is_permit_requested_ = false;

  // The state of the evaluation in progress.
  size_t operation_count_ = 0;
  bool has_overdraft_ = false;
  bool has_refused_load_ = false;
};

}  // namespace tideline
