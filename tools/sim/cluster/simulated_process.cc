#include "sim/cluster/simulated_process.h"

namespace tideline::sim {

SimulatedProcess::SimulatedProcess(ClusterContext& cluster, NodeId node, Disk& disk, const NodeClock& clock,
                                   const SiteWaiver& waiver, const OffsetInterval& saved_clock_offset)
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
      start_{cluster.environment.random.draw_bits() | 1, disk.incarnations, waiver},
      topology_(disk.topology.value_or(cluster.spec.get_first_topology())),
      worker_indexes_(topology_.assign_workers(node, cluster.spec.worker_counts[node])),
      memory_(std::make_shared<NodeMemory>(cluster.spec.options.memory_limits)),
      sessions_({.topology = &topology_,
                 .node = node,
                 .process = start_.process,
                 .failure_timeout = Timeouts(cluster.spec.options).node_failure,
                 .saved_clock_offset = saved_clock_offset},
                *this, clock.get_time()),
      saved_clock_offset_(saved_clock_offset) {
  session_alarm_.request_after(Duration(0));
}

SimulatedProcess::~SimulatedProcess() {
  cluster_.environment.scheduler.cancel_group(storage_.read_tasks);
  cluster_.environment.scheduler.cancel_group(storage_.write_tasks);
}

void SimulatedProcess::adopt_topology(const Topology& topology) {
  storage_.schedule_write(cluster_.spec.disk.max_sync_time, [this, topology] {
    if (topology.version <= topology_.version || cluster_.topology_blocked_nodes.contains(storage_.node))
      return;
    require_condition(topology.is_successor_of(topology_),
                      "node {}: topology version {} contradicts version {}", storage_.node, topology.version,
                      topology_.version);
    cluster_.environment.print_trace("node {} adopts topology version {}", storage_.node, topology.version);
    worker_indexes_.assign_children(topology, storage_.node, cluster_.spec.worker_counts[storage_.node],
                                    topology_.shards.size());
    storage_.disk.topology = topology_ = topology;
    sessions_.set_topology(topology);
    for (SimulatedWorker& worker : workers_)
      worker.post_input([topology](Worker& target) { target.set_topology(topology); });
  });
}

void SimulatedProcess::receive_topology(std::string_view bytes) {
  const std::optional<Topology> topology = decode_topology(bytes);
  require_condition(topology.has_value(), "node {} received a malformed topology", storage_.node);
  if (topology) adopt_topology(*topology);
}

void SimulatedProcess::set_suspended(bool is_paused, bool is_disk_stalled) {
  is_paused_ = is_paused || !exit_reason_.empty();
  cluster_.environment.scheduler.set_suspended(storage_.read_tasks, is_paused_);
  cluster_.environment.scheduler.set_suspended(storage_.write_tasks, is_paused_ || is_disk_stalled);
}

void SimulatedProcess::persist_some_unsynced_writes() { log_.persist_unsynced_prefix(); }

void SimulatedProcess::receive_frame(NodeId sender, std::string frame) {
  if (!is_paused_) return process_frame(sender, frame);
  cluster_.environment.scheduler.schedule_task(
      storage_.read_tasks, Duration(0),
      [this, sender, frame = std::move(frame)] { process_frame(sender, frame); });
}

void SimulatedProcess::record_arrival(NodeId sender) {
  if (!is_paused_) sessions_.record_arrival(sender, clock_.get_time());
}

void SimulatedProcess::post_input(ShardId shard, SimulatedWorker::Input input) {
  get_worker(shard).post_input(std::move(input));
}

void SimulatedProcess::send_frame(NodeId receiver, std::string frame) {
  cluster_.network.send_frame(storage_.node, receiver, Lane::kControl, std::move(frame));
}

void SimulatedProcess::start_workers() {
  require_condition(workers_.empty(), "node {}: start_workers was called twice", storage_.node);
  cluster_.environment.print_trace("node {} starts its workers in incarnation {}", storage_.node,
                                   start_.get_incarnation());
  const ClusterSpec& spec = cluster_.spec;
  const uint16_t worker_count = spec.worker_counts[storage_.node];
  worker_indexes_ = topology_.assign_workers(storage_.node, worker_count);
  packet_router_.emplace(worker_indexes_, worker_count);
  for (uint16_t index = 0; index < worker_count; ++index) {
    const WorkerConfig config{&topology_,
                              spec.options,
                              storage_.node,
                              index,
                              worker_count,
                              start_,
                              cluster_.environment.random.draw_bits(),
                              memory_,
                              {.active = topology_.cluster_version},
                              worker_indexes_};
    workers_.emplace_back(
        cluster_, storage_, log_, clock_, config,
        [this, index](NodeId receiver, Lane lane, const std::string& packet) {
          route_packet(index, receiver, lane, packet);
        },
        [this](std::string_view reason) { record_exit(reason); },
        [this](ShardId child, std::shared_ptr<const ShardDisk> fork) {
          get_worker(child).finish_fork(child, std::move(fork));
        });
  }
}

void SimulatedProcess::update_links(std::span<const LinkState> links, const ClusterClock& clock) {
  links_.assign(links.begin(), links.end());
  for (LinkState& link : links_) link.relay = cluster_.spec.has_relays ? link.relay : kNoNode;
  cluster_clock_ = clock;
  const Time now = clock_.get_time();
  if (clock.is_reading_bounded(now, clock.correct_reading(now, get_wall_clock())))
    saved_clock_offset_ = clock.offset;
  post_links();
}

void SimulatedProcess::post_links() {
  if (links_.empty()) return;
  const ClusterClock clock = cluster_.are_clocks_paused ? ClusterClock() : cluster_clock_;
  for (SimulatedWorker& worker : workers_)
    worker.post_input([links = links_, clock](Worker& target) { target.set_links(links, clock); });
}

void SimulatedProcess::record_exit(std::string_view reason) {
  cluster_.environment.print_trace("node {} exits: {}", storage_.node, reason);
  exit_reason_ = reason;
  set_suspended(/*is_paused=*/true, /*is_disk_stalled=*/true);
  if (cluster_.observers.on_exit) cluster_.observers.on_exit(storage_.node, reason);
}

void SimulatedProcess::process_frame(NodeId sender, std::string_view frame) {
  const std::string_view packet = sessions_.receive_frame(sender, frame, clock_.get_time());
  if (cluster_.observers.on_frame) cluster_.observers.on_frame(sender, storage_.node, frame, packet);
  if (!packet.empty()) deliver_packet(sender, packet, std::nullopt);
}

void SimulatedProcess::route_packet(size_t worker_index, NodeId receiver, Lane lane,
                                    std::string_view packet) {
  if (!exit_reason_.empty()) return;
  if (receiver == storage_.node) return deliver_packet(receiver, packet, worker_index);
  std::string frame = sessions_.make_frame_header(receiver, lane);
  frame += packet;
  cluster_.network.send_frame(storage_.node, receiver, lane, std::move(frame));
}

void SimulatedProcess::deliver_packet(NodeId sender, std::string_view packet,
                                      std::optional<size_t> skipped_index) {
  if (!packet_router_) return;
  const auto copy = std::make_shared<const std::string>(packet);
  const auto routed = std::make_shared<const RoutedPackets>(
      packet_router_->route_packets(std::array{ReceivedPacket{sender, *copy}}));
  for (size_t index = 0; index < workers_.size(); ++index) {
    if (index == skipped_index || routed->get_input(index).is_empty()) continue;
    workers_[index].post_input(
        [copy, routed, index](Worker& worker) { worker.receive_input(routed->get_input(index)); });
  }
}

void SimulatedProcess::run_session_timers() {
  session_alarm_.request_after(clock_.get_delay_until(sessions_.run_timers(clock_.get_time())));
}

}  // namespace tideline::sim
