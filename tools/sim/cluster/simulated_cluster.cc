#include "sim/cluster/simulated_cluster.h"

#include "model/request_time.h"
#include "sim/cluster/formatting.h"

namespace tideline::sim {

SimulatedCluster::SimulatedCluster(Environment& environment, ClusterSpec spec)
    : spec_(std::move(spec)),
      monitor_(spec_.topology),
      stamps_(spec_.topology),
      network_(
          environment, spec_.round_trips, spec_.max_jitter,
          [this](NodeId sender, NodeId receiver, std::string frame) {
            get_node(receiver).receive_frame(sender, std::move(frame));
          },
          [this](NodeId sender, NodeId receiver) {
            if (SimulatedProcess* process = get_node(receiver).get_process()) process->record_arrival(sender);
          }),
      sends_(environment, monitor_),
      context_{environment, spec_, monitor_, stamps_, network_, sends_, {}} {
  for (NodeId node = 0; node < spec_.topology.nodes.size(); ++node) {
    nodes_.emplace_back(context_, node).start_process();
    stamps_.add_clock(node, nodes_.back().get_clock());
  }
}

bool SimulatedCluster::run_until(const std::function<bool()>& condition, Duration timeout,
                                 Duration interval) {
  for (Duration elapsed{0}; !condition(); elapsed += interval) {
    if (elapsed >= timeout) return false;
    run_for(interval);
  }
  return true;
}

SendHandle SimulatedCluster::submit_transaction(NodeId gateway, const Transaction& transaction,
                                                std::function<void(const Send&)> on_update,
                                                std::optional<ShardId> worker_shard, ClientId client,
                                                bool is_provisional_declined) {
  // A node's own transactions do not pass its front end.
  const bool is_system =
      !transaction.operations.empty() && is_system_partition(transaction.operations[0].partition);
  const absl::Status status = is_system ? absl::OkStatus() : validate_transaction(transaction);
  require_condition(status.ok(), "the client submitted an invalid transaction: {}", status.ToString());
  if (context_.observers.on_submit && !is_system) context_.observers.on_submit(transaction);
  SendHandle send = sends_.start_send(gateway, transaction, std::move(on_update));
  SimulatedNode& node = get_node(gateway);
  if (!node.is_accepting_sends()) {
    sends_.disconnect_send(send->id);
    return send;
  }
  Transaction timed_transaction = transaction;
  if (get_request_time(transaction.request_id, transaction.request_time) == 0)
    timed_transaction.request_time = default_request_time_;
  const ClientTag tag{.request = send->id, .is_provisional_declined = is_provisional_declined};
  const ShardId origin = find_first_shard(node.get_process()->get_topology(), transaction);
  node.get_process()->post_input(worker_shard.value_or(origin),
                                 [origin, tag, client, bytes = encode(timed_transaction)](Worker& worker) {
                                   worker.submit_transaction(tag, client, origin, bytes);
                                 });
  return send;
}

void SimulatedCluster::cancel_read(const SendHandle& send) {
  SimulatedNode& node = get_node(send->gateway);
  if (!node.has_workers()) return;
  for (SimulatedWorker& worker : node.get_process()->get_workers())
    worker.post_input([id = send->id](Worker& target) { target.cancel_reads({&id, 1}); });
}

void SimulatedCluster::set_clocks_paused(bool are_paused) {
  context_.are_clocks_paused = are_paused;
  for (SimulatedNode& node : nodes_) {
    if (node.has_workers()) node.get_process()->post_links();
  }
}

void SimulatedCluster::set_disk_space(NodeId node, DiskSpace space) {
  if (!get_node(node).has_workers()) return;
  get_node(node).get_process()->get_workers().front().post_input(
      [=](Worker& worker) { worker.set_disk_space(space); });
}

void SimulatedCluster::request_leader_move(ShardId shard, NodeId node) {
  context_.environment.print_trace("shard {} is asked to move to node {}", shard, node);
  post_to_leader(shard, [=](Worker& worker) { worker.request_leader_move(shard, node); });
}

void SimulatedCluster::request_retention(ShardId shard, const RetentionSettings& settings) {
  post_to_leader(shard, [settings](Worker& worker) { worker.request_retention(settings); });
}

void SimulatedCluster::request_digest(ShardId shard) {
  post_to_leader(shard, [=](Worker& worker) { worker.request_digest(shard); });
}

void SimulatedCluster::publish_topology(Topology topology) {
  const Topology& previous = get_confirmed_topology();
  if (topology == previous) return;
  topology.original_fingerprint = previous.compute_fingerprint();
  topology.version = previous.get_next_version();
  for (ShardId shard = 0; shard < topology.shards.size(); ++shard) {
    if (topology.shards[shard].placement_version != topology.version) continue;
    context_.environment.print_trace("topology version {} places shard {} on [{}]", topology.version, shard,
                                     fmt::join(topology.shards[shard].replicas, " "));
  }
  for (const ShardSplit& split : topology.splits.list_splits().subspan(previous.splits.get_count())) {
    context_.environment.print_trace("topology version {} splits shard {} off shard {}", topology.version,
                                     split.child, split.parent);
  }
  const size_t previous_node_count = previous.nodes.size();
  if (!spec_.first_topology) spec_.first_topology = spec_.topology;
  std::vector<Topology::Node> all_nodes = std::move(spec_.topology.nodes);
  std::ranges::copy(topology.nodes, all_nodes.begin());
  spec_.topology = topology;
  spec_.topology.nodes = std::move(all_nodes);
  monitor_.update_shard_count();
  stamps_.record_topology(topology);
  const bool is_first_change = !std::exchange(context_.published_topology, topology);
  for (size_t node = previous_node_count; node < topology.nodes.size(); ++node) {
    // `join` creates its log as `init` does, without the mark of a loss.
    nodes_[node].replace_disk({IncarnationList::make_initial_list()});
    nodes_[node].join_cluster(topology);
    nodes_[node].start_process();
  }
  if (is_first_change) spread_topology();
}

void SimulatedCluster::set_replicas(ShardId shard, const ReplicaNodes& replicas) {
  Topology topology = get_confirmed_topology();
  topology.set_replicas(shard, replicas);
  publish_topology(std::move(topology));
}

void SimulatedCluster::spread_topology() {
  for (SimulatedNode& node : nodes_) {
    if (!node.is_member()) node.crash_process();
  }
  SimulatedProcess* process = nodes_[context_.environment.random.draw_index(nodes_.size())].get_process();
  if (process != nullptr && process->get_topology().version < get_confirmed_topology().version)
    process->adopt_topology(get_confirmed_topology());
  context_.environment.scheduler.schedule_task(std::chrono::milliseconds(100), [this] { spread_topology(); });
}

void SimulatedCluster::heal_faults() {
  context_.environment.print_trace("all faults end");
  network_.remove_all_faults();
  context_.topology_blocked_nodes.clear();
  for (SimulatedNode& node : nodes_) {
    if (node.has_workers() && !node.is_accepting_sends()) node.crash_process();
    node.set_paused(false);
    node.set_disk_stalled(false);
    node.set_stores_backlogged(false);
    set_disk_space(node.get_id(), DiskSpace::kSufficient);
    node.get_clock().set_rate_percent(100);
    node.start_process();
  }
}

NodeId SimulatedCluster::find_leader(ShardId shard) const {
  NodeId leader = kNoNode;
  Term highest_term = 0;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    if (!get_node(node).get_disk().has_replica(shard)) continue;
    const std::optional<ReplicaStatus> status = get_node(node).get_replica_status(shard);
    if (!status || status->role != Role::kLeader || status->term < highest_term) continue;
    leader = node;
    highest_term = status->term;
  }
  return leader;
}

Counters SimulatedCluster::get_counters() const {
  Counters total;
  for (const SimulatedNode& node : nodes_) add_counters(total, node.get_counters());
  return total;
}

std::string SimulatedCluster::describe_replicas() const {
  std::string text;
  for (const SimulatedNode& node : nodes_) {
    const char* state = node.has_workers() ? "running" : node.is_running() ? "starting" : "down";
    text += fmt::format("node {}: {} {}\n", node.get_id(), state,
                        node.is_running() ? node.get_process()->get_exit_reason() : "");
    for (const WorkerStatus& status : node.get_worker_statuses()) {
      for (const ReplicaStatus& replica : status.replicas)
        text += fmt::format("  {}\n", format_replica_status(replica));
    }
  }
  return text;
}

void SimulatedCluster::post_to_leader(ShardId shard, const SimulatedWorker::Input& input) {
  const NodeId leader = find_leader(shard);
  if (leader != kNoNode) get_node(leader).get_process()->post_input(shard, input);
}

}  // namespace tideline::sim
