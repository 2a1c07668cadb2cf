// The thread that runs one protocol Worker: it feeds the worker batches of inputs, and passes on its outputs.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "protocol/worker.h"
#include "server/runtime/answer_queue.h"
#include "server/runtime/mailbox.h"
#include "server/runtime/packet_batch.h"
#include "server/runtime/send_batch.h"
#include "server/server_limits.h"
#include "storage/node_storage.h"

namespace tideline {

// Receives the outputs of each iteration, on the worker's thread.
class WorkerOutputSink {
 public:
  virtual ~WorkerOutputSink() = default;

  // Takes the bodies of `packets`, whose headers are empty, and clears the vector.
  virtual void send_to_peers(std::vector<OutgoingFrame>& packets) = 0;
  virtual void send_to_other_workers(uint16_t sender_index, SharedPacketBatch batch) = 0;
  virtual void send_to_frontend(uint16_t frontend_index, AnswerBatch batch) = 0;
};

// The public methods are thread-safe. Inputs that are posted before `start_thread` wait for it.
class WorkerThread final : private WorkerHost {
 public:
  using Task = std::function<void(Worker&)>;

  WorkerThread(const ServerLimits& limits, size_t frontend_count, WorkerOutputSink& sink);
  ~WorkerThread() override { stop_thread(); }

  // Starts the thread, which constructs the Worker from `storage`.
  void start_thread(const WorkerConfig& config, NodeStorage& storage);
  // Joins the thread, if it was started. Later inputs are ignored.
  void stop_thread();

  void post_packets(SharedPacketBatch batch);
  void post_sends(SendBatch batch);
  void post_task(Task task);
  void wake_thread() { mailbox_.wake_consumer(); }

 private:
  struct Inputs {
    std::vector<Task> tasks;
    std::vector<SharedPacketBatch> packet_batches;
    std::vector<SendBatch> send_batches;
    bool should_stop = false;
  };

  void run_loop(NodeStorage& storage);
  void apply_inputs(Worker& worker, Inputs& inputs);
  void publish_outputs();
  void queue_packet(OutgoingFrame packet);

  void send_packet(NodeId receiver, Lane lane, std::string packet) override;
  void send_large_packet(NodeId receiver, Lane lane,
                         const std::shared_ptr<const ByteBuffer>& packet) override;
  void send_answer(ClientTag tag, const Answer& answer) override;
  void report_event(ShardId shard, Term term, std::string_view event) override;

  const ServerLimits& limits_;
  WorkerOutputSink& sink_;
  Mailbox<Inputs> mailbox_;

  // Used only by the thread.
  WorkerConfig config_;
  std::vector<OutgoingFrame> peer_packets_;
  std::vector<OutgoingFrame> local_packets_;
  // Indexed by front-end thread.
  std::vector<AnswerBatch> answer_batches_;

  std::thread thread_;
};

}  // namespace tideline
