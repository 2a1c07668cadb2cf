// The transactions of the change feed, as an archiver holds them.
#pragma once

#include <memory>
#include <string>
#include <tuple>
#include <vector>

#include "model/answer.h"
#include "protocol/records/attempt.h"

namespace tideline::archive {

// A Stamp that can be hashed, and is ordered as its bytes are.
using StampKey = std::tuple<uint64_t, uint16_t, Term>;

inline StampKey make_stamp_key(const Stamp& stamp) { return {stamp.clock, stamp.decider, stamp.term}; }

// One write. It does not own its bytes.
struct Change {
  uint64_t partition_hash = 0;
  std::string_view partition;
  std::string_view item;
  // Absent for a delete, and the amount for a delta.
  Value value;
  bool is_delta = false;

  TIDELINE_FIELDS(partition_hash, partition, item, value, is_delta)
};

struct FeedTransaction {
  size_t get_memory_bytes() const { return sizeof(FeedTransaction) + request_id.size() + changes.capacity(); }

  Stamp stamp;
  std::string request_id;
  // Concatenated Changes, in no particular order.
  std::string changes;
};

// What one shard has logged about a transaction.
struct TransactionPart {
  FeedTransaction transaction;
  // At the decider: the other shards that may have rows.
  ShardList participants;
};

// What some consecutive epochs of a shard add to the feed.
struct ShardUpdate {
  // The shard has no further rows of these transactions.
  std::vector<TransactionPart> parts;
  // Nor of any transaction with this clock or a lower one.
  uint64_t resolved_clock = 0;
  uint64_t logged_clock = 0;
  // Of the epochs and of their changes, which can be far larger, because epochs are compressed.
  size_t byte_count = 0;
  // The clock of each split so far, by its child.
  std::vector<std::pair<ShardId, uint64_t>> split_clocks;
};

struct SharedTransaction {
  // That of its stamp. A scan of a list then needs no indirection.
  uint64_t clock = 0;
  std::shared_ptr<const FeedTransaction> transaction;
};

// One advance of the feed. Each transaction is in one `whole` list, and then in one `ordered` list.
struct FeedStep {
  // The transactions that have become whole.
  std::vector<SharedTransaction> whole;
  // Those up to resolved_clock, in stamp order.
  std::vector<SharedTransaction> ordered;
  // No later step has a transaction with this clock or a lower one.
  uint64_t resolved_clock = 0;
  // Those of `whole`.
  size_t memory_bytes = 0;
};

}  // namespace tideline::archive
