// A node accepts only the peers of its own topology, and learns later topologies from them. One that was
// absent when this node was added may have no other peer left, so this node sends it the topology through its
// client address. A node that first starts after an addition may not know the leader of shard 0, and asks its
// peers' client addresses instead.
#pragma once

#include <grpcpp/channel.h>

#include <thread>

#include "server/runtime/node_runtime.h"

namespace tideline {

class TopologyAnnouncer {
 public:
  // `runtime` has started its node, and must outlive this object.
  explicit TopologyAnnouncer(NodeRuntime& runtime);

 private:
  void run_loop(const std::stop_token& stop_token);
  // Adopts a topology with added nodes whose incarnation most nodes of `initial` have.
  void adopt_majority_topology(const Topology& initial, const std::stop_token& stop_token) const;
  // Returns null if the node's certificate is unusable.
  std::shared_ptr<grpc::Channel> connect_to_peer(const Topology::Node& peer) const;
  // Does nothing unless `peer` answers with a topology that lacks this node.
  void offer_topology(const Topology& topology, const Topology::Node& peer) const;

  NodeRuntime& runtime_;
  std::jthread thread_;
};

}  // namespace tideline
