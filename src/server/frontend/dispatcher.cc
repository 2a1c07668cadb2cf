#include "server/frontend/dispatcher.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/prefetch.h"
#include "model/computed_operation.h"

namespace tideline {
namespace {

constexpr size_t kMaxSendBatchBytes = size_t{14} << 10;
constexpr size_t kSendBatchCapacity = kMaxSendBatchBytes + 2048;
// The memory of a batch was last read on another core, so it is fetched this far ahead of the writes.
constexpr size_t kPrefetchBytes = 512;
constexpr size_t kMaxPrefetchedAnswerBytes = size_t{8} << 10;
// Results up to this size are dropped only for a client that exceeds its share of the buffers, so large
// results of one client do not affect the others.
constexpr size_t kSmallResultBytes = size_t{4} << 10;
// Dropping results up to this size would save little.
constexpr size_t kMaxUndroppedResultBytes = 256;
// A search for abandoned reads visits every pending send, here and in the workers.
constexpr Duration kMinCancellationInterval = std::chrono::milliseconds(50);
// Until then, a send to the child of a new split takes a detour through the parent.
constexpr Duration kTopologyRefreshInterval = std::chrono::milliseconds(20);

bool has_result(const Operation& operation) {
  return operation.kind == OperationKind::kGet || operation.kind == OperationKind::kScan ||
         operation.kind == OperationKind::kLookUp;
}

// Returns the shards of `transaction`, of which `origin` is one, in ascending order.
ShardList find_shards(const Topology& topology, const Transaction& transaction, ShardId origin) {
  ShardList shards{origin};
  for (const Operation& operation : transaction.operations) {
    const ShardId shard = topology.find_shard(operation.partition);
    const auto* position = std::ranges::lower_bound(shards, shard);
    if (position == shards.end() || *position != shard) shards.insert(position, shard);
  }
  return shards;
}

}  // namespace

size_t get_frontend_share(const NodeRuntime& runtime, size_t node_limit) {
  return std::max<size_t>(1, node_limit / runtime.get_node_config().resources.frontend_threads);
}

InFlightLimit get_frontend_share(const NodeRuntime& runtime, InFlightLimit node_limit) {
  return {get_frontend_share(runtime, node_limit.send_count), get_frontend_share(runtime, node_limit.bytes)};
}

Dispatcher::Dispatcher(NodeRuntime& runtime, uint16_t frontend_index, FrontendStatistics& statistics,
                       LoadRecorder& load_recorder)
    : runtime_(runtime),
      topology_(runtime.get_current_topology()),
      limits_(runtime.get_options().limits),
      frontend_index_(frontend_index),
      statistics_(statistics),
      buffer_charge_(runtime.get_buffer_pool()),
      large_request_pool_(runtime.get_large_request_pool()),
      window_(get_frontend_share(runtime, limits_.node_in_flight)),
      reserve_(get_frontend_share(runtime, limits_.node_in_flight)),
      incarnation_(runtime.get_incarnation()),
      parser_({runtime.get_config().cluster_id, incarnation_}, runtime.get_topology().get_bucket_count()),
      encoder_({runtime.get_config().cluster_id, incarnation_}, runtime.get_topology().get_bucket_count()),
      load_sampler_(load_recorder, std::random_device{}()),
      slow_request_threshold_(runtime.get_config().protocol.slow_request_threshold),
      open_batches_(runtime.get_worker_count()) {}

void Dispatcher::dispatch_transaction(std::string_view bytes, AnswerSink& sink, Time now) {
  if (const ClusterIncarnation incarnation = runtime_.get_incarnation(); incarnation != incarnation_) {
    incarnation_ = incarnation;
    const TokenCodec token_codec(runtime_.get_config().cluster_id, incarnation);
    parser_.set_token_codec(token_codec);
    encoder_.set_token_codec(token_codec);
  }
  if (const absl::Status status = parser_.parse_transaction(bytes); !status.ok()) {
    return answer_invalid(parser_.get_tag(), status, sink);
  }
  const Transaction& transaction = parser_.get_transaction();
  if (const absl::Status status = sink.authorize_transaction(transaction); !status.ok())
    return answer_invalid(parser_.get_tag(), status, sink);
  const ShardId origin = transaction.read_options.is_snapshot()
                             ? find_first_shard(*topology_, transaction)
                             : topology_->find_shard(find_start_partition(transaction));
  const bool has_results =
      std::ranges::any_of(transaction.operations, has_result) || transaction.read_options.has_page();
  const size_t small_request_bytes = bytes.size() > kMaxSmallRequestBytes ? 0 : bytes.size();
  const size_t reserve_bytes = small_request_bytes + (has_results ? kSmallResultBytes : 0);
  Cause cause = check_admission(origin, bytes.size(), sink);
  ReadPacer* const pacer = has_results ? sink.get_read_pacer() : nullptr;
  ReadGroupId read_group = 0;
  if (pacer != nullptr) {
    read_group = static_cast<ReadGroupId>(absl::HashOf(find_shards(*topology_, transaction, origin)));
    const ReadPacer::Decision decision = pacer->decide_read(read_group);
    if (decision == ReadPacer::Decision::kDefer && sink.defer_read(read_group, bytes)) return;
    if (cause == Cause::kNone && decision != ReadPacer::Decision::kStart) cause = Cause::kRequestMemory;
  }
  if (load_sampler_.should_sample(now)) load_sampler_.record_sample(transaction, sink.get_client_name(), now);
  if (cause == Cause::kNone && has_results && sink.exceeds_buffer_share()) cause = Cause::kResultMemory;
  ShardList reserve_shards;
  if (cause == Cause::kNone && window_.is_full()) {
    reserve_shards = find_shards(*topology_, transaction, origin);
    if (!reserve_.has_capacity(reserve_shards, reserve_bytes)) cause = Cause::kRequestMemory;
  }
  const Duration resend_timeout = parser_.get_resend_timeout();
  if (cause != Cause::kNone) {
    statistics_.admission_refusals.add_amount(get_abort_reason(cause) == AbortReason::kOverloaded);
    Answer refusal = make_abort_answer(cause);
    refusal.age = transaction.age;
    if (resend_timeout > Duration(0))
      refusal.retry_after_ms = resend_schedule_.draw_retry_after_ms(cause, now);
    return write_answer(parser_.get_tag(), refusal, sink);
  }

  const uint32_t slot = sends_.allocate_slot();
  PendingSend& send = sends_[slot];
  send = {.sink = &sink,
          .tag = parser_.get_tag(),
          .arrival = now,
          .request_bytes = static_cast<uint32_t>(bytes.size()),
          .read_group = read_group,
          .origin = origin,
          .is_final_only = parser_.is_final_only() || !sink.accepts_provisional_answers(),
          .has_write = std::ranges::any_of(transaction.operations, &Operation::is_write),
          .has_results = has_results,
          .has_operations = !transaction.operations.empty(),
          .is_look_up =
              !transaction.operations.empty() && transaction.operations[0].kind == OperationKind::kLookUp,
          .is_in_reserve = !reserve_shards.empty(),
          .page_kind = transaction.read_options.page.kind};
  if (resend_timeout > Duration(0)) {
    send.resend_deadline = now + resend_timeout;
    // NOLINTNEXTLINE(modernize-avoid-c-arrays)
    send.request = std::make_unique_for_overwrite<char[]>(bytes.size());
    std::memcpy(send.request.get(), bytes.data(), bytes.size());
  }
  sink.get_window().add_send(send.request_bytes, send.has_results);
  if (pacer != nullptr) pacer->add_read(read_group, limits_.read_timeout_clock());
  if (send.is_in_reserve) {
    reserve_.add_send(slot, std::move(reserve_shards), reserve_bytes);
  } else {
    window_.add_send(small_request_bytes, send.has_results);
  }
  if (send.is_large()) large_request_pool_.add_bytes(origin, send.get_pool_bytes());
  start_attempt(slot, transaction);
}

void Dispatcher::start_attempt(uint32_t slot, const Transaction& transaction) {
  const PendingSend& send = sends_[slot];
  const uint16_t worker_index = runtime_.get_worker_index(send.origin);
  SendBatch& batch = open_batches_[worker_index];
  if (batch.sends.is_empty()) batch.sends.reserve_tail(kSendBatchCapacity);
  // Even if the client declines it, a provisional answer tells the window the size of the results early.
  append_encoded(batch.sends, SendHeader{slot, send.origin, send.sink->get_client_id(),
                                         !send.is_final_only || send.has_results, send.is_final_only});
  append_delimited(batch.sends, transaction);
  prefetch_bytes(batch.sends.get_view().end(), kPrefetchBytes);
  if (batch.sends.get_size() >= kMaxSendBatchBytes) submit_batch(worker_index);
}

bool Dispatcher::may_resend(const PendingSend& send) const {
  return runtime_.get_state() == NodeState::kServing && !send.sink->is_abandoned() && !send.is_resend_denied;
}

bool Dispatcher::try_schedule_resend(uint32_t slot, const Answer& answer, Time now) {
  PendingSend& send = sends_[slot];
  if (!may_resend(send) || !resend_schedule_.try_schedule({slot, answer.verdict.cause, answer.age},
                                                          send.resend_count + 1, send.resend_deadline, now)) {
    return false;
  }
  ++send.resend_count;
  if (send.sink->accepts_provisional_answers()) {
    write_answer(send.tag, {.verdict = answer.verdict}, *send.sink);
  } else {
    count_failure(answer.verdict);
  }
  return true;
}

void Dispatcher::start_resends(Time now) {
  // A node that is stopping returns all of them to their clients at once.
  const Time due_time = runtime_.get_state() == NodeState::kServing ? now : Time::max();
  while (const std::optional<ResendSchedule::Resend> resend = resend_schedule_.take_due_resend(due_time)) {
    PendingSend& send = sends_[resend->slot];
    if (!may_resend(send)) {
      route_answer(resend->slot,
                   make_abort_answer(send.sink->is_abandoned() ? Cause::kCancelled : Cause::kNodeStopping),
                   now);
      continue;
    }
    // Only a token can have become invalid, if the node has adopted an incarnation since the first attempt.
    const bool is_valid = parser_.parse_transaction({send.request.get(), send.request_bytes}).ok();
    Transaction transaction = parser_.get_transaction();
    send.sink->refresh_authorization();
    send.is_resend_denied = !is_valid || !send.sink->authorize_transaction(transaction).ok();
    if (send.is_resend_denied) {
      // The client gets the abort of the last attempt, and its own resend gets the denial.
      Answer answer = make_abort_answer(resend->cause);
      answer.age = resend->age;
      route_answer(resend->slot, answer, now);
      continue;
    }
    transaction.age = resend->age;
    start_attempt(resend->slot, transaction);
  }
}

void Dispatcher::answer_invalid(uint64_t tag, const absl::Status& cause, AnswerSink& sink) {
  (absl::IsPermissionDenied(cause) ? statistics_.denied_requests : statistics_.invalid_requests)
      .add_amount(1);
  encoder_.set_invalid_answer(tag, cause);
  sink.write_answer(encoder_);
}

Cause Dispatcher::check_admission(ShardId origin, size_t request_bytes, AnswerSink& sink) {
  // A draining node closes its calls, but still runs the sends that it has already read.
  const NodeState state = runtime_.get_state();
  if (state != NodeState::kServing && state != NodeState::kDraining) return Cause::kNodeStopping;
  if (request_bytes > kMaxSmallRequestBytes &&
      !(large_request_pool_.has_capacity(origin) && large_request_pool_.allows_item(request_bytes)))
    return Cause::kRequestMemory;
  const SendWindow& window = sink.get_window();
  return (sink.get_read_pacer() != nullptr ? window.is_at_limit() : window.is_full()) ? Cause::kRequestMemory
                                                                                      : Cause::kNone;
}

void Dispatcher::cancel_abandoned_reads(Time now) {
  has_abandoned_sink_ = false;
  next_cancellation_ = now + kMinCancellationInterval;
  for (uint32_t slot = 0; slot < sends_.get_slot_count(); ++slot) {
    PendingSend& send = sends_[slot];
    if (send.sink == nullptr || send.has_write || send.is_cancelled || !send.sink->is_abandoned()) continue;
    send.is_cancelled = true;
    open_batches_[runtime_.get_worker_index(send.origin)].cancelled_slots.push_back(slot);
  }
  // Afterwards a slot may be released and used for another send.
  submit_batches();
}

void Dispatcher::submit_batches() {
  for (size_t worker_index = 0; worker_index < open_batches_.size(); ++worker_index) {
    const SendBatch& batch = open_batches_[worker_index];
    if (!batch.sends.is_empty() || !batch.cancelled_slots.empty()) submit_batch(worker_index);
  }
}

void Dispatcher::submit_batch(size_t worker_index) {
  open_batches_[worker_index].frontend_index = frontend_index_;
  runtime_.get_worker(worker_index).post_sends(std::exchange(open_batches_[worker_index], {}));
}

bool Dispatcher::deliver_answers(Time now) {
  if (now >= next_topology_refresh_) {
    next_topology_refresh_ = now + kTopologyRefreshInterval;
    topology_ = runtime_.get_current_topology();
  }
  // Read before the queue, so that no answer can follow an unknown outcome.
  const bool have_workers_stopped = runtime_.get_state() == NodeState::kStopped;
  runtime_.get_answer_queue(frontend_index_).pop_all(answer_batches_);
  const bool has_answers = !answer_batches_.empty();
  // Each batch is freed before the next is copied, because its results then no longer count as queued.
  for (AnswerBatch& batch : answer_batches_) route_batch(std::exchange(batch, {}), now);
  answer_batches_.clear();
  start_resends(now);
  for (uint32_t slot = 0; have_workers_stopped && sends_.get_used_count() > 0; ++slot) {
    if (sends_[slot].sink != nullptr) route_answer(slot, make_unknown_answer(Cause::kNodeStopping), now);
  }
  if (has_abandoned_sink_ && now >= next_cancellation_) cancel_abandoned_reads(now);
  return has_answers;
}

void Dispatcher::route_batch(const AnswerBatch& batch, Time now) {
  // A slot was written a WAN round trip ago, and has left the cache.
  for (const uint32_t slot : batch.slots) prefetch_object(&sends_[slot]);
  const std::string_view answers = batch.answers.get_view();
  prefetch_bytes(answers.data(), std::min(answers.size(), kMaxPrefetchedAnswerBytes));
  for (const auto& [slot, waits] : batch.waits) {
    sends_[slot].has_waits = true;
    slow_request_log_.add_waits(slot, waits);
  }
  // Freeing a request writes to it.
  for (const uint32_t slot : batch.slots) prefetch_memory(sends_[slot].request.get());
  Decoder decoder(answers);
  for (const uint32_t slot : batch.slots) {
    Answer answer;
    TIDELINE_CHECK(decoder.read(answer));
    route_answer(slot, answer, now);
    runtime_.get_queued_result_limit().release_results(answer);
  }
  statistics_.dropped_results.add_amount(batch.dropped_result_count);
}

void Dispatcher::route_answer(uint32_t slot, const Answer& answer, Time now) {
  TIDELINE_CHECK(slot < sends_.get_slot_count() && sends_[slot].sink != nullptr);
  PendingSend& send = sends_[slot];
  if (answer.verdict.outcome != Outcome::kAborted || send.request == nullptr)
    return return_answer(slot, answer, now);
  if (try_schedule_resend(slot, answer, now)) return;
  Answer delayed_answer = answer;
  delayed_answer.retry_after_ms =
      std::max(answer.retry_after_ms, resend_schedule_.draw_retry_after_ms(answer.verdict.cause, now));
  return_answer(slot, delayed_answer, now);
}

void Dispatcher::return_answer(uint32_t slot, const Answer& answer, Time now) {
  PendingSend& send = sends_[slot];
  SendWindow& window = send.sink->get_window();
  ReadPacer* const pacer = send.has_results ? send.sink->get_read_pacer() : nullptr;
  const ReadPacer::ReadState read_state{send.has_answer, send.has_retained_results};
  send.has_answer = true;
  if (answer.verdict.cause == Cause::kResultMemory) {
    window.record_result_refusal();
  } else if (send.has_results && answer.verdict.cause == Cause::kNone) {
    window.record_result_size(answer.verdict.results.size());
    window_.record_result_size(std::min(answer.verdict.results.size(), kSmallResultBytes));
  }
  if (!answer.is_final) {
    statistics_.provisional_latency.record_latency(now - send.arrival);
    if (answer.verdict.results.size() > kSmallResultBytes) send.has_retained_results = true;
    if (pacer != nullptr)
      pacer->record_provisional_answer(send.read_group, read_state, send.has_retained_results);
    if (!send.is_final_only) write_bounded_answer(send, answer);
    return;
  }
  statistics_.final_latency.record_latency(now - send.arrival);
  if (now - send.arrival >= slow_request_threshold_) record_slow_request(slot, answer.verdict, now);
  if (send.has_waits) slow_request_log_.erase_waits(slot);
  if (pacer != nullptr)
    pacer->remove_read(send.read_group, read_state, answer.verdict.cause, limits_.read_timeout_clock());
  window.remove_send(send.request_bytes, send.has_results);
  if (send.is_in_reserve) {
    reserve_.remove_send(slot);
  } else {
    window_.remove_send(send.is_large() ? 0 : send.request_bytes, send.has_results);
  }
  if (send.is_large()) large_request_pool_.remove_bytes(send.origin, send.get_pool_bytes());
  write_bounded_answer(send, answer);
  send.sink = nullptr;
  send.request.reset();
  sends_.release_slot(slot);
}

void Dispatcher::record_slow_request(uint32_t slot, const Verdict& verdict, Time now) {
  statistics_.slow_requests.add_amount(1);
  if (!slow_request_log_.admit_line(now)) return;
  const PendingSend& send = sends_[slot];
  const bool has_copy =
      send.request != nullptr && parser_.parse_transaction({send.request.get(), send.request_bytes}).ok();
  slow_request_log_.log_request(slot, {.duration = now - send.arrival,
                                       .verdict = verdict,
                                       .client = send.sink->get_client_name(),
                                       .origin = send.origin,
                                       .resend_count = send.resend_count,
                                       .transaction = has_copy ? &parser_.get_transaction() : nullptr});
}

void Dispatcher::write_bounded_answer(const PendingSend& send, const Answer& answer) {
  const size_t result_bytes = answer.verdict.results.size();
  // A provisional answer must not take the stream to the limit at which its final answer is dropped.
  const size_t required_bytes = answer.is_final ? 0 : result_bytes + kSmallResultBytes;
  const bool fits = result_bytes <= kSmallResultBytes
                        ? result_bytes <= kMaxUndroppedResultBytes || !send.sink->exceeds_buffer_share()
                        : send.sink->get_unsent_bytes() + required_bytes <= limits_.stream_buffer_bytes &&
                              !is_short_of_buffers();
  // A duplicate has the results of this send's own operations.
  const bool is_of_other_request = send.is_look_up || answer.verdict.outcome == Outcome::kIdConflict;
  const AnswerForm form{
      .page_kind = send.has_operations ? std::nullopt : std::optional(send.page_kind),
      .withholds_results = is_of_other_request && !send.sink->may_see_stored_results(
                                                      find_innermost_verdict(answer.verdict).results)};
  if (fits) return write_answer(send.tag, answer, *send.sink, form);
  statistics_.dropped_results.add_amount(1);
  if (answer.is_final) write_answer(send.tag, make_dropped_result_answer(answer.verdict), *send.sink);
}

void Dispatcher::count_failure(const Verdict& verdict) {
  if (verdict.cause == Cause::kNone) return;
  auto& counts = verdict.outcome == Outcome::kAborted ? statistics_.aborts : statistics_.unknown_outcomes;
  counts[static_cast<size_t>(verdict.cause)].add_amount(1);
}

void Dispatcher::write_answer(uint64_t tag, const Answer& answer, AnswerSink& sink, AnswerForm form) {
  count_failure(answer.verdict);
  encoder_.set_answer(tag, answer, form);
  sink.write_answer(encoder_);
}

}  // namespace tideline
