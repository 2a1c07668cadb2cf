// Hosts one protocol Worker: it feeds the worker batches of inputs, and passes on its outputs.
#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/elapsed_clock.h"
#include "base/object_memory.h"
#include "protocol/worker.h"
#include "server/runtime/answer_queue.h"
#include "server/runtime/frame_scheduler.h"
#include "server/runtime/packet_backlog.h"
#include "server/runtime/queued_result_limit.h"
#include "server/runtime/worker_inputs.h"
#include "storage/node_storage.h"

namespace tideline {

// Receives the outputs of each iteration, on the thread that runs it.
class WorkerOutputSink {
 public:
  virtual ~WorkerOutputSink() = default;

  // Takes the bodies of `packets`, whose headers are empty, and clears the vector. `state` may have no
  // receivers.
  virtual void send_to_peers(std::vector<OutgoingFrame>& packets, StatePacket state) = 0;
  virtual void send_to_other_workers(uint16_t sender_index, const std::shared_ptr<PacketBatch>& batch) = 0;
  virtual void send_to_frontend(uint16_t frontend_index, AnswerBatch batch) = 0;
  // See WorkerHost::save_cluster_version.
  virtual absl::Status save_cluster_version(ClusterVersion version) = 0;
};

// The post methods are thread-safe. Any thread may call the others, one at a time.
class WorkerDriver final : private WorkerHost {
 public:
  using Task = WorkerInputs::Task;

  // `wake_worker` is called after the first post since an iteration, and must cause a run_iteration. The
  // deferrable batches contain no epochs, so their copy of `packet_backlog` has half of its limit.
  WorkerDriver(size_t frontend_count, WorkerOutputSink& sink, QueuedResultLimit& result_limit,
               PacketBacklog packet_backlog, std::function<void()> wake_worker);
  ~WorkerDriver() override { destroy_worker(); }

  // The first run_iteration constructs the Worker from these. Earlier inputs wait for it.
  void configure_worker(const WorkerConfig& config, NodeStorage& storage);
  // Applies the posted inputs. Returns the deadline of the next iteration, or Time::min() if work is left.
  Time run_iteration();
  // Must precede the destruction of the storage. Later inputs are ignored.
  void destroy_worker();

  void post_packets(SharedPacketBatch batch);
  void post_sends(SendBatch batch);
  void post_task(Task task, TaskKind kind = TaskKind::kUnique);
  // Posts Worker::add_replica.
  void post_replica(StoredReplica replica);

 private:
  // Calls `add_input` with the pending WorkerInputs.
  void post_input(const auto& add_input);
  // Returns false if it has left packets for the next iteration.
  bool take_inputs();
  void apply_inputs(Worker& worker);
  void publish_outputs();
  void queue_packet(OutgoingFrame packet);

  void send_packet(NodeId receiver, Lane lane, std::string packet) override;
  void send_large_packet(NodeId receiver, Lane lane,
                         const std::shared_ptr<const SharedPacket>& packet) override;
  void send_state_packet(std::span<const NodeId> receivers, std::string_view packet) override;
  void send_answer(ClientTag tag, const Answer& answer) override;
  bool logs_waits() const override { return true; }
  void report_waits(ClientTag tag, const WaitList& waits) override;
  void report_event(ShardId shard, Term term, std::string_view event) override;
  void save_cluster_version(ClusterVersion version) override;
  void create_replica(ShardId shard) override;
  void delete_replica(ShardId shard) override { storage_->delete_replica(shard); }
  void stop_node(std::string_view reason) override;

  WorkerOutputSink& sink_;
  QueuedResultLimit& result_limit_;
  const std::function<void()> wake_worker_;
  std::mutex inputs_mutex_;
  WorkerInputs pending_inputs_;
  // wake_worker_ has been called since the inputs were last taken.
  bool is_woken_ = false;
  PacketBacklog deferrable_backlog_;
  // That of the deferrable batches of this iteration.
  Time first_arrival_time_;
  PacketBacklog packet_backlog_;

  WorkerConfig config_;
  NodeStorage* storage_ = nullptr;
  WorkerInputs inputs_;
  std::vector<SharedPacketBatch> packet_batches_;
  std::vector<OutgoingFrame> peer_packets_;
  StatePacket state_packet_;
  std::vector<OutgoingFrame> local_packets_;
  // Indexed by front-end thread.
  std::vector<AnswerBatch> answer_batches_;
  ElapsedClock elapsed_clock_;
  ArenaSet arenas_;
  std::optional<Worker> worker_;
};

}  // namespace tideline
