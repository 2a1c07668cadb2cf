// One server thread: a production Worker with its simulated log handle and stores.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "protocol/worker.h"
#include "sim/cluster/cluster_context.h"
#include "sim/devices/node_clock.h"
#include "sim/devices/simulated_log.h"
#include "sim/devices/simulated_store.h"
#include "sim/runtime/alarm.h"

namespace tideline::sim {

class SimulatedWorker final : private WorkerHost {
 public:
  using Input = std::function<void(Worker&)>;
  using PacketSink = std::function<void(NodeId receiver, Lane lane, std::string packet)>;
  using ExitHandler = std::function<void(std::string_view reason)>;

  SimulatedWorker(ClusterContext& cluster, const StorageContext& storage, NodeLog& node_log,
                  const NodeClock& clock, const WorkerConfig& config, PacketSink packet_sink,
                  ExitHandler exit_handler, SimulatedStore::ForkHandler fork_handler);

  // Passes `input` to the worker in its next iteration.
  void post_input(Input input);
  const Worker& get_worker() const { return *worker_; }
  SimulatedStore& get_store(ShardId shard) { return *stores_.at(shard); }
  // Replaces the replica of `shard` with an empty one, as the server does when its store is damaged. Does
  // nothing while that is in progress.
  void rebuild_replica(ShardId shard);
  // See SimulatedStore::ForkHandler.
  void finish_fork(ShardId child, std::shared_ptr<const ShardDisk> fork);

 private:
  struct Packet {
    NodeId receiver = 0;
    Lane lane = Lane::kControl;
    std::string bytes;
  };

  void send_packet(NodeId receiver, Lane lane, std::string packet) override;
  void send_large_packet(NodeId receiver, Lane lane,
                         const std::shared_ptr<const SharedPacket>& packet) override;
  void send_answer(ClientTag tag, const Answer& answer) override;
  void report_event(ShardId shard, Term term, std::string_view event) override;
  void create_replica(ShardId shard) override;
  void delete_replica(ShardId shard) override;
  void stop_node(std::string_view reason) override;

  ReplicaDisk open_store(ShardId shard);
  // Gives a new replica the checkpoint and the rows of `content`.
  void enqueue_creation(ShardId shard, std::shared_ptr<const ShardDisk> content);
  // Tries `change` after all earlier ones, and again until it returns true.
  void enqueue_change(std::function<bool()> change);
  void schedule_change();
  // Returns false while the store or the log has unsynced writes of `shard`.
  bool discard_replica(ShardId shard);
  void request_iteration();
  void run_iteration();

  ClusterContext& cluster_;
  const StorageContext& storage_;
  NodeLog& node_log_;
  const NodeClock& clock_;
  NodeId node_;
  PacketSink packet_sink_;
  ExitHandler exit_handler_;
  SimulatedStore::ForkHandler fork_handler_;
  bool has_exited_ = false;
  // True during Worker::delete_empty_replica.
  bool is_replacing_by_fork_ = false;
  Alarm alarm_;
  SimulatedLog log_;
  // Replaced stores stay, because scheduled reads refer to them.
  std::deque<SimulatedStore> all_stores_;
  std::map<ShardId, SimulatedStore*> stores_;
  std::deque<std::function<bool()>> changes_;
  std::vector<Input> inputs_;
  std::vector<Packet> outgoing_packets_;
  std::unique_ptr<Worker> worker_;
};

}  // namespace tideline::sim
