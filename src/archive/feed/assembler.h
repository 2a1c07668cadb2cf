// Joins the parts that shards have of a transaction, and orders the transactions. It does no I/O.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "archive/feed/transaction.h"

namespace tideline::archive {

// A transaction is whole once its decider and each participant has given its part, or has resolved its clock.
class Assembler {
 public:
  explicit Assembler(size_t shard_count) : resolved_clocks_(shard_count) {}

  void add_update(ShardId shard, ShardUpdate update);
  FeedStep take_step();

  // Returns that of the last step.
  uint64_t get_resolved_clock() const { return resolved_clock_; }
  // Returns the size of the transactions that have not been in an `ordered` list.
  size_t get_memory_bytes() const { return memory_bytes_; }

 private:
  struct PartialTransaction {
    FeedTransaction transaction;
    // The decider, and the participants once it has named them.
    ShardList expected_shards;
    ShardList reported_shards;
  };

  void add_part(ShardId shard, TransactionPart part);
  bool is_whole(const PartialTransaction& partial) const;
  void complete_transaction(FeedTransaction transaction);

  // Indexed by ShardId.
  std::vector<uint64_t> resolved_clocks_;
  uint64_t resolved_clock_ = 0;
  // That of the first split whose child is not among the shards. The archiver restarts for such a child.
  uint64_t max_resolved_clock_ = UINT64_MAX;
  absl::flat_hash_map<StampKey, PartialTransaction> partial_transactions_;
  // The whole transactions above resolved_clock_.
  std::vector<SharedTransaction> unresolved_transactions_;
  FeedStep next_step_;
  size_t memory_bytes_ = 0;
};

}  // namespace tideline::archive
