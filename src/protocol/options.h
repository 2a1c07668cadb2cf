#pragma once

#include <cstddef>
#include <cstdint>

#include "admission/fair_queue.h"
#include "admission/node_memory.h"
#include "base/time.h"

namespace tideline {

// What a transaction depends on. The alternatives to kPerKey exist for comparison: they keep every guarantee,
// gain nothing in production, and spread stalls and rollbacks (journal/scheduling.md).
enum class DependencyMode : uint8_t {
  // The unconfirmed writes that it observed.
  kPerKey,
  // Everything that its shards executed before it.
  kPerShard,
  // Everything that any shard executed before it.
  kGlobalWatermark,
  // Nothing unconfirmed: it waits until the writes that it would observe are durable.
  kNoSpeculation,
};

// The scheduling rules, which affect speed only. Turning one off measures what it gains.
struct SchedulingRules {
  // The shard whose partitions have the most exact accesses decides.
  bool hot_decider = true;
  // A blocked exact access postpones new delta locks on its partition.
  bool drain = true;
  // A postponed piece without results is answered provisionally at once.
  bool early_provisional = true;
  // The decider of a hot read-modify-write waits for the votes to be durable.
  bool durable_votes = true;
  // A lagging shard does not decide and votes once durable, and nothing builds on an overdue write.
  bool lag_isolation = true;
};

// Every node of a cluster should have the same options.
struct ProtocolOptions {
  DependencyMode dependency_mode = DependencyMode::kPerKey;
  SchedulingRules scheduling;

  // The minimum time between two epochs of one shard.
  Duration epoch_interval = std::chrono::milliseconds(1);
  Duration heartbeat_interval = std::chrono::milliseconds(100);
  // A follower campaigns after this long without a message from its leader, or longer on slow links.
  Duration election_timeout = std::chrono::milliseconds(450);
  // A piece that waits longer for locks is aborted.
  Duration lock_timeout = std::chrono::seconds(5);
  // A gateway answers kUnknown after this long.
  Duration send_timeout = std::chrono::seconds(15);
  // How far ahead of its decider's last known epoch an attempt expires.
  uint64_t attempt_expiry_epochs = 10'000;

  // Per shard: a leader starts no new transaction while its unapplied and waiting work exceeds this.
  size_t max_unconfirmed_bytes = size_t{64} << 20;
  // Per shard: applied epochs that a leader keeps in memory for a slow follower, which then needs the log.
  size_t max_cached_epoch_bytes = size_t{8} << 20;
  // Per follower: epochs that are sent but not acknowledged.
  size_t max_in_flight_bytes = size_t{16} << 20;
  FairQueueLimits queue_limits;
  // Each node derives these from its memory budget.
  NodeMemoryLimits memory_limits;
};

}  // namespace tideline
