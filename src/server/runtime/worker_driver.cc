#include "server/runtime/worker_driver.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/clock.h"
#include "base/prefetch.h"
#include "server/logging.h"

namespace tideline {
namespace {

constexpr size_t kMaxCopiedAnswerBytes = size_t{64} << 10;
constexpr size_t kMaxPrefetchedPacketBytes = 1024;
// No admission limits the pieces that other workers send to a hot shard. An iteration that took them all
// would grow without bound, and so delay heartbeats until the followers campaign. This is about 30 ms of
// work.
constexpr size_t kMaxDeferrableBytes = size_t{256} << 10;

// Returns the value of ClientTag::request for a SendHeader::slot.
uint64_t make_request_key(uint16_t frontend_index, uint32_t slot) {
  return uint64_t{frontend_index} << 32 | slot;
}

void submit_sends(Worker& worker, const SendBatch& batch) {
  for (Decoder decoder(batch.sends.get_view()); !decoder.is_empty();) {
    SendHeader header;
    std::string_view transaction;
    TIDELINE_CHECK(decoder.read(header, transaction));
    const ClientTag tag{make_request_key(batch.frontend_index, header.slot), !header.needs_provisional,
                        header.is_provisional_declined, batch.is_internal};
    worker.submit_transaction(tag, header.client, header.origin, transaction);
  }
  if (batch.cancelled_slots.empty()) return;
  std::vector<uint64_t> requests;
  requests.reserve(batch.cancelled_slots.size());
  for (const uint32_t slot : batch.cancelled_slots)
    requests.push_back(make_request_key(batch.frontend_index, slot));
  worker.cancel_reads(requests);
}

void prefetch_start(std::span<const std::byte> bytes) {
  prefetch_bytes(bytes.data(), std::min(bytes.size(), kMaxPrefetchedPacketBytes));
}

// Other threads have written the batches. Each loop overlaps the cache misses of one level of pointers.
void prefetch_packets(std::span<const SharedPacketBatch> batches, size_t worker_index) {
  for (const SharedPacketBatch& batch : batches) prefetch_object(batch.get());
  for (const SharedPacketBatch& batch : batches) {
    const WorkerInput input = batch->get_input(worker_index);
    prefetch_start(std::as_bytes(input.packets));
    prefetch_start(std::as_bytes(input.publications));
    prefetch_start(std::as_bytes(input.watermarks));
  }
  for (const SharedPacketBatch& batch : batches) {
    for (const ReceivedPacket& packet : batch->get_input(worker_index).packets)
      prefetch_start(std::as_bytes(std::span(packet.bytes)));
  }
}

ReplicaDisk make_disk(StoredReplica replica) {
  return {replica.shard, replica.store, std::move(replica.checkpoint), std::move(replica.log)};
}

std::vector<ReplicaDisk> take_disks(NodeStorage& storage, uint16_t worker_index) {
  std::vector<ReplicaDisk> disks;
  for (StoredReplica& replica : storage.take_replicas(worker_index))
    disks.push_back(make_disk(std::move(replica)));
  return disks;
}

}  // namespace

WorkerDriver::WorkerDriver(size_t frontend_count, WorkerOutputSink& sink, QueuedResultLimit& result_limit,
                           PacketBacklog packet_backlog, std::function<void()> wake_worker)
    : sink_(sink),
      result_limit_(result_limit),
      wake_worker_(std::move(wake_worker)),
      deferrable_backlog_(packet_backlog.make_half_backlog()),
      packet_backlog_(std::move(packet_backlog)),
      answer_batches_(frontend_count) {}

void WorkerDriver::configure_worker(const WorkerConfig& config, NodeStorage& storage) {
  config_ = config;
  storage_ = &storage;
}

void WorkerDriver::destroy_worker() {
  const ArenaScope arena_scope(arenas_);
  worker_.reset();
}

void WorkerDriver::post_input(const auto& add_input) {
  {
    const std::lock_guard lock(inputs_mutex_);
    add_input(pending_inputs_);
    if (std::exchange(is_woken_, true)) return;
  }
  wake_worker_();
}

void WorkerDriver::post_packets(SharedPacketBatch batch) {
  PacketBacklog& backlog = batch->is_deferrable ? deferrable_backlog_ : packet_backlog_;
  post_input([&](WorkerInputs& /*inputs*/) { backlog.add_batch(std::move(batch), read_monotonic_clock()); });
}

void WorkerDriver::post_sends(SendBatch batch) {
  post_input([&](WorkerInputs& inputs) { inputs.add_sends(std::move(batch)); });
}

void WorkerDriver::post_task(Task task, TaskKind kind) {
  post_input([&](WorkerInputs& inputs) { inputs.add_task(kind, std::move(task)); });
}

void WorkerDriver::post_replica(StoredReplica replica) {
  post_task([disk = make_disk(std::move(replica))](Worker& worker) { worker.add_replica(disk); });
}

Time WorkerDriver::run_iteration() {
  const ArenaScope arena_scope(arenas_);
  if (!worker_) {
    WorkerHost& host = *this;
    const uint16_t index = config_.worker_index;
    worker_.emplace(config_, host, storage_->get_log(index), take_disks(*storage_, index),
                    read_monotonic_clock());
  }
  const bool has_all_inputs = take_inputs();
  const Time now = read_monotonic_clock();
  worker_->set_time(now, read_wall_clock().count(), elapsed_clock_.read_time());
  worker_->set_input_delay(now - std::min(now, first_arrival_time_));
  apply_inputs(*worker_);
  const Time deadline = worker_->finish_iteration();
  publish_outputs();
  return has_all_inputs && deadline > now ? deadline : Time::min();
}

bool WorkerDriver::take_inputs() {
  std::unique_lock lock(inputs_mutex_);
  std::swap(inputs_, pending_inputs_);
  is_woken_ = false;
  size_t lost_packet_count = packet_backlog_.take_batches(packet_batches_);
  first_arrival_time_ = deferrable_backlog_.get_first_arrival_time();
  lost_packet_count += deferrable_backlog_.take_batches(packet_batches_, kMaxDeferrableBytes);
  const bool has_all_inputs = deferrable_backlog_.is_empty();
  lock.unlock();
  if (lost_packet_count > 0) {
    spdlog::warn("worker {} was stalled, and has missed {} packets from peers that exceeded its backlog",
                 config_.worker_index, lost_packet_count);
  }
  return has_all_inputs;
}

void WorkerDriver::apply_inputs(Worker& worker) {
  prefetch_packets(packet_batches_, config_.worker_index);
  for (SharedPacketBatch& batch : packet_batches_) {
    worker.receive_input(batch->get_input(config_.worker_index));
    // The worker has copied what it keeps, so a backlog would otherwise be in memory twice.
    batch.reset();
  }
  packet_batches_.clear();
  for (SendBatch& batch : inputs_.send_batches) submit_sends(worker, std::exchange(batch, {}));
  inputs_.send_batches.clear();
  // A task sees the effects of all inputs that were posted before it.
  for (const WorkerInputs::QueuedTask& queued : inputs_.tasks) queued.task(worker);
  inputs_.tasks.clear();
}

void WorkerDriver::publish_outputs() {
  if (!peer_packets_.empty() || !state_packet_.receivers.empty())
    sink_.send_to_peers(peer_packets_, std::exchange(state_packet_, {}));
  if (!local_packets_.empty())
    sink_.send_to_other_workers(config_.worker_index, make_local_batch(std::exchange(local_packets_, {})));
  for (size_t index = 0; index < answer_batches_.size(); ++index) {
    AnswerBatch& batch = answer_batches_[index];
    if (batch.slots.empty()) continue;
    // A copy allocates once, and `batch` keeps its capacity for the next iteration.
    const bool is_large = batch.answers.get_size() > kMaxCopiedAnswerBytes;
    sink_.send_to_frontend(static_cast<uint16_t>(index), is_large ? std::exchange(batch, {}) : batch);
    batch.slots.clear();
    batch.answers.clear();
    batch.waits.clear();
    batch.dropped_result_count = 0;
  }
}

void WorkerDriver::queue_packet(OutgoingFrame packet) {
  std::vector<OutgoingFrame>& packets = packet.receiver == config_.node ? local_packets_ : peer_packets_;
  packets.push_back(std::move(packet));
}

void WorkerDriver::send_packet(NodeId receiver, Lane lane, std::string packet) {
  queue_packet({.receiver = receiver, .lane = lane, .body = std::move(packet)});
}

void WorkerDriver::send_large_packet(NodeId receiver, Lane lane,
                                     const std::shared_ptr<const SharedPacket>& packet) {
  queue_packet({.receiver = receiver, .lane = lane, .shared_body = packet});
}

void WorkerDriver::send_state_packet(std::span<const NodeId> receivers, std::string_view packet) {
  state_packet_ = {config_.worker_index, {receivers.begin(), receivers.end()}, std::string(packet)};
}

void WorkerDriver::send_answer(ClientTag tag, const Answer& answer) {
  const auto frontend_index = static_cast<uint16_t>(tag.request >> 32);
  AnswerBatch& batch = answer_batches_[frontend_index];
  if (!result_limit_.reserve_results(answer)) {
    ++batch.dropped_result_count;
    if (answer.is_final) send_answer(tag, make_dropped_result_answer(answer.verdict));
    return;
  }
  batch.slots.push_back(static_cast<uint32_t>(tag.request));
  append_encoded(batch.answers, answer);
  // The next answer would copy a large one to grow the batch.
  if (answer.verdict.results.size() > kMaxCopiedAnswerBytes)
    sink_.send_to_frontend(frontend_index, std::exchange(batch, {}));
}

void WorkerDriver::report_waits(ClientTag tag, const WaitList& waits) {
  answer_batches_[tag.request >> 32].waits.emplace_back(static_cast<uint32_t>(tag.request), waits);
}

void WorkerDriver::report_event(ShardId shard, Term term, std::string_view event) {
  log_event(event, {{"shard", int{shard}}, {"term", term}});
}

void WorkerDriver::save_cluster_version(ClusterVersion version) {
  if (const absl::Status status = sink_.save_cluster_version(version); !status.ok())
    stop_node("cannot save the cluster version: " + std::string(status.message()));
}

void WorkerDriver::create_replica(ShardId shard) {
  storage_->create_replica(shard, [this](StoredReplica replica) { post_replica(std::move(replica)); });
}

void WorkerDriver::stop_node(std::string_view reason) {
  spdlog::critical("{}", reason);
  flush_logs();
  std::_Exit(EXIT_FAILURE);
}

}  // namespace tideline
