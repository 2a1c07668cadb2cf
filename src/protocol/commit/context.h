// The services of a worker that the commit protocol may use. It holds no state of its own.
#pragma once

#include "model/topology.h"
#include "protocol/commit/piece_limits.h"
#include "protocol/commit/reporter.h"
#include "protocol/durability/tracker.h"
#include "protocol/messaging/leader_router.h"
#include "protocol/options.h"
#include "protocol/worker_clock.h"

namespace tideline {

struct CommitContext {
  // Returns when to stop waiting for a vote or a decision that involves `shard`. It is above the slowest
  // replication lag that a transaction outlasts.
  Time get_attempt_deadline(ShardId shard) const {
    return clock.now + std::chrono::seconds(3) + 2 * cluster_view.get_round_trip_to_leader(shard);
  }
  // Returns when to repeat a message to `shard` that got no answer.
  Time get_resend_deadline(ShardId shard) const {
    return clock.now + 4 * options.heartbeat_interval + 2 * cluster_view.get_round_trip_to_leader(shard);
  }
  // Returns how long a send that waits for no lock needs to reach its origin and its decider, and to be
  // reported.
  Duration get_transit_timeout() const {
    return 2 * cluster_view.get_max_normal_round_trip() + 2 * options.heartbeat_interval;
  }
  // Returns the clock that the stamps of all shards have about reached.
  uint64_t get_cluster_clock() const { return std::max(clock.wall_clock, cluster_view.get_highest_clock()); }
  // Makes later stamps of this worker, and of those that it sends transactions to, exceed `stamp_clock`.
  void record_stamp(uint64_t stamp_clock) const {
    clock.highest_stamp_clock = std::max(clock.highest_stamp_clock, stamp_clock);
    outbox.pass_on_stamp(stamp_clock);
  }
  // Tells the gateway of `send` that it has waited on `shard` since `start_time`, unless that was brief.
  void report_wait_since(Time start_time, const SendAddress& send, WaitCause cause, ShardId shard) const {
    if (const Duration duration = clock.now - start_time; duration >= options.get_min_reported_wait())
      reporter.report_wait(send, shard, {cause, static_cast<uint64_t>(duration.count())});
  }

  const Topology& topology;
  const ProtocolOptions& options;
  const NodeId node;
  WorkerClock& clock;
  const ClusterView& cluster_view;
  const PieceLimits& piece_limits;
  DurabilityTracker& tracker;
  LeaderRouter& router;
  Outbox& outbox;
  Reporter& reporter;
  Counters& counters;
};

}  // namespace tideline
