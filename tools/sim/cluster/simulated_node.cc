#include "sim/cluster/simulated_node.h"

#include <algorithm>

namespace tideline::sim {
namespace {

constexpr Duration kDrainPollInterval = std::chrono::milliseconds(10);

}  // namespace

void add_counters(Counters& total, const Counters& counters) {
#define TIDELINE_ADD_COUNTER(name, description) total.name += counters.name;
  TIDELINE_COUNTERS(TIDELINE_ADD_COUNTER)
#undef TIDELINE_ADD_COUNTER
}

SimulatedNode::SimulatedNode(ClusterContext& cluster, NodeId id)
    : cluster_(cluster),
      id_(id),
      disk_{.node_record = PeerSessions::create_record(cluster.spec.topology)},
      clock_(cluster.environment),
      drain_alarm_(cluster.environment.scheduler, TaskGroup::kGlobal, [this] { exit_if_drained(); }) {}

void SimulatedNode::start_process(const std::vector<SiteId>& waived_sites) {
  if (is_running()) return;
  cluster_.environment.print_trace("node {} starts", id_);
  clock_.reset_monotonic_time();
  process_ = std::make_unique<SimulatedProcess>(cluster_, id_, disk_, clock_, continuity_id_,
                                                is_log_rolled_back_, waived_sites);
  has_local_witness_ = true;
  update_suspension();
}

void SimulatedNode::crash_process(UnsyncedWrites unsynced_writes) {
  if (!is_running()) return;
  cluster_.environment.print_trace("node {} stops", id_);
  if (unsynced_writes == UnsyncedWrites::kKeepSome) process_->persist_some_unsynced_writes();
  past_counters_ = get_counters();
  process_.reset();
  is_paused_ = false;
  is_shutting_down_ = false;
  cluster_.sends.disconnect_sends(id_);
}

void SimulatedNode::cut_power(UnsyncedWrites unsynced_writes) {
  crash_process(unsynced_writes);
  cluster_.environment.print_trace("node {} loses power", id_);
  ++continuity_id_;
  is_log_rolled_back_ = false;
  has_local_witness_ = false;
}

void SimulatedNode::begin_shutdown() {
  if (!has_workers()) return crash_process();
  if (std::exchange(is_shutting_down_, true)) return;
  cluster_.environment.print_trace("node {} begins a planned stop", id_);
  for (SimulatedWorker& worker : process_->get_workers()) worker.post_input(&Worker::begin_shutdown);
  drain_alarm_.request_after(kDrainPollInterval);
}

void SimulatedNode::set_paused(bool is_paused) {
  if (!is_running() || std::exchange(is_paused_, is_paused) == is_paused) return;
  cluster_.environment.print_trace("node {} {}", id_, is_paused ? "pauses" : "resumes");
  update_suspension();
}

void SimulatedNode::set_disk_stalled(bool is_stalled) {
  if (std::exchange(is_disk_stalled_, is_stalled) == is_stalled) return;
  cluster_.environment.print_trace("node {} disk {}", id_, is_stalled ? "stalls" : "resumes");
  update_suspension();
}

void SimulatedNode::set_stores_backlogged(bool is_backlogged) {
  if (!has_workers()) return;
  const Topology& topology = cluster_.spec.topology;
  for (ShardId shard = 0; shard < topology.shards.size(); ++shard) {
    if (topology.find_replica_index(shard, id_) < 0) continue;
    process_->get_worker(shard).get_store(shard).set_backlogged(is_backlogged);
  }
}

void SimulatedNode::replace_disk(const Disk& disk) {
  crash_process();
  cluster_.environment.print_trace("node {} gets a disk with log_sequence={} instead of {}, {} a node record",
                                   id_, disk.log_sequence, disk_.log_sequence,
                                   disk.node_record ? "with" : "without");
  if (disk.log_sequence != disk_.log_sequence || disk.last_sync_time != disk_.last_sync_time) {
    ++continuity_id_;
    is_log_rolled_back_ = has_local_witness_;
    cluster_.monitor.forget_votes(id_);
  }
  disk_ = disk;
}

void SimulatedNode::return_to_machine(const Disk& disk) {
  replace_disk(disk);
  continuity_id_ = disk.shards.begin()->second.vote_state.verified_continuity_id;
  is_log_rolled_back_ = false;
}

bool SimulatedNode::is_recovered() const {
  if (!has_workers()) return false;
  for (const WorkerStatus& status : get_worker_statuses()) {
    for (const ReplicaStatus& replica : status.replicas) {
      const auto stored = disk_.shards.find(replica.shard);
      if (replica.is_recovering || stored == disk_.shards.end()) return false;
      const VoteState& vote_state = stored->second.vote_state;
      if (vote_state.needs_recovery(process_->get_start()->recovery_start) ||
          vote_state.verified_continuity_id != process_->get_start()->continuity_id) {
        return false;
      }
    }
  }
  return true;
}

std::vector<WorkerStatus> SimulatedNode::get_worker_statuses() const {
  std::vector<WorkerStatus> statuses;
  if (!is_running()) return statuses;
  for (const SimulatedWorker& worker : process_->get_workers())
    statuses.push_back(worker.get_worker().get_status());
  return statuses;
}

std::optional<ReplicaStatus> SimulatedNode::get_replica_status(ShardId shard) const {
  if (!has_workers()) return std::nullopt;
  for (const ReplicaStatus& replica : process_->get_worker(shard).get_worker().get_status().replicas) {
    if (replica.shard == shard) return replica;
  }
  return std::nullopt;
}

Counters SimulatedNode::get_counters() const {
  Counters total = past_counters_;
  for (const WorkerStatus& status : get_worker_statuses()) add_counters(total, status.counters);
  return total;
}

void SimulatedNode::update_suspension() {
  if (is_running()) process_->set_suspended(is_paused_, is_disk_stalled_);
}

void SimulatedNode::exit_if_drained() {
  if (!is_shutting_down_) return;
  const auto& workers = process_->get_workers();
  const bool is_drained = std::all_of(workers.begin(), workers.end(), [](const SimulatedWorker& worker) {
    return worker.get_worker().is_drained();
  });
  if (is_drained && !is_paused_) return crash_process();
  drain_alarm_.request_after(kDrainPollInterval);
}

}  // namespace tideline::sim
