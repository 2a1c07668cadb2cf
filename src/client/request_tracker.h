// The life of requests on the dispatcher's thread: sends, answers, resends, timeouts and callbacks. It holds
// the retry rule of docs/applications/retries.md. Not thread-safe.
#pragma once

#include <deque>
#include <map>
#include <queue>
#include <vector>

#include "client/endpoint_set.h"
#include "client/request.h"
#include "client/resend_pacer.h"
#include "client/unread_span.h"

namespace tideline::client {

class RequestTracker final : public EndpointSet::Listener {
 public:
  RequestTracker(const ClientOptions& options, grpc::CompletionQueue& queue)
      : alternative_delay_(
            2 * std::min<std::chrono::milliseconds>(options.failover_timeout, std::chrono::years(1))),
        on_abort_(options.on_abort),
        on_failed_send_(options.on_failed_send),
        resend_pacer_(options.resend_budget),
        endpoints_(options, queue, *this) {}

  EndpointSet& get_endpoints() { return endpoints_; }
  // The requests whose on_final has run. The caller recycles them and clears the vector.
  std::vector<Request*>& get_ended_requests() { return ended_requests_; }

  void admit_request(Request& request, Clock::time_point now);
  // Ends requests whose deadline has passed, and queues those whose backoff has.
  void run_timers(Clock::time_point now);
  Clock::time_point get_next_timer() const;
  // Moves queued requests to the batches of their endpoints, and writes those of the writable ones. Returns
  // the number of requests.
  size_t send_batch(Clock::time_point now);
  bool has_queued_requests() const { return !queued_tags_.empty(); }
  size_t get_active_count() const { return active_count_; }
  // The number of AnswerBatch messages so far.
  uint64_t get_message_count() const { return message_count_; }
  void end_all_requests();

  void handle_answers(int endpoint_index, const AnswerBatch& batch) override;
  void handle_stream_end(int endpoint_index, const grpc::Status& status) override;
  void end_short_sends(int endpoint_index) override;

 private:
  using DelayedSend = std::pair<Clock::time_point, uint64_t>;
  using DelayedSends = std::priority_queue<DelayedSend, std::vector<DelayedSend>, std::greater<>>;

  struct Batch {
    rpc::MessageBuffer message;
    size_t send_count = 0;
    UnreadSpan unread_span;

    bool is_empty() const { return send_count == 0; }
  };

  struct Refusal {
    Cause cause = Cause::kNone;
    uint32_t retry_after_ms = 0;
  };

  Request* find_request(uint64_t tag) const;
  void prefetch_request(uint64_t tag) const;
  void expire_requests(Clock::time_point now);
  void queue_request(const Request& request);
  void queue_delayed_requests(Clock::time_point now);
  void queue_paced_requests(Clock::time_point now);
  void end_late_queued_requests(Clock::time_point now);
  bool resend_to_alternative(Request& request, Clock::time_point now);
  size_t fill_batches(Clock::time_point now);
  bool can_add_send(int endpoint_index, const Request& request, Clock::time_point now);
  void write_batch(int endpoint_index, Clock::time_point now);
  void start_send(Request& request, int endpoint_index, Clock::time_point now);
  void end_send(Request& request);
  void handle_provisional_answer(Request& request, const AnswerBatch& batch, const AnswerView& answer);
  void handle_final_answer(Request& request, const AnswerBatch& batch, const AnswerView& answer,
                           Clock::time_point now);
  // Does nothing unless `answer` is aborted or unknown.
  void record_failed_send(Request& request, const AnswerView& answer);
  void handle_abort(Request& request, const AnswerView& answer, Clock::time_point now);
  // `retry_after` is the node's delay, or 0 if it gave none.
  void resend_or_end(Request& request, Clock::duration retry_after, Clock::time_point now,
                     bool is_refused = false);
  void end_denied_request(Request& request, const std::string& message);
  void end_unsettled(Request& request, std::string_view cause);
  void end_request(Request& request, Outcome outcome, std::string_view message);
  void end_request(Request& request, const AnswerBatch& batch, const AnswerView& answer);
  void deliver_result(Request& request);

  // After this long, every second resend goes to another node, in case only this one cannot reach a shard.
  const Clock::duration alternative_delay_;
  const std::function<void(AbortReason)> on_abort_;
  const std::function<void(Cause)> on_failed_send_;
  ResendPacer resend_pacer_;
  // A request that an overload ends before its send reports this.
  Refusal last_refusal_;
  EndpointSet endpoints_;
  // Indexed by Request::get_index. An element is null unless its request is active.
  std::vector<Request*> requests_;
  size_t active_count_ = 0;
  uint64_t message_count_ = 0;
  std::deque<uint64_t> queued_tags_;
  DelayedSends delayed_sends_;
  // These also wait for resend_pacer_. The count omits the entries of ended requests.
  DelayedSends paced_sends_;
  size_t paced_count_ = 0;
  // When the first of them becomes due. Only an answer or a timeout can release one that is due already.
  Clock::time_point next_paced_time_ = Clock::time_point::max();
  // There is no timer per request: all requests are scanned when the earliest deadline may have passed.
  Clock::time_point next_expiry_time_ = Clock::time_point::max();
  std::vector<Request*> ended_requests_;
  // By endpoint. Between calls, only those of a routing client that wait for an earlier write have sends.
  std::map<int, Batch> batches_;
  // Among all final answers. Later writes are stamped above it.
  std::string highest_token_;
  // Passed to every callback, so that its buffers are reused.
  Result result_;
  std::string message_;
};

}  // namespace tideline::client
