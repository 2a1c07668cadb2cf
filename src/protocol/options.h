#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "admission/fair_queue.h"
#include "admission/node_memory.h"
#include "base/time.h"

namespace tideline {

// Effects and results up to this size are never refused after their request was admitted.
constexpr size_t kSmallOutputBytes = 4096;

// The scheduling rules, which affect speed only. Turning one off measures what it gains.
struct SchedulingRules {
  // A transaction starts at its shard that is nearest to the gateway, rather than at that of its first
  // operation.
  bool nearest_origin = true;
  // The shard whose partitions have the most exact accesses decides.
  bool hot_decider = true;
  // A blocked piece is queued on its keys, and younger pieces that would lock them wait behind it.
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
  // Per shard: the limit on the writes that wait for a late shard, and that on the pieces that do. The rest
  // of the backlog stays available to transactions that do not depend on that shard.
  size_t get_max_stalled_bytes() const {
    return std::min(max_unconfirmed_bytes / 4, memory_limits.guaranteed_replica_bytes / 2);
  }
  // Leaders do not tell the gateway about a shorter wait.
  Duration get_min_reported_wait() const { return slow_request_threshold / 4; }

  SchedulingRules scheduling;

  // The minimum time between two epochs of one shard.
  Duration epoch_interval = std::chrono::milliseconds(1);
  Duration heartbeat_interval = std::chrono::milliseconds(100);
  // A follower campaigns after this long without a message from its leader, or longer on slow links.
  Duration election_timeout = std::chrono::milliseconds(450);
  // A node that has failed twice while it led gets no shard until it has run for this long. Each further
  // failure doubles that, up to 64 times.
  Duration leader_probation = std::chrono::seconds(30);
  // An arbiter gets the vote of a copy that has been unreachable for this long.
  Duration arbiter_delay = std::chrono::seconds(2);
  // A piece that waits longer for locks is aborted.
  Duration lock_timeout = std::chrono::seconds(5);
  // A gateway answers kUnknown after this long.
  Duration send_timeout = std::chrono::seconds(15);
  // A node logs the requests that take this long.
  Duration slow_request_threshold = std::chrono::milliseconds(500);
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
