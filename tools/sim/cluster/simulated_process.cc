#include "sim/cluster/simulated_process.h"

namespace tideline::sim {

SimulatedProcess::SimulatedProcess(ClusterContext& cluster, NodeId node, Disk& disk, const NodeClock& clock,
                                   uint64_t continuity_id, bool is_log_rolled_back,
                                   const std::vector<SiteId>& waived_sites)
    : cluster_(cluster),
      clock_(clock),
      storage_{cluster.environment,
               cluster.monitor,
               cluster.spec.disk,
               disk,
               node,
               cluster.environment.scheduler.create_group(),
               cluster.environment.scheduler.create_group()},
      log_(storage_),
      session_alarm_(cluster.environment.scheduler, storage_.read_tasks, [this] { run_session_timers(); }),
      worker_indexes_(cluster.spec.topology.assign_workers(node, cluster.spec.worker_counts[node])),
      memory_(std::make_shared<NodeMemory>(cluster.spec.options.memory_limits, cluster.spec.topology)) {
  auto sessions = PeerSessions::create_sessions({.topology = &cluster.spec.topology,
                                                 .node = node,
                                                 .record = disk.node_record,
                                                 .log_sequence = disk.log_sequence,
                                                 .continuity_id = continuity_id,
                                                 .is_log_rolled_back = is_log_rolled_back,
                                                 .waived_sites = waived_sites,
                                                 .random_seed = cluster.environment.random.draw_bits()},
                                                *this, clock.get_time());
  require_condition(sessions.ok(), "node {} cannot start: {}", node, sessions.status().ToString());
  sessions_ = *std::move(sessions);
  session_alarm_.request_after(Duration(0));
}

SimulatedProcess::~SimulatedProcess() {
  cluster_.environment.scheduler.cancel_group(storage_.read_tasks);
  cluster_.environment.scheduler.cancel_group(storage_.write_tasks);
}

void SimulatedProcess::set_suspended(bool is_paused, bool is_disk_stalled) {
  is_paused_ = is_paused;
  cluster_.environment.scheduler.set_suspended(storage_.read_tasks, is_paused);
  cluster_.environment.scheduler.set_suspended(storage_.write_tasks, is_paused || is_disk_stalled);
}

void SimulatedProcess::persist_some_unsynced_writes() {
  log_.persist_unsynced_prefix();
  if (unsynced_record_ && cluster_.environment.random.draw_bool(0.5))
    storage_.disk.node_record = unsynced_record_;
}

void SimulatedProcess::receive_frame(NodeId sender, std::string frame) {
  if (!is_paused_) return process_frame(sender, frame);
  cluster_.environment.scheduler.schedule_task(
      storage_.read_tasks, Duration(0),
      [this, sender, frame = std::move(frame)] { process_frame(sender, frame); });
}

void SimulatedProcess::post_input(ShardId shard, SimulatedWorker::Input input) {
  get_worker(shard).post_input(std::move(input));
}

void SimulatedProcess::send_frame(NodeId receiver, std::string frame) {
  cluster_.network.send_frame(storage_.node, receiver, Lane::kControl, std::move(frame));
}

void SimulatedProcess::save_record(std::string record) {
  require_condition(!unsynced_record_, "node {}: save_record while a save is in progress", storage_.node);
  unsynced_record_ = std::move(record);
  storage_.schedule_write(storage_.profile.max_sync_time, [this] {
    storage_.disk.node_record = std::exchange(unsynced_record_, std::nullopt);
    sessions_->on_record_saved(clock_.get_time());
  });
}

void SimulatedProcess::start_workers(const NodeStart& start) {
  require_condition(!start_, "node {}: start_workers was called twice", storage_.node);
  cluster_.environment.print_trace("node {} starts its workers: start_count={} recovery_start={}",
                                   storage_.node, start.start_count, start.recovery_start);
  start_ = start;
  const ClusterSpec& spec = cluster_.spec;
  const uint16_t worker_count = spec.worker_counts[storage_.node];
  for (uint16_t index = 0; index < worker_count; ++index) {
    const WorkerConfig config{&spec.topology,
                              spec.options,
                              storage_.node,
                              index,
                              worker_count,
                              start,
                              cluster_.environment.random.draw_bits(),
                              memory_};
    workers_.emplace_back(cluster_, storage_, log_, clock_, config,
                          [this, index](NodeId receiver, Lane lane, const std::string& packet) {
                            route_packet(index, receiver, lane, packet);
                          });
  }
}

void SimulatedProcess::update_links(std::span<const LinkState> links, const ClusterClock& clock) {
  links_.assign(links.begin(), links.end());
  for (LinkState& link : links_) link.relay = cluster_.spec.has_relays ? link.relay : kNoNode;
  cluster_clock_ = clock;
  post_links();
}

void SimulatedProcess::post_links() {
  if (links_.empty()) return;
  const ClusterClock clock = cluster_.are_clocks_paused ? ClusterClock() : cluster_clock_;
  for (SimulatedWorker& worker : workers_)
    worker.post_input([links = links_, clock](Worker& target) { target.set_links(links, clock); });
}

void SimulatedProcess::report_history_conflict(const std::vector<SiteId>& sites) {
  cluster_.environment.print_trace("node {} stays out: {} sites lack progress that it has seen",
                                   storage_.node, sites.size());
  conflicting_sites_ = sites;
}

void SimulatedProcess::process_frame(NodeId sender, std::string_view frame) {
  const std::string_view packet = sessions_->receive_frame(sender, frame, clock_.get_time());
  if (cluster_.observers.on_frame) cluster_.observers.on_frame(sender, storage_.node, frame, packet);
  if (!packet.empty()) deliver_packet(sender, packet, std::nullopt);
}

void SimulatedProcess::route_packet(size_t worker_index, NodeId receiver, Lane lane,
                                    std::string_view packet) {
  if (receiver == storage_.node) return deliver_packet(receiver, packet, worker_index);
  std::string frame = sessions_->make_frame_header(receiver, lane, storage_.disk.log_sequence);
  frame += packet;
  cluster_.network.send_frame(storage_.node, receiver, lane, std::move(frame));
}

void SimulatedProcess::deliver_packet(NodeId sender, std::string_view packet,
                                      std::optional<size_t> skipped_index) {
  for (size_t index = 0; index < workers_.size(); ++index) {
    if (index == skipped_index) continue;
    workers_[index].post_input(
        [sender, copy = std::string(packet)](Worker& worker) { worker.receive_packet(sender, copy); });
  }
}

void SimulatedProcess::run_session_timers() {
  session_alarm_.request_after(clock_.get_delay_until(sessions_->run_timers(clock_.get_time())));
}

}  // namespace tideline::sim
