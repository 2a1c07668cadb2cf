// Ranks the shards of a transaction as its decider. Only the decider takes no locks, so the shard with the
// most contended keys should decide. As a participant, a hot key serves one exact access per round trip.
#pragma once

#include <compare>

#include "protocol/commit/context.h"
#include "protocol/execution/piece.h"

namespace tideline {

// At this many exact accesses per second, a read-modify-write chain forms on a partition.
constexpr uint32_t kChainAccessRate = 100;
// From this many, the round trips of a participant's locks begin to overlap.
constexpr uint32_t kContendedAccessRate = 5;

// How contended the partitions of one piece are.
struct Contention {
  // The highest HotPartition::exact_accesses_per_second.
  uint32_t access_rate = 0;
  // The piece has an exact access itself.
  bool is_exact = false;
};

struct DeciderRank {
  auto operator<=>(const DeciderRank&) const = default;

  // It can decide now, or waiting for the end of its handover is faster than a queue for its locks.
  bool is_eligible = false;
  bool is_punctual = false;
  uint32_t access_rate = 0;
};

// For a piece of this leader. It ignores a partition that is only added to and rarely read: an origin that
// decides replicates only after the votes have returned, which costs a second round trip. A delta lock delays
// each read that arrives during its round trip, by more than half of one. That costs more from
// kContendedAccessRate on, or if the reads hold locks elsewhere while they wait.
Contention measure_contention(const ClusterView& cluster_view, const PieceContent& content);

DeciderRank rank_decider(const CommitContext& context, ShardId shard, const Contention& contention);

}  // namespace tideline
