// Tells whether a worker's replicas have caught up, and which shards could not continue without them. It only
// guides planned restarts, so safety never depends on it.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "model/topology.h"
#include "protocol/messages/restart.h"
#include "protocol/messaging/outbox.h"
#include "protocol/status.h"
#include "protocol/timeouts.h"

namespace tideline {

class RestartReadiness {
 public:
  // `now` is the worker's current time. The references must outlive this object.
  RestartReadiness(const Topology& topology, NodeId node, const Timeouts& timeouts,
                   const ClusterView& cluster_view, const Time& now)
      : topology_(topology), node_(node), timeouts_(timeouts), cluster_view_(cluster_view), now_(now) {}

  // Call it for each of the worker's replicas at every heartbeat, and then call send_reports.
  void update_replica(const ReplicaStatus& status);
  void remove_replica(ShardId shard) { shards_.erase(shard); }
  // Announces that the node will stop once no shard needs it.
  void request_stop() { stop_request_time_ = stop_request_time_.value_or(now_); }
  void send_reports(bool is_stopping, Outbox& outbox) const;
  void record_report(NodeId sender, const ReadinessReport& report);

  // `shard` belongs to this worker in both. The first is true if this node has a slot's copy, and its replica
  // is behind or does not exist yet.
  bool is_lagging(ShardId shard) const;
  // True if another member of `shard` runs, but not all others are ready, unless all members are being
  // stopped.
  bool is_needed(ShardId shard) const;

 private:
  // What the leader had at `time`.
  struct Target {
    Term term = 0;
    EpochIndex last_index = 0;
    Time time;
  };
  struct PeerReplica {
    bool is_ready = false;
    bool is_stop_requested = false;
    bool has_seen_stop_request = false;
    Time expiry_time = Time::min();
  };
  struct ShardState {
    std::optional<Target> target;
    Time caught_up_until = Time::min();
    std::map<NodeId, PeerReplica> peers;
  };

  // Returns the nodes of which the shard can spare one.
  std::vector<NodeId> list_members(ShardId shard) const;
  // True if the replica `peer` on `node` will go on serving if this node stops now.
  bool will_keep_serving(NodeId node, const PeerReplica& peer) const;

  const Topology& topology_;
  const NodeId node_;
  const Timeouts timeouts_;
  const ClusterView& cluster_view_;
  const Time& now_;
  std::map<ShardId, ShardState> shards_;
  std::optional<Time> stop_request_time_;
};

}  // namespace tideline
