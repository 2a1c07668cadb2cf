// What a worker knows about whether other nodes should get leadership. A node's own ReplicaHealth ends with
// its process, so only its peers can tell that it keeps crashing.
#pragma once

#include <optional>
#include <vector>

#include "model/topology.h"
#include "protocol/messages/restart.h"
#include "protocol/messaging/cluster_view.h"
#include "protocol/options.h"

namespace tideline {

class PeerHealth {
 public:
  // `now` is the worker's current time. The references must outlive this object.
  PeerHealth(const Topology& topology, NodeId node, const ProtocolOptions& options,
             const ClusterView& cluster_view, const Time& now)
      : topology_(topology), node_(node), options_(options), cluster_view_(cluster_view), now_(now) {}

  // Counts the failures of other nodes. Call it at every heartbeat.
  void update_nodes();
  void record_report(NodeId sender, const ReadinessReport& report);

  // True if `node` has failed repeatedly while it led a shard, and has not run for long enough since.
  bool is_on_probation(NodeId node) const {
    return node < peers_.size() && now_ < peers_[node].probation_end;
  }
  // True if a replica on `node` has recently reported that it is behind.
  bool is_catching_up(NodeId node) const { return node < peers_.size() && now_ < peers_[node].catch_up_end; }
  // Returns how long `node` has been silent or unreachable while this node had a link to another site.
  Duration get_absence_duration(NodeId node) const {
    return node < peers_.size() ? now_ - peers_[node].absence_start.value_or(now_) : Duration(0);
  }

 private:
  struct Leadership {
    ShardId shard = 0;
    Term term = 0;
  };
  struct Peer {
    // A shard that it led when it was last heard. A planned stop hands all of them over, perhaps between two
    // updates.
    std::optional<Leadership> leadership;
    int failure_count = 0;
    // LinkState::process_count at the last update, and before the last failure, which must count only once.
    uint32_t process_count = 0;
    uint32_t failed_process_count = 0;
    // When failure_count is next halved.
    Time decay_time;
    Time probation_end = Time::min();
    Time catch_up_end = Time::min();
    std::optional<Time> absence_start;
  };

  // True if this node has no link to another site, so that the absence of a peer is no sign of its failure.
  bool is_cut_off() const;
  bool was_handed_over(const Leadership& leadership) const;

  const Topology& topology_;
  const NodeId node_;
  const ProtocolOptions& options_;
  const ClusterView& cluster_view_;
  const Time& now_;
  // Indexed by NodeId.
  std::vector<Peer> peers_;
};

}  // namespace tideline
