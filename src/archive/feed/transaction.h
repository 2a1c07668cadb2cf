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

// The consumers divide the range of this hash. That is part of the interface: they keep their partitions
// across releases.
inline uint64_t select_share(uint64_t partition_hash, uint32_t share_count) {
  return (partition_hash & UINT32_MAX) * share_count >> 32;
}

// A partition mask has one bit for each of this many shares.
constexpr uint32_t kMaskShareCount = 64;

// Copies share their bytes. A scan of a list reads those only for the transactions whose mask it selects.
class FeedTransaction {
 public:
  FeedTransaction() = default;
  FeedTransaction(const Stamp& stamp, uint64_t partition_mask, std::string_view request_id,
                  std::string_view changes, std::string_view further_changes = {});

  const Stamp& get_stamp() const { return stamp_; }
  uint64_t get_partition_mask() const { return partition_mask_; }
  std::string_view get_request_id() const { return {bytes_.get(), request_id_size_}; }
  // Returns concatenated Changes, in no particular order.
  std::string_view get_changes() const { return {bytes_.get() + request_id_size_, changes_size_}; }
  // Includes its entries in two lists.
  size_t get_memory_bytes() const {
    return 2 * sizeof(FeedTransaction) + kAllocationOverheadBytes + request_id_size_ + changes_size_;
  }

  // Adds what another shard has logged.
  void add_part(const FeedTransaction& part);

 private:
  static constexpr size_t kAllocationOverheadBytes = 48;

  Stamp stamp_;
  uint64_t partition_mask_ = 0;
  uint32_t request_id_size_ = 0;
  uint32_t changes_size_ = 0;
  std::shared_ptr<char[]> bytes_;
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

// One advance of the feed. Each transaction is in one `whole` list, and then in one `ordered` list.
struct FeedStep {
  // The transactions that have become whole.
  std::vector<FeedTransaction> whole;
  // Those up to resolved_clock, in stamp order.
  std::vector<FeedTransaction> ordered;
  // No later step has a transaction with this clock or a lower one.
  uint64_t resolved_clock = 0;
  // The memory of `ordered`, and that of the transactions which the source holds for later steps.
  size_t ordered_bytes = 0;
  size_t unresolved_bytes = 0;
};

}  // namespace tideline::archive
