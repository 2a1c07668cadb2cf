#include "client/request_tracker.h"

#include <span>
#include <utility>

#include "base/prefetch.h"
#include "client/denial.h"

namespace tideline::client {
namespace {

// A batch is larger only if it has a single request.
constexpr size_t kMaxBatchBytes = size_t{1} << 20;
// TLB misses overlap only if their prefetches are issued back to back.
constexpr size_t kPrefetchCount = 32;
// The limit of a node.
constexpr size_t kMaxBatchRequestCount = 65'536;
constexpr auto kMinExpiryInterval = std::chrono::milliseconds(10);

// A node that is cut off from the other sites can still serve local reads, and reject them. `request` is null
// if it has ended.
bool is_confirmation(const AnswerView& answer, const Request* request) {
  if (answer.is_provisional) return false;
  if (answer.outcome == v1::REJECTED) return request != nullptr && !request->is_snapshot_read;
  return answer.outcome == v1::COMMITTED || answer.outcome == v1::NOT_FOUND;
}

void withdraw_provisional_answer(Request& request) {
  if (!request.provisional_outcome) return;
  request.provisional_outcome.reset();
  ++request.counts.rollback_count;
  if (request.callbacks.on_rollback) request.callbacks.on_rollback();
}

}  // namespace

void RequestTracker::admit_request(Request& request, Clock::time_point now) {
  if (request.get_index() >= requests_.size()) requests_.resize(request.get_index() + 1);
  requests_[request.get_index()] = &request;
  next_expiry_time_ = std::min(next_expiry_time_, request.deadline);
  ++active_count_;
  if (request.exceeds_size_limit()) {
    end_request(request, Outcome::kInvalid, request.describe_size_error());
  } else if (request.kind == RequestKind::kInteractiveCommit && request.get_size() == 0) {
    end_request(request, Outcome::kCommitted, {});
  } else if (request.first_send_time > now) {
    delayed_sends_.emplace(request.first_send_time, request.tag);
  } else {
    request.first_send_time = now;
    queue_request(request);
  }
}

void RequestTracker::queue_request(const Request& request) {
  request.kind == RequestKind::kPinRenewal ? queued_tags_.push_front(request.tag)
                                           : queued_tags_.push_back(request.tag);
}

Request* RequestTracker::find_request(uint64_t tag) const {
  const auto index = static_cast<uint32_t>(tag);
  Request* request = index < requests_.size() ? requests_[index] : nullptr;
  return request != nullptr && request->tag == tag ? request : nullptr;
}

void RequestTracker::prefetch_request(uint64_t tag) const {
  const auto index = static_cast<uint32_t>(tag);
  if (index < requests_.size() && requests_[index] != nullptr)
    prefetch_bytes(requests_[index], Request::kAnsweredBytes);
}

void RequestTracker::run_timers(Clock::time_point now) {
  if (now >= next_expiry_time_) expire_requests(now);
  queue_delayed_requests(now);
  queue_paced_requests(now);
  if (resend_pacer_.has_recent_refusal(now)) end_late_queued_requests(now);
}

// A node that reads the stream more slowly than requests arrive cannot refuse the surplus, which waits here.
void RequestTracker::end_late_queued_requests(Clock::time_point now) {
  for (const uint64_t tag : queued_tags_) {
    Request* request = find_request(tag);
    if (request == nullptr || !request->has_no_effect() || request->kind == RequestKind::kPinRenewal)
      continue;
    if (!resend_pacer_.check_queue_lateness(request->first_send_time, now)) break;
    request->abort_reason = AbortReason::kOverloaded;
    request->cause = last_refusal_.cause;
    request->retry_after_ms = last_refusal_.retry_after_ms;
    end_unsettled(*request, "the cluster is overloaded, and the node reads requests too slowly");
  }
  while (!queued_tags_.empty() && find_request(queued_tags_.front()) == nullptr) queued_tags_.pop_front();
}

// Resends go first, and the oldest of them first. After a failover they would otherwise also wait for all
// requests that arrived during it.
void RequestTracker::queue_delayed_requests(Clock::time_point now) {
  std::vector<DelayedSend> resends;
  const auto add_resend = [&](const Request& request) {
    resends.emplace_back(
        request.kind == RequestKind::kPinRenewal ? Clock::time_point::min() : request.first_send_time,
        request.tag);
  };
  for (; !delayed_sends_.empty() && delayed_sends_.top().first <= now; delayed_sends_.pop()) {
    Request* request = find_request(delayed_sends_.top().second);
    if (request == nullptr || resend_to_alternative(*request, now)) continue;
    request->counts.send_count > 0 ? add_resend(*request) : queue_request(*request);
  }
  if (resends.empty()) return;
  for (; !queued_tags_.empty(); queued_tags_.pop_front()) {
    const Request* request = find_request(queued_tags_.front());
    if (request == nullptr) continue;
    if (request->counts.send_count == 0 && request->kind != RequestKind::kPinRenewal) break;
    add_resend(*request);
  }
  std::ranges::sort(resends, std::greater());
  for (const auto& [time, tag] : resends) queued_tags_.push_front(tag);
}

void RequestTracker::queue_paced_requests(Clock::time_point now) {
  next_paced_time_ = Clock::time_point::max();
  for (; !paced_sends_.empty(); paced_sends_.pop()) {
    const auto [send_time, tag] = paced_sends_.top();
    Request* request = find_request(tag);
    if (request == nullptr) continue;
    if (send_time <= now && request->has_no_effect() &&
        resend_pacer_.check_lateness(request->first_send_time, request->deadline, now)) {
      end_unsettled(*request,
                    "the cluster is overloaded, and a resend could not be confirmed before the timeout");
      continue;
    }
    if (send_time > now) next_paced_time_ = send_time;
    if (send_time > now || !resend_pacer_.permit_resend(active_count_ - paced_count_)) return;
    request->is_paced = false;
    --paced_count_;
    queue_request(*request);
  }
}

Clock::time_point RequestTracker::get_next_timer() const {
  const Clock::time_point time = std::min(next_expiry_time_, next_paced_time_);
  return delayed_sends_.empty() ? time : std::min(time, delayed_sends_.top().first);
}

void RequestTracker::expire_requests(Clock::time_point now) {
  Clock::time_point earliest_deadline = Clock::time_point::max();
  for (Request* request : requests_) {
    if (request == nullptr) continue;
    if (request->deadline <= now) {
      end_unsettled(*request, "the timeout passed");
    } else {
      earliest_deadline = std::min(earliest_deadline, request->deadline);
    }
  }
  next_expiry_time_ = std::max(earliest_deadline, now + kMinExpiryInterval);
  std::erase_if(queued_tags_, [&](uint64_t tag) { return find_request(tag) == nullptr; });
}

bool RequestTracker::resend_to_alternative(Request& request, Clock::time_point now) {
  const bool is_contended =
      request.abort_reason == AbortReason::kConflict || request.abort_reason == AbortReason::kOverloaded;
  if (is_contended || request.counts.send_count % 2 == 0 ||
      now - request.first_send_time < alternative_delay_) {
    return false;
  }
  const std::optional<int> endpoint_index = endpoints_.find_alternative(now);
  if (!endpoint_index || !can_add_send(*endpoint_index, request, now)) return false;
  start_send(request, *endpoint_index, now);
  write_batch(*endpoint_index, now);
  return true;
}

size_t RequestTracker::send_batch(Clock::time_point now) {
  const size_t request_count = fill_batches(now);
  for (auto& [index, batch] : batches_) {
    if (batch.is_empty()) continue;
    // Its requests have ended, or are resent when the stream's end is handled.
    if (!endpoints_.is_open(index)) batch = {};
    if (endpoints_.is_writable(index)) write_batch(index, now);
  }
  return request_count;
}

size_t RequestTracker::fill_batches(Clock::time_point now) {
  const int current_index = endpoints_.get_current_index();
  // With routes, the write to one node must not hold up the requests for the others.
  if (!endpoints_.is_writable(current_index) && !endpoints_.is_routing(now)) return 0;
  size_t request_count = 0;
  for (; !queued_tags_.empty(); queued_tags_.pop_front()) {
    Request* request = find_request(queued_tags_.front());
    if (request == nullptr || request->deadline <= now) continue;
    // Any node serves a snapshot read from its nearest copy.
    int index = request->is_snapshot_read ? current_index
                                          : endpoints_.choose_endpoint(request->get_operations(), now);
    if (!can_add_send(index, *request, now)) index = current_index;
    if (!can_add_send(index, *request, now)) break;
    start_send(*request, index, now);
    ++request_count;
  }
  return request_count;
}

bool RequestTracker::can_add_send(int endpoint_index, const Request& request, Clock::time_point now) {
  const Batch& batch = batches_[endpoint_index];
  const bool has_space =
      batch.is_empty() || (batch.send_count < kMaxBatchRequestCount &&
                           batch.message.get_size() + request.get_size() <= kMaxBatchBytes);
  if (!has_space || request.kind == RequestKind::kPinRenewal) return has_space;
  return endpoints_.has_window(endpoint_index) &&
         !resend_pacer_.should_pause_stream(batch.unread_span.get_duration(), active_count_, now);
}

void RequestTracker::write_batch(int endpoint_index, Clock::time_point now) {
  Batch& batch = batches_[endpoint_index];
  endpoints_.write_batch(endpoint_index, batch.message, now);
  batch.send_count = 0;
  batch.unread_span.record_write();
}

void RequestTracker::start_send(Request& request, int endpoint_index, Clock::time_point now) {
  request.is_long_transfer =
      endpoints_.record_send_start(endpoint_index, request.get_size(), request.may_take_long(), now);
  if (request.counts.send_count++ == 0) request.first_send_time = now;
  request.send_time = now;
  request.endpoint_index = endpoint_index;
  Batch& batch = batches_[endpoint_index];
  ++batch.send_count;
  batch.unread_span.record_send(now);
  request.append_send(batch.message, endpoints_.has_current_api(endpoint_index), highest_token_, now);
}

void RequestTracker::end_send(Request& request) {
  request.advance_tag();
  if (request.endpoint_index == Request::kNoEndpoint) return;
  endpoints_.record_send_end(request.endpoint_index, request.get_size(), request.is_long_transfer);
  request.endpoint_index = Request::kNoEndpoint;
}

void RequestTracker::handle_answers(int endpoint_index, const AnswerBatch& batch) {
  const Clock::time_point now = Clock::now();
  const std::span<const AnswerView> answers = batch.get_answers();
  bool has_confirmation = false;
  UnreadSpan& unread_span = batches_[endpoint_index].unread_span;
  ++message_count_;
  for (size_t index = 0; index < answers.size(); ++index) {
    // A request was last touched a round trip ago, and has left the cache.
    if (index % kPrefetchCount == 0) {
      for (const AnswerView& next : answers.subspan(index, std::min(kPrefetchCount, answers.size() - index)))
        prefetch_request(next.tag);
    }
    const AnswerView& answer = answers[index];
    Request* request = find_request(answer.tag);
    if (is_confirmation(answer, request)) {
      has_confirmation = true;
      if (request != nullptr) {
        endpoints_.record_request_latency(request->first_send_time, now);
      } else if (const auto probe_time = find_probe_time(answer.tag, now)) {
        endpoints_.record_probe_latency(endpoint_index, *probe_time, now);
      }
    }
    if (request == nullptr || request->endpoint_index != endpoint_index) continue;
    unread_span.record_answer(request->send_time);
    if (answer.is_provisional) {
      handle_provisional_answer(*request, batch, answer);
    } else {
      handle_final_answer(*request, batch, answer, now);
    }
  }
  endpoints_.record_message(endpoint_index, has_confirmation, now);
}

void RequestTracker::handle_provisional_answer(Request& request, const AnswerBatch& batch,
                                               const AnswerView& answer) {
  if (answer.outcome == v1::ABORTED) {
    // The node resends it.
    record_failed_send(request, answer);
    ++request.counts.send_count;
    return withdraw_provisional_answer(request);
  }
  if (!answer.is_executed()) return;
  if (request.kind == RequestKind::kProvisionalRead && answer.outcome == v1::COMMITTED) {
    return end_request(request, batch, answer);
  }
  request.fill_result(result_, batch, answer);
  request.provisional_outcome = result_.outcome;
  if (request.callbacks.on_provisional) request.callbacks.on_provisional(result_);
}

void RequestTracker::handle_final_answer(Request& request, const AnswerBatch& batch, const AnswerView& answer,
                                         Clock::time_point now) {
  if (answer.token > highest_token_) highest_token_ = answer.token;
  record_failed_send(request, answer);
  switch (answer.outcome) {
    case v1::COMMITTED:
    case v1::REJECTED:
    case v1::SNAPSHOT:
      resend_pacer_.record_confirmation();
      return end_request(request, batch, answer);
    case v1::NOT_FOUND:
      return end_request(request, Outcome::kUnknown, "no outcome is stored under the request id");
    case v1::ID_CONFLICT:
      withdraw_provisional_answer(request);
      request.fill_result(result_, Outcome::kIdConflict, kIdConflictMessage);
      result_.stored_result = request.decode_stored_result(answer);
      if (answer.id_partition) result_.id_partition = *answer.id_partition;
      result_.token = answer.token;
      return deliver_result(request);
    case v1::EXPIRED:
      return end_request(request, Outcome::kExpired, answer.error_message);
    case v1::DENIED:
      if (request.has_writes && request.counts.abort_count + 1 < request.counts.send_count)
        return end_request(request, Outcome::kUnknown,
                           std::string(kDenialMessagePrefix).append(answer.error_message));
      return end_denied_request(request, std::string(answer.error_message));
    case v1::INVALID:
      // A node of another release may have accepted an earlier send.
      if (request.has_writes && request.counts.abort_count + 1 < request.counts.send_count)
        return end_request(request, Outcome::kUnknown,
                           "a resend is invalid: " + std::string(answer.error_message));
      return end_request(request, Outcome::kInvalid, answer.error_message);
    case v1::ABORTED:
      return handle_abort(request, answer, now);
    default:
      return resend_or_end(request, {}, now);
  }
}

void RequestTracker::record_failed_send(Request& request, const AnswerView& answer) {
  if (answer.cause != Cause::kNone) {
    request.cause = answer.cause;
    if (on_failed_send_) on_failed_send_(answer.cause);
  }
  if (answer.outcome != v1::ABORTED) return;
  ++request.counts.abort_count;
  request.abort_reason = answer.abort_reason;
  if (on_abort_) on_abort_(answer.abort_reason);
}

void RequestTracker::handle_abort(Request& request, const AnswerView& answer, Clock::time_point now) {
  request.retry_after_ms = answer.retry_after_ms;
  if (answer.age != 0) request.age = answer.age;
  if (answer.cause == Cause::kSnapshotExpired &&
      (request.kind == RequestKind::kPinnedRead || request.kind == RequestKind::kPinRenewal))
    return end_unsettled(request, "the pinned snapshot has expired");
  const bool is_refused = answer.abort_reason == AbortReason::kOverloaded;
  if (is_refused) {
    ++request.counts.refusal_count;
    last_refusal_ = {answer.cause, answer.retry_after_ms};
    resend_pacer_.record_refusal(paced_count_ + queued_tags_.size(), active_count_, now);
    const bool exceeds_budget = request.kind != RequestKind::kPinRenewal &&
                                resend_pacer_.exceeds_budget(paced_count_, active_count_, now);
    // A request that may have taken effect is always resent, because only that settles it.
    if (request.has_no_effect() && (!request.allow_resend || exceeds_budget)) {
      return end_unsettled(request, request.allow_resend
                                        ? "the cluster is overloaded, and resend_budget is used up"
                                        : "the cluster is overloaded, and resends are disabled");
    }
  }
  resend_or_end(request, std::chrono::milliseconds(answer.retry_after_ms), now, is_refused);
}

void RequestTracker::handle_stream_end(int endpoint_index, const grpc::Status& status) {
  const Clock::time_point now = Clock::now();
  endpoints_.record_stream_end(endpoint_index, status, now);
  batches_.erase(endpoint_index);
  // A node denies a call before it reads any send.
  const bool is_denied =
      status.error_code() == grpc::PERMISSION_DENIED || status.error_code() == grpc::UNAUTHENTICATED;
  for (Request* request : requests_) {
    if (request == nullptr || request->endpoint_index != endpoint_index) continue;
    if (is_denied && request->counts.abort_count + 1 == request->counts.send_count) {
      end_denied_request(*request, status.error_message());
    } else {
      resend_or_end(*request, {}, now);
    }
  }
  if (!is_denied || endpoint_index != endpoints_.get_current_index()) return;
  for (const uint64_t tag : queued_tags_) {
    Request* request = find_request(tag);
    if (request != nullptr && request->has_no_effect()) end_denied_request(*request, status.error_message());
  }
}

void RequestTracker::end_denied_request(Request& request, const std::string& message) {
  // Another call with the caller's request id may have committed.
  end_request(request, request.is_sole_sender ? Outcome::kInvalid : Outcome::kUnknown,
              std::string(kDenialMessagePrefix) + message);
}

void RequestTracker::end_short_sends(int endpoint_index) {
  const Clock::time_point now = Clock::now();
  for (Request* request : requests_) {
    if (request != nullptr && request->endpoint_index == endpoint_index && !request->is_long_transfer)
      resend_or_end(*request, {}, now);
  }
}

void RequestTracker::resend_or_end(Request& request, Clock::duration retry_after, Clock::time_point now,
                                   bool is_refused) {
  if (!request.allow_resend) return end_unsettled(request, "resends are disabled");
  end_send(request);
  withdraw_provisional_answer(request);
  const Clock::time_point send_time =
      now + (retry_after > Clock::duration::zero() ? retry_after : draw_backoff(request.counts.send_count));
  if (send_time >= request.deadline) return end_unsettled(request, "the timeout allows no further send");
  // A pin would expire behind a backlog.
  request.is_paced = is_refused && request.kind != RequestKind::kPinRenewal;
  paced_count_ += request.is_paced;
  (request.is_paced ? paced_sends_ : delayed_sends_).emplace(send_time, request.tag);
}

void RequestTracker::end_all_requests() {
  for (Request* request : requests_) {
    if (request != nullptr) end_unsettled(*request, "the client was destroyed");
  }
}

void RequestTracker::end_unsettled(Request& request, std::string_view cause) {
  // An overload ends most requests here, so the message reuses its buffer.
  message_.assign(cause).append(" (sends: ").append(std::to_string(request.counts.send_count));
  if (request.counts.abort_count > 0)
    message_.append("; last abort: ").append(to_string(request.abort_reason));
  if (request.cause != Cause::kNone) message_.append("; cause: ").append(to_string(request.cause));
  endpoints_.append_current_state(message_.append("; "));
  end_request(request, request.get_unsettled_outcome(), message_.append(")"));
}

void RequestTracker::end_request(Request& request, Outcome outcome, std::string_view message) {
  withdraw_provisional_answer(request);
  request.fill_result(result_, outcome, message);
  deliver_result(request);
}

void RequestTracker::end_request(Request& request, const AnswerBatch& batch, const AnswerView& answer) {
  if (request.provisional_outcome != answer.get_result_outcome()) withdraw_provisional_answer(request);
  request.fill_result(result_, batch, answer);
  deliver_result(request);
}

void RequestTracker::deliver_result(Request& request) {
  end_send(request);
  requests_[request.get_index()] = nullptr;
  paced_count_ -= std::exchange(request.is_paced, false);
  if (request.callbacks.on_final) request.callbacks.on_final(result_);
  request.callbacks.on_provisional = nullptr;
  request.callbacks.on_rollback = nullptr;
  request.callbacks.on_final = nullptr;
  request.release_memory();
  --active_count_;
  ended_requests_.push_back(&request);
}

}  // namespace tideline::client
