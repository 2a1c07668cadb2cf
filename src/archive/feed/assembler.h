// Joins the parts that shards have of a transaction, and orders the transactions. It does no I/O.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <queue>

#include "archive/feed/transaction.h"

namespace tideline::archive {

// A transaction is whole once its decider and each participant has given its part, or has resolved its clock.
// The work for an update or a step does not grow with the transactions that wait for other shards. Otherwise
// a reader that is behind would fall further behind.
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

  // Returns the size of the transactions that have not been in an `ordered` list.
  size_t get_memory_bytes() const { return memory_bytes_; }

 private:
  struct PartialTransaction {
    FeedTransaction transaction;
    // The decider, and the participants once it has named them.
    ShardList expected_shards;
    ShardList reported_shards;
  };

  using PartialTable = absl::flat_hash_map<StampKey, PartialTransaction>;
  using StampQueue = std::priority_queue<StampKey, std::vector<StampKey>, std::greater<>>;

  // The transactions of kBucketClockCount consecutive clocks that have not been in an `ordered` list.
  struct Bucket {
    PartialTable partial_transactions;
    std::vector<FeedTransaction> whole_transactions;
  };

  static constexpr uint64_t kBucketClockCount = 4096;

  void add_part(ShardId shard, TransactionPart part);
  // Completes the transaction, or makes it wait for one of the shards that it lacks.
  void review_partial(Bucket& bucket, PartialTable::iterator entry);
  void complete_transaction(Bucket& bucket, FeedTransaction transaction);
  void take_resolved(std::vector<FeedTransaction>& ordered);

  // Indexed by ShardId.
  std::vector<uint64_t> resolved_clocks_;
  uint64_t resolved_clock_ = 0;
  // The clocks of the splits whose children are not among the shards.
  std::map<ShardId, uint64_t> missing_split_clocks_;
  // By clock / kBucketClockCount.
  std::map<uint64_t, Bucket> buckets_;
  // The transactions to review when a shard resolves their clocks. Some have become whole by their parts.
  std::map<ShardId, StampQueue> waiting_stamps_;
  FeedStep next_step_;
  size_t memory_bytes_ = 0;
};

}  // namespace tideline::archive
