#include "controller/simulated_operator.h"

#include "controller/replica_load.h"
#include "model/placement_change.h"
#include "model/shard_split.h"
#include "model/topology_change.h"

namespace tideline::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kIterationInterval = 50ms;
constexpr Duration kControllerInterval = 250ms;
// Longer than an abandoned write can take to be confirmed in a cluster without faults.
constexpr Duration kMaxWriteTime = 3s;
// Every shard makes the simulation slower.
constexpr size_t kMaxSplitCount = 3;

LoadReport make_report(const SimulatedNode& node) {
  LoadReport report{.topology_version = node.get_process()->get_topology().version,
                    .spare_disk_bytes = 1 << 30};
  for (const WorkerStatus& worker : node.get_worker_statuses()) {
    for (const ReplicaStatus& replica : worker.replicas) report.replicas.push_back(describe_replica(replica));
  }
  return report;
}

}  // namespace

SimulatedOperator::SimulatedOperator(SimulatedCluster& cluster)
    : cluster_(cluster),
      environment_(cluster.get_environment()),
      tasks_(environment_.scheduler.create_group()) {
  environment_.scheduler.schedule_task(tasks_, 1s, [this] { run_iteration(); });
}

std::string SimulatedOperator::find_unfinished_work() const {
  if (std::ranges::count(updates_, false, &PendingUpdate::is_of_controller) > 0)
    return "a command has not ended";
  if (!controller_ || read_time_ < last_command_time_ + kMaxWriteTime)
    return "the controller has not read the topology";
  const Topology& topology = cluster_.get_confirmed_topology();
  for (ShardId shard = 0; shard < topology.shards.size(); ++shard) {
    if (topology.shards[shard].is_moving()) return fmt::format("shard {} is moving", shard);
    if (cluster_.find_leader(shard) == kNoNode) return fmt::format("shard {} has no leader", shard);
  }
  const ControllerStatus status = controller_->get_status(topology, environment_.get_time());
  if (!status.queued_moves.empty())
    return fmt::format("a move of shard {} is queued", status.queued_moves[0].shard);
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    if (node.is_member() && node.has_workers() && node.get_process()->get_topology() != topology)
      return fmt::format("node {} has an old topology", node.get_id());
  }
  return {};
}

void SimulatedOperator::run_iteration() {
  if (is_issuing_commands_ && updates_.size() < 4 && environment_.random.draw_bool(0.15))
    start_update(draw_command(), /*is_of_controller=*/false);
  if (environment_.get_time() >= next_controller_time_) run_controller();
  updates_.remove_if([this](PendingUpdate& pending) { return advance_update(pending); });
  environment_.scheduler.schedule_task(tasks_, kIterationInterval, [this] { run_iteration(); });
}

void SimulatedOperator::run_controller() {
  const Time now = environment_.get_time();
  next_controller_time_ = now + kControllerInterval;
  std::vector<bool> is_absent;
  for (NodeId node = 0; node < cluster_.get_confirmed_topology().nodes.size(); ++node)
    is_absent.push_back(!cluster_.get_node(node).has_workers());
  absences_.record_sample(is_absent, now);
  if (const NodeId leader = cluster_.find_leader(0); std::exchange(controller_node_, leader) != leader)
    controller_.emplace(ControllerOptions{.repair_delay = kRepairDelay}, absences_);
  if (controller_node_ == kNoNode || !controller_) return;
  for (NodeId node = 0; node < is_absent.size(); ++node) {
    // A lost report leaves the controller with an earlier one.
    if (!is_absent[node] && environment_.random.draw_bool(0.8))
      controller_->record_report(node, make_report(cluster_.get_node(node)), now);
  }
  if (std::ranges::count(updates_, true, &PendingUpdate::is_of_controller) > 0) return;
  const Topology& topology = cluster_.get_node(controller_node_).get_process()->get_topology();
  const ControllerStep step = controller_->plan_step(topology, now);
  for (const std::string& change : step.changes) environment_.print_trace("controller: {}", change);
  require_condition(check_residency(topology, step.topology).ok(), "the controller has broken the residency");
  pending_read_time_ = now;
  start_update(
      [step](Topology& latest) {
        if (latest.version == step.topology.version) latest = step.topology;
        return absl::OkStatus();
      },
      /*is_of_controller=*/true);
}

TopologyUpdate::Change SimulatedOperator::draw_command() {
  Random& random = environment_.random;
  const Topology& known = cluster_.get_confirmed_topology();
  const auto shard = static_cast<ShardId>(random.draw_index(known.shards.size()));
  const std::string node = random.draw_element(known.nodes).name;
  const size_t choice = random.draw_index(10);
  if (choice == 0 && known.splits.get_count() < kMaxSplitCount) {
    return [shard, count = known.shards.size()](Topology& topology) {
      return split_shard_once(topology, shard, count);
    };
  }
  if (choice == 1) return [node](Topology& topology) { return drain_node(topology, node); };
  if (choice == 2) return [node](Topology& topology) { return cancel_drain(topology, node); };
  if (choice == 3) {
    std::vector<std::string> names;
    for (const Topology::Site& site : known.sites) names.push_back(site.name);
    if (names.size() > kReplicaCount && random.draw_bool(0.7))
      std::erase(names, random.draw_element(known.sites).name);
    return [names, home = known.sites[known.shards[shard].home_site].name](Topology& topology) {
      return permit_sites(topology, {{home, names}});
    };
  }
  if (const size_t id = known.nodes.size(); choice == 4 && id < cluster_.get_topology().nodes.size()) {
    return [id, entry = cluster_.get_topology().nodes[id]](Topology& topology) {
      if (topology.nodes.size() == id) topology.nodes.push_back(entry);
      return absl::OkStatus();
    };
  }
  const ReplicaMove move{shard, known.nodes[random.draw_element(known.shards[shard].replicas)].name,
                         random.draw_bool(0.3) ? node : random.draw_element(known.sites).name,
                         random.draw_bool(0.2)};
  return [move](Topology& topology) { return move_replica(topology, move); };
}

void SimulatedOperator::start_update(TopologyUpdate::Change change, bool is_of_controller) {
  updates_.push_back(
      {{"cluster", cluster_.get_spec().get_first_topology(), std::move(change), ++update_count_},
       is_of_controller,
       !is_of_controller && environment_.random.draw_bool(0.2)});
}

bool SimulatedOperator::advance_update(PendingUpdate& pending) {
  if (!pending.is_of_controller) last_command_time_ = environment_.get_time();
  if (pending.send != nullptr) {
    if (!pending.send->is_finished()) return false;
    const std::optional<absl::Status> result = pending.update.handle_answer(
        pending.send->final ? pending.send->final->answer : make_unknown_answer(Cause::kNone));
    const Topology& topology = pending.update.get_topology();
    if (topology.version > cluster_.get_confirmed_topology().version) {
      cluster_.publish_topology(topology);
      require_condition(topology == cluster_.get_confirmed_topology(), "topology version {} follows a gap",
                        topology.version);
    }
    if (result && pending.is_of_controller) read_time_ = pending_read_time_;
    if (result) return true;
  }
  const Transaction transaction = pending.update.make_transaction();
  const auto gateway =
      static_cast<NodeId>(environment_.random.draw_index(cluster_.get_confirmed_topology().nodes.size()));
  pending.send = cluster_.submit_transaction(gateway, transaction);
  return pending.abandons_write && !transaction.request_id.empty();
}

}  // namespace tideline::sim
