#include "server/runtime/worker_thread.h"

#include <fmt/core.h>

#include "base/affinity.h"
#include "base/check.h"
#include "server/logging.h"
#include "server/runtime/named_thread.h"

namespace tideline {
namespace {

constexpr size_t kMaxCopiedAnswerBytes = size_t{64} << 10;

// Returns the value of ClientTag::request for a SendHeader::slot.
uint64_t make_request_key(uint16_t frontend_index, uint32_t slot) {
  return uint64_t{frontend_index} << 32 | slot;
}

void submit_sends(Worker& worker, const SendBatch& batch) {
  for (Decoder decoder(batch.sends); !decoder.is_empty();) {
    SendHeader header;
    std::string_view transaction;
    TIDELINE_CHECK(decoder.read(header, transaction));
    const ClientTag tag{make_request_key(batch.frontend_index, header.slot), !header.needs_provisional};
    worker.submit_transaction(tag, header.client, header.origin, transaction);
  }
  if (batch.cancelled_slots.empty()) return;
  std::vector<uint64_t> requests;
  requests.reserve(batch.cancelled_slots.size());
  for (const uint32_t slot : batch.cancelled_slots)
    requests.push_back(make_request_key(batch.frontend_index, slot));
  worker.cancel_reads(requests);
}

std::vector<ReplicaDisk> take_disks(NodeStorage& storage, uint16_t worker_index) {
  std::vector<ReplicaDisk> disks;
  for (StoredReplica& replica : storage.take_replicas(worker_index)) {
    disks.push_back({replica.shard, replica.store, std::move(replica.checkpoint), std::move(replica.log)});
  }
  return disks;
}

}  // namespace

WorkerThread::WorkerThread(const ServerLimits& limits, size_t frontend_count, WorkerOutputSink& sink)
    : limits_(limits), sink_(sink), answer_batches_(frontend_count) {}

void WorkerThread::start_thread(const WorkerConfig& config, NodeStorage& storage) {
  config_ = config;
  thread_ = start_named_thread(fmt::format("worker-{}", config.worker_index),
                               [this, &storage] { run_loop(storage); });
}

void WorkerThread::stop_thread() {
  if (!thread_.joinable()) return;
  mailbox_.post_input([](Inputs& inputs) { inputs.should_stop = true; });
  thread_.join();
}

void WorkerThread::post_packets(SharedPacketBatch batch) {
  mailbox_.post_input([&](Inputs& inputs) { inputs.packet_batches.push_back(std::move(batch)); });
}

void WorkerThread::post_sends(SendBatch batch) {
  mailbox_.post_input([&](Inputs& inputs) { inputs.send_batches.push_back(std::move(batch)); });
}

void WorkerThread::post_task(Task task) {
  mailbox_.post_input([&](Inputs& inputs) { inputs.tasks.push_back(std::move(task)); });
}

void WorkerThread::run_loop(NodeStorage& storage) {
  const uint16_t index = config_.worker_index;
  Worker worker(config_, *this, storage.get_log(index), take_disks(storage, index), read_monotonic_clock());
  // Otherwise the kernel may queue two busy workers on one core while another is idle (journal/threading.md).
  set_allowed_cores(select_core_subset(get_allowed_cores(), index, config_.worker_count));
  IterationPacer pacer(limits_.iteration_period);
  Inputs inputs;
  Time deadline;
  while (!inputs.should_stop) {
    mailbox_.wait_and_swap(deadline, inputs);
    const Time now = read_monotonic_clock();
    worker.set_time(now, read_wall_clock().count());
    apply_inputs(worker, inputs);
    deadline = worker.finish_iteration();
    publish_outputs();
    pacer.record_iteration(now);
    pacer.sleep_until_next_iteration();
  }
}

void WorkerThread::apply_inputs(Worker& worker, Inputs& inputs) {
  for (const SharedPacketBatch& batch : inputs.packet_batches) {
    for (const PacketBatch::Packet& packet : batch->packets)
      worker.receive_packet(packet.sender, packet.bytes);
  }
  inputs.packet_batches.clear();
  for (SendBatch& batch : inputs.send_batches) submit_sends(worker, std::exchange(batch, {}));
  inputs.send_batches.clear();
  // A task sees the effects of all inputs that were posted before it.
  for (const Task& task : inputs.tasks) task(worker);
  inputs.tasks.clear();
}

void WorkerThread::publish_outputs() {
  if (!peer_packets_.empty()) sink_.send_to_peers(peer_packets_);
  if (!local_packets_.empty()) {
    auto batch = std::make_shared<PacketBatch>();
    batch->local_frames.swap(local_packets_);
    for (const OutgoingFrame& frame : batch->local_frames)
      batch->packets.push_back({config_.node, frame.get_body()});
    sink_.send_to_other_workers(config_.worker_index, std::move(batch));
  }
  for (size_t index = 0; index < answer_batches_.size(); ++index) {
    AnswerBatch& batch = answer_batches_[index];
    if (batch.slots.empty()) continue;
    // A copy allocates once, and `batch` keeps its capacity for the next iteration.
    const bool is_large = batch.answers.get_size() > kMaxCopiedAnswerBytes;
    sink_.send_to_frontend(static_cast<uint16_t>(index), is_large ? std::exchange(batch, {}) : batch);
    batch.slots.clear();
    batch.answers.clear();
  }
}

void WorkerThread::queue_packet(OutgoingFrame packet) {
  std::vector<OutgoingFrame>& packets = packet.receiver == config_.node ? local_packets_ : peer_packets_;
  packets.push_back(std::move(packet));
}

void WorkerThread::send_packet(NodeId receiver, Lane lane, std::string packet) {
  queue_packet({.receiver = receiver, .lane = lane, .body = std::move(packet)});
}

void WorkerThread::send_large_packet(NodeId receiver, Lane lane,
                                     const std::shared_ptr<const ByteBuffer>& packet) {
  queue_packet({.receiver = receiver, .lane = lane, .shared_body = packet});
}

void WorkerThread::send_answer(ClientTag tag, const Answer& answer) {
  const auto frontend_index = static_cast<uint16_t>(tag.request >> 32);
  AnswerBatch& batch = answer_batches_[frontend_index];
  batch.slots.push_back(static_cast<uint32_t>(tag.request));
  append_encoded(batch.answers, answer);
  // The next answer would copy a large one to grow the batch.
  if (answer.verdict.results.size() > kMaxCopiedAnswerBytes)
    sink_.send_to_frontend(frontend_index, std::exchange(batch, {}));
}

void WorkerThread::report_event(ShardId shard, Term term, std::string_view event) {
  log_event(event, {{"shard", shard}, {"term", term}});
}

}  // namespace tideline
