// The timeouts that no setting names. journal/decisions/timeouts.md lists those that are still defined
// elsewhere.
#pragma once

#include <algorithm>

#include "protocol/options.h"

namespace tideline {

// Only a timeout that waits for a failover or for heartbeats may shrink with the options. A tolerance for
// slow disks or threads must not.
struct Timeouts {
  explicit Timeouts(const ProtocolOptions& options)
      : node_failure(std::max<Duration>(std::chrono::milliseconds(100), options.election_timeout * 5 / 9)),
        message_hold(2 * options.election_timeout + std::chrono::milliseconds(1100)),
        outage_grace(4 * options.election_timeout + std::chrono::seconds(3)),
        worker_stall(std::max<Duration>(std::chrono::seconds(1), 2 * options.election_timeout)),
        replica_lag(std::max<Duration>(std::chrono::seconds(2), 8 * options.heartbeat_interval)),
        readiness_expiry(std::max<Duration>(std::chrono::milliseconds(500), 3 * options.heartbeat_interval)) {
  }

  // A shard is stalled if something waits this long for it without progress. It is several times the longest
  // round trip between two regions.
  static constexpr Duration kShardStall = std::chrono::seconds(1);

  // The followers replace a leader whose whole node is silent for this long. A slow worker or disk on a live
  // node gets the full election_timeout.
  Duration node_failure;
  // A message waits this long for a leader, so that a transaction outlasts a failover instead of being
  // aborted.
  Duration message_hold;
  // The health check reports an outage after this long, which outlasts a failover with a split vote.
  Duration outage_grace;
  // A worker that is stalled for this long may lose packets. Its peers already regard it as failed.
  Duration worker_stall;
  // A replica has caught up if it has applied all that its leader had this long ago.
  Duration replica_lag;
  // Another node's replica counts as stopped this long after its last ReadinessReport.
  Duration readiness_expiry;
};

}  // namespace tideline
