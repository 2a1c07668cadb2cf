// Sends a worker's publications and stamp announcements to the nodes that need them.
//
// A *partner* has a copy of one of the worker's shards, and gets every change as a message. All other nodes
// share one *state packet* with the latest values, which the host may replace by the next while it waits for
// a frame. They get it for a new stamp, and for a new position only while they have sent a PublicationDemand.
// An idle node learns the watermarks from the leaders' heartbeats.
#pragma once

#include <vector>

#include "model/topology.h"
#include "protocol/messages/durability.h"
#include "protocol/messaging/outbox.h"
#include "protocol/options.h"

namespace tideline {

class Publisher {
 public:
  // A worker demands publications for this long after its last transaction.
  static constexpr Duration kDemandDuration = std::chrono::seconds(1);

  // `now` is the worker's current time. The references must outlive the publisher.
  Publisher(const Topology& topology, NodeId node, const ProtocolOptions& options,
            const ClusterView& cluster_view, Outbox& outbox, const Time& now)
      : topology_(topology),
        node_(node),
        options_(options),
        cluster_view_(cluster_view),
        outbox_(outbox),
        now_(now) {}

  // This worker has a transaction, which may wait for a position of any shard.
  void demand_publications() {
    if (std::exchange(demand_end_, now_ + kDemandDuration) <= now_)
      outbox_.broadcast_message(PublicationDemand());
  }
  void record_demand(NodeId sender);
  // The next publish_positions must have the positions of all the worker's replicas.
  void on_heartbeat();
  void publish_positions(const Publications& publications);
  void announce_stamp(uint64_t clock);
  // Call it after Outbox::send_packets, so that the state does not overtake earlier messages.
  void send_state(WorkerHost& host);

 private:
  struct Peer {
    bool is_partner = false;
    bool needs_state = false;
    Time demand_end = Time::min();
  };

  // A demand may not arrive from a disconnected node, and only a message can be relayed to it.
  bool needs_messages(NodeId node) const {
    return peers_[node].is_partner || !cluster_view_.is_connected(node) || node == node_;
  }
  void record_publication(const Publication& publication);
  // Sends `message` to the nodes that need messages, and marks the others for which `needs_state` is true.
  template <typename Message>
  void distribute_message(const Message& message, const auto& needs_state);

  const Topology& topology_;
  const NodeId node_;
  const ProtocolOptions& options_;
  const ClusterView& cluster_view_;
  Outbox& outbox_;
  const Time& now_;
  Time demand_end_ = Time::min();
  // Indexed by NodeId.
  std::vector<Peer> peers_;
  // The last of each replica, in the order of the shards.
  Publications publications_;
  uint64_t stamp_clock_ = 0;
  std::vector<NodeId> state_receivers_;
};

}  // namespace tideline
