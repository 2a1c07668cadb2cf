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
      clock_(cluster.environment),
      drain_alarm_(cluster.environment.scheduler, TaskGroup::kGlobal, [this] { exit_if_drained(); }),
      machine_(
          std::make_unique<Machine>(Machine{++last_unique_id_, {IncarnationList::make_initial_list()}})) {}

void SimulatedNode::open_log() {
  Disk& disk = machine_->disk;
  if (!disk.replica_shards) {
    const Topology& saved = disk.topology ? *disk.topology : cluster_.spec.get_first_topology();
    for (ShardId shard = 0; shard < saved.shards.size(); ++shard) {
      const Topology::Shard& entry = saved.shards[shard];
      disk.set_has_replica(
          shard,
          std::ranges::count(disk.is_log_lost() ? entry.replicas : entry.get_initial_replicas(), id_) > 0);
    }
  }
  StartEvidence evidence{
      .log_sequence = disk.log_sequence, .is_log_damaged = disk.is_log_lost(), .machine_id = machine_->id};
  if (const std::optional<Machine::LocalWitness>& witness = machine_->witness) {
    const bool is_segment_in_log =
        witness->log_sequence != disk.log_sequence || witness->last_sync_time == disk.last_sync_time;
    evidence.witness = {witness->incarnation, witness->log_sequence, is_segment_in_log};
  }
  disk.incarnations.record_start(evidence, ++last_unique_id_);
  const Topology& topology = cluster_.spec.topology;
  for (ShardId shard = 0; shard < topology.shards.size(); ++shard) {
    DataLoss& data_loss = disk.shards[shard].vote_state.data_loss;
    data_loss = std::max(data_loss, evidence.get_data_loss());
  }
}

bool SimulatedNode::is_member() const {
  const std::optional<Topology>& saved =
      cluster_.published_topology ? cluster_.published_topology : machine_->disk.topology;
  const Topology& topology = saved ? *saved : cluster_.spec.get_first_topology();
  return id_ < topology.nodes.size() && topology.nodes[id_].membership <= NodeMembership::kActive;
}

void SimulatedNode::start_process(const SiteWaiver& waiver) {
  if (is_running() || !is_member()) return;
  cluster_.environment.print_trace("node {} starts", id_);
  // The machines of a node share its clocks.
  const Time previous_time = clock_.get_time();
  if (!has_other_machine()) clock_.reset_monotonic_time();
  // A real monotonic clock continues until a reboot, so the saved offset keeps its meaning.
  OffsetInterval clock_offset = machine_->witness ? machine_->witness->clock_offset : OffsetInterval();
  if (clock_offset != OffsetInterval()) {
    for (Duration* bound : {&clock_offset.lower, &clock_offset.upper})
      *bound += previous_time - clock_.get_time();
  }
  // A backup from before this node joined is an empty disk, since `init` never ran here.
  if (!machine_->disk.topology && id_ >= cluster_.spec.get_first_topology().nodes.size()) machine_->disk = {};
  // `join` and `rebuild` get the topology from a peer.
  if (Disk& disk = machine_->disk; !disk.topology && !disk.replica_shards && disk.is_log_lost())
    disk.topology = cluster_.published_topology;
  open_log();
  machine_->process =
      std::make_unique<SimulatedProcess>(cluster_, id_, machine_->disk, clock_, waiver, clock_offset);
  update_suspension();
}

void SimulatedNode::crash_process(UnsyncedWrites unsynced_writes) {
  if (!is_running()) return;
  cluster_.environment.print_trace("node {} stops", id_);
  if (unsynced_writes == UnsyncedWrites::kKeepSome) machine_->process->persist_some_unsynced_writes();
  past_counters_ = get_counters();
  const OffsetInterval clock_offset = machine_->process->get_saved_clock_offset();
  machine_->process.reset();
  const Disk& disk = machine_->disk;
  machine_->witness = {disk.incarnations.get_current(), disk.log_sequence, disk.last_sync_time, clock_offset};
  is_paused_ = false;
  is_shutting_down_ = false;
  cluster_.sends.disconnect_sends(id_);
}

void SimulatedNode::cut_power(UnsyncedWrites unsynced_writes) {
  crash_process(unsynced_writes);
  cluster_.environment.print_trace("node {} loses power", id_);
  machine_->witness.reset();
}

void SimulatedNode::request_stop() {
  for (SimulatedWorker& worker : machine_->process->get_workers()) worker.post_input(&Worker::request_stop);
}

void SimulatedNode::begin_shutdown() {
  if (!has_workers()) return crash_process();
  if (std::exchange(is_shutting_down_, true)) return;
  cluster_.environment.print_trace("node {} begins a planned stop", id_);
  for (SimulatedWorker& worker : machine_->process->get_workers()) worker.post_input(&Worker::begin_shutdown);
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
    if (!get_disk().has_replica(shard)) continue;
    machine_->process->get_worker(shard).get_store(shard).set_backlogged(is_backlogged);
  }
}

void SimulatedNode::replace_disk(const Disk& disk) {
  crash_process();
  cluster_.environment.print_trace("node {} gets a disk with log_sequence={} instead of {}", id_,
                                   disk.log_sequence, get_disk().log_sequence);
  machine_->disk = disk;
}

void SimulatedNode::replace_machine(const Disk& disk, ReplacedProcess replaced_process) {
  other_machine_ = std::make_unique<Machine>(Machine{++last_unique_id_, disk});
  switch_machines(replaced_process);
}

void SimulatedNode::switch_machines(ReplacedProcess replaced_process) {
  cluster_.environment.print_trace("node {} moves to machine {}", id_, other_machine_->id);
  if (is_shutting_down_) crash_process();
  if (is_running())
    machine_->process->set_suspended(replaced_process == ReplacedProcess::kFrozen, /*is_disk_stalled=*/false);
  std::swap(machine_, other_machine_);
  replaced_process_ = replaced_process;
  is_paused_ = false;
  update_suspension();
  cluster_.sends.abandon_sends(id_);
}

void SimulatedNode::receive_frame(NodeId sender, std::string frame) {
  if (has_other_machine() && other_machine_->process != nullptr &&
      replaced_process_ == ReplacedProcess::kDuplicate)
    other_machine_->process->receive_frame(sender, frame);
  if (is_running()) machine_->process->receive_frame(sender, std::move(frame));
}

bool SimulatedNode::is_recovered() const {
  if (!has_workers()) return false;
  for (const WorkerStatus& status : get_worker_statuses()) {
    for (const ReplicaStatus& replica : status.replicas) {
      if (replica.is_recovering || replica.is_unverified) return false;
    }
  }
  return true;
}

std::vector<WorkerStatus> SimulatedNode::get_worker_statuses() const {
  std::vector<WorkerStatus> statuses;
  if (!is_running()) return statuses;
  for (const SimulatedWorker& worker : machine_->process->get_workers())
    statuses.push_back(worker.get_worker().get_status());
  return statuses;
}

std::optional<ReplicaStatus> SimulatedNode::get_replica_status(ShardId shard) const {
  if (!has_workers()) return std::nullopt;
  for (const ReplicaStatus& replica :
       machine_->process->get_worker(shard).get_worker().get_status().replicas) {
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
  if (is_running()) machine_->process->set_suspended(is_paused_, is_disk_stalled_);
}

void SimulatedNode::exit_if_drained() {
  if (!is_shutting_down_) return;
  const auto& workers = machine_->process->get_workers();
  const bool is_drained = std::all_of(workers.begin(), workers.end(), [](const SimulatedWorker& worker) {
    return worker.get_worker().is_drained();
  });
  if (is_drained && !is_paused_) return crash_process();
  drain_alarm_.request_after(kDrainPollInterval);
}

}  // namespace tideline::sim
