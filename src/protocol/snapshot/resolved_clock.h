// Says up to which clock a replica's applied rows are complete: at or below the resolved clock, no write can
// still arrive. See journal/decisions/snapshot-reads.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "protocol/records/log_state.h"

namespace tideline {

// Open records are indexed by partition only when a read asks, so writes pay nothing while nobody reads.
class ResolvedClock {
 public:
  // `state` reflects only durable epochs. It may advance by any number of them between calls.
  explicit ResolvedClock(const LogState& state) : state_(state) {}

  // Covers the items of the partition, but not its request ids.
  uint64_t compute_partition_clock(uint64_t partition_hash);
  // True if the partition has resolved `clock`, and no record below `next_record_id` that writes it is open.
  // `clock` is at least the one that was logged with those records.
  bool has_resolved(uint64_t partition_hash, uint64_t clock, RecordId next_record_id);
  // Covers all rows. It visits every open record.
  uint64_t compute_shard_clock() const;

 private:
  struct Bound {
    uint64_t clock = 0;
    RecordId record = 0;

    // The heap functions then put the lowest clock first, and among equal clocks the lowest record.
    bool operator<(const Bound& other) const {
      return std::pair(clock, record) > std::pair(other.clock, other.record);
    }
  };

  // Returns the first bound of the partition's open records, or null.
  const Bound* find_lowest_bound(uint64_t partition_hash);
  void index_new_records();

  const LogState& state_;
  // A heap for each partition hash. The bounds of closed records are dropped lazily.
  absl::flat_hash_map<uint64_t, absl::InlinedVector<Bound, 2>> bounds_;
  // The bounds that were added since bounds_ was last cleared, and their number right after it was rebuilt.
  size_t added_count_ = 0;
  size_t rebuilt_count_ = 0;
  RecordId next_unindexed_id_ = 0;
};

}  // namespace tideline
