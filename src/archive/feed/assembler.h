// Joins the parts that shards have of a transaction, and orders the transactions. It does no I/O.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "archive/feed/transaction.h"

namespace tideline::archive {

// A transaction is whole once its decider and each participant has given its part, or has resolved its clock.
class Assembler {
 public:
  explicit Assembler(size_t shard_count) : resolved_clocks_(shard_count) {}

  // True if an update has had the split of a child that is not among the shards. No later clock resolves
  // then.
  bool lacks_shard() const { return !missing_split_clocks_.empty(); }
  // Adds the shard with the next id, whose transactions up to the last step must be known.
  void add_shard();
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
  // The clocks of the splits whose children are not among the shards.
  std::map<ShardId, uint64_t> missing_split_clocks_;
  absl::flat_hash_map<StampKey, PartialTransaction> partial_transactions_;
  // The whole transactions above resolved_clock_.
  std::vector<SharedTransaction> unresolved_transactions_;
  FeedStep next_step_;
  size_t memory_bytes_ = 0;
};

}  // namespace tideline::archive
