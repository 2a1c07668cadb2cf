#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string_view>

#include "sim/cluster/cluster_spec.h"
#include "sim/cluster/send_tracker.h"
#include "sim/devices/replication_monitor.h"
#include "sim/devices/simulated_network.h"
#include "sim/devices/stamp_monitor.h"
#include "sim/runtime/environment.h"

namespace tideline::sim {

// Optional callbacks. They run inside a worker, so they must schedule any fault that they inject.
struct ClusterObservers {
  // A client's transaction, before it reaches its node.
  std::function<void(const Transaction& transaction)> on_submit;
  std::function<void(NodeId node, ShardId shard, std::string_view event)> on_replica_event;
  // See WorkerHost::stop_node.
  std::function<void(NodeId node, std::string_view reason)> on_exit;
  // A frame that reaches a running node. `packet` is its suffix that is for the workers.
  std::function<void(NodeId sender, NodeId receiver, std::string_view frame, std::string_view packet)>
      on_frame;
};

// What the nodes of one cluster share.
struct ClusterContext {
  Environment& environment;
  const ClusterSpec& spec;
  ReplicationMonitor& monitor;
  const StampMonitor& stamps;
  SimulatedNetwork& network;
  SendTracker& sends;
  ClusterObservers observers;
  bool are_clocks_paused = false;
  // These nodes adopt no later topology.
  std::set<NodeId> topology_blocked_nodes;
  // The last version of SimulatedCluster::publish_topology.
  std::optional<Topology> published_topology;
};

}  // namespace tideline::sim
