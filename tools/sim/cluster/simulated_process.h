// One start of a node's server: its PeerSessions and its workers. Destroying it is a crash.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "protocol/messaging/packet_router.h"
#include "protocol/session/peer_sessions.h"
#include "sim/cluster/simulated_worker.h"

namespace tideline::sim {

class SimulatedProcess final : private SessionHost {
 public:
  SimulatedProcess(ClusterContext& cluster, NodeId node, Disk& disk, const NodeClock& clock,
                   const SiteWaiver& waiver, const OffsetInterval& saved_clock_offset);
  ~SimulatedProcess() override;

  const NodeStart& get_start() const { return start_; }
  // Not empty once a worker has stopped the node. The process then does nothing until it is destroyed.
  const std::string& get_exit_reason() const { return exit_reason_; }
  const NodeMemory& get_memory() const { return *memory_; }
  const OffsetInterval& get_saved_clock_offset() const { return saved_clock_offset_; }
  const Topology& get_topology() const { return topology_; }
  const std::vector<LinkState>& get_links() const { return links_; }
  bool is_paused() const { return is_paused_; }
  // Saves the confirmed `topology` and then applies it, unless the node has that version or a later one.
  void adopt_topology(const Topology& topology);
  void set_suspended(bool is_paused, bool is_disk_stalled);
  // Completes a random part of the unsynced writes, just before a crash.
  void persist_some_unsynced_writes();

  void receive_frame(NodeId sender, std::string frame);
  // See SimulatedNetwork::ArrivalHandler.
  void record_arrival(NodeId sender);
  // Posts `input` to the worker that is assigned to `shard`. This and the next require started workers.
  void post_input(ShardId shard, SimulatedWorker::Input input);
  SimulatedWorker& get_worker(ShardId shard) { return workers_.at(worker_indexes_[shard]); }
  std::deque<SimulatedWorker>& get_workers() { return workers_; }
  const std::deque<SimulatedWorker>& get_workers() const { return workers_; }
  // Passes the latest links and cluster clock to the workers.
  void post_links();

 private:
  void send_frame(NodeId receiver, std::string frame) override;
  void start_workers() override;
  void update_links(std::span<const LinkState> links, const ClusterClock& clock) override;
  void receive_topology(std::string_view bytes) override;
  uint64_t get_wall_clock() const override { return clock_.get_wall_clock(); }

  void record_exit(std::string_view reason);
  void process_frame(NodeId sender, std::string_view frame);
  void route_packet(size_t worker_index, NodeId receiver, Lane lane, std::string_view packet);
  // Divides `packet` among all workers but the one at `skipped_index`.
  void deliver_packet(NodeId sender, std::string_view packet, std::optional<size_t> skipped_index);
  void run_session_timers();

  ClusterContext& cluster_;
  const NodeClock& clock_;
  StorageContext storage_;
  NodeLog log_;
  Alarm session_alarm_;
  bool is_paused_ = false;
  const NodeStart start_;
  std::string exit_reason_;
  Topology topology_;
  ShardWorkers worker_indexes_;
  // Present once the workers have started.
  std::optional<PacketRouter> packet_router_;
  std::shared_ptr<NodeMemory> memory_;
  std::deque<SimulatedWorker> workers_;
  PeerSessions sessions_;
  std::vector<LinkState> links_;
  ClusterClock cluster_clock_;
  OffsetInterval saved_clock_offset_;
};

}  // namespace tideline::sim
