// A whole cluster that runs the production protocol core on simulated ports, in simulated time.
// Time advances only in run_for and run_until, which throw Violation if an invariant breaks.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>

#include "model/retention_settings.h"
#include "sim/cluster/simulated_node.h"

namespace tideline::sim {

class SimulatedCluster {
 public:
  // Creates the cluster and starts every node. `environment` must outlive it.
  SimulatedCluster(Environment& environment, ClusterSpec spec);

  Environment& get_environment() { return context_.environment; }
  const ClusterSpec& get_spec() const { return spec_; }
  const Topology& get_topology() const { return spec_.topology; }
  SimulatedNetwork& get_network() { return network_; }
  ReplicationMonitor& get_monitor() { return monitor_; }
  const ReplicationMonitor& get_monitor() const { return monitor_; }
  SimulatedNode& get_node(NodeId node) { return nodes_.at(node); }
  const SimulatedNode& get_node(NodeId node) const { return nodes_.at(node); }
  std::deque<SimulatedNode>& get_nodes() { return nodes_; }
  const std::deque<SimulatedNode>& get_nodes() const { return nodes_; }
  ClusterObservers& get_observers() { return context_.observers; }

  void run_for(Duration duration) { context_.environment.scheduler.run_for(duration); }
  // Returns false if `condition`, evaluated every `interval`, is still false after `timeout`.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout,
                               Duration interval = std::chrono::milliseconds(1));

  // Sends a valid transaction once. `worker_shard` selects the gateway's worker; the default is the origin's.
  SendHandle submit_transaction(NodeId gateway, const Transaction& transaction,
                                std::function<void(const Send&)> on_update = {},
                                std::optional<ShardId> worker_shard = std::nullopt, ClientId client = 0,
                                bool is_provisional_declined = false);
  // Tells the gateway that nobody waits for `send`, which is read-only.
  void cancel_read(const SendHandle& send);
  // Sets the free space that `node` reports until it restarts.
  void set_disk_space(NodeId node, DiskSpace space);
  // See DiskProfile::catch_up_timeout.
  void set_catch_up_timeout(Duration timeout) { spec_.disk.catch_up_timeout = timeout; }
  // See ClockPause.
  void set_clocks_paused(bool are_paused);
  // These are sent once, to the leader of `shard` if there is one, and may be lost.
  void request_leader_move(ShardId shard, NodeId node);
  void request_digest(ShardId shard);
  // The leader of `shard` sends `settings` to all.
  void request_retention(ShardId shard, const RetentionSettings& settings);
  // Writes without a request time get this one.
  void set_default_request_time(uint64_t time) { default_request_time_ = time; }

  // Returns the last result of publish_topology, or the first topology.
  const Topology& get_confirmed_topology() const {
    return context_.published_topology ? *context_.published_topology : spec_.get_first_topology();
  }
  // Makes a changed copy of get_confirmed_topology() the next version, as if shard 0 had confirmed it. Random
  // nodes learn it, and pass it on. The nodes that it adds start on empty disks, and those that it removes
  // stop.
  void publish_topology(Topology topology);
  // Publishes a topology with other desired copies.
  void set_replicas(ShardId shard, const ReplicaNodes& replicas);
  // While it is blocked, `node` keeps its present topology.
  void set_topology_blocked(NodeId node, bool is_blocked) {
    is_blocked ? void(context_.topology_blocked_nodes.insert(node))
               : void(context_.topology_blocked_nodes.erase(node));
  }

  // Ends every fault and starts every node that is down. Wall clocks keep their offsets.
  void heal_faults();

  // Returns the node that leads `shard` in the highest term, or kNoNode.
  NodeId find_leader(ShardId shard) const;
  Counters get_counters() const;
  size_t get_pending_send_count() const { return sends_.get_pending_count(); }
  // Returns one line for each node and each replica.
  std::string describe_replicas() const;

 private:
  void spread_topology();
  void post_to_leader(ShardId shard, const SimulatedWorker::Input& input);

  ClusterSpec spec_;
  ReplicationMonitor monitor_;
  StampMonitor stamps_;
  SimulatedNetwork network_;
  SendTracker sends_;
  ClusterContext context_;
  std::deque<SimulatedNode> nodes_;
  uint64_t default_request_time_ = 0;
};

}  // namespace tideline::sim
