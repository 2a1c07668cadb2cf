#include "bench/operations/closed_loop.h"

#include <grpcpp/alarm.h>
#include <grpcpp/grpcpp.h>

#include "base/check.h"
#include "bench/pending_counter.h"
#include "bench/run_plan.h"

namespace tideline::bench {
namespace {

// All lanes queue for one worker. On a slow machine, their largest requests take longer together than the
// library's default timeout.
constexpr auto kCallTimeout = std::chrono::seconds(120);

class StreamLoop {
 public:
  StreamLoop(client::Client& client, const OperationCase& operation, Duration duration)
      : client_(client), operation_(operation), end_time_(read_monotonic_clock() + duration) {}

  LoopResult run_lanes(std::span<Lane> lanes) {
    for (Lane& lane : lanes) submit_request(lane);
    pending_.wait_until_zero();
    return result_;
  }

 private:
  void submit_request(Lane& lane) {
    const Time start_time = read_monotonic_clock();
    client::Callbacks callbacks;
    callbacks.on_provisional = [this, start_time](const client::Result&) {
      result_.provisional.record_value(read_monotonic_clock() - start_time);
    };
    callbacks.on_final = [this, start_time, &lane](const client::Result& result) {
      handle_result(lane, start_time, result);
    };
    const client::RequestOptions options{.timeout = kCallTimeout};
    pending_.add_request();
    if (operation_.call == OperationCase::Call::kLookUp) {
      client_.submit_look_up(lane.partition, lane.preparation_id, std::move(callbacks), options);
    } else if (operation_.call == OperationCase::Call::kInteractive) {
      client_.transact_async(
          [this, &lane](auto& transaction) { return operation_.run_body(lane, transaction); },
          std::move(callbacks), options);
    } else {
      client::Transaction transaction;
      operation_.add_operations(lane, transaction);
      client_.submit(transaction, std::move(callbacks), options);
    }
  }

  void handle_result(Lane& lane, Time start_time, const client::Result& result) {
    if (result.is_committed()) {
      result_.confirmation.record_value(read_monotonic_clock() - start_time);
    } else {
      ++result_.failure_count;
      result_.failure = result.to_string();
    }
    ++lane.request_count;
    if (read_monotonic_clock() < end_time_) submit_request(lane);
    pending_.remove_request();
  }

  client::Client& client_;
  const OperationCase& operation_;
  Time end_time_;
  PendingCounter pending_;
  LoopResult result_;
};

struct UnaryCall {
  Lane* lane = nullptr;
  // A resend keeps the start time and the request id of the first send.
  Time start_time;
  std::string request_id;
  // Set while the call waits to be resent.
  std::optional<grpc::Alarm> resend_alarm;
  grpc::ClientContext context;
  std::unique_ptr<grpc::ClientAsyncResponseReader<v1::Answer>> reader;
  v1::Answer answer;
  grpc::Status status;
};

// The completion queue returns the UnaryCall as its tag, together with its ownership.
void start_call(v1::Tideline::Stub& stub, const OperationCase& operation, Lane& lane,
                grpc::CompletionQueue& queue, Time start_time = read_monotonic_clock(),
                std::string request_id = client::generate_request_id()) {
  auto* call = new UnaryCall{.lane = &lane, .start_time = start_time, .request_id = std::move(request_id)};
  call->context.set_deadline(std::chrono::system_clock::now() + kCallTimeout);
  if (operation.call == OperationCase::Call::kLookUp) {
    v1::LookUpRequest request;
    request.set_partition(lane.partition);
    request.set_request_id(lane.preparation_id);
    call->reader = stub.AsyncLookUp(&call->context, request, &queue);
  } else {
    client::Transaction transaction;
    operation.add_operations(lane, transaction);
    const std::string_view operations = transaction.get_encoded_operations();
    v1::Transaction request;
    TIDELINE_CHECK(request.ParseFromArray(operations.data(), static_cast<int>(operations.size())));
    if (transaction.has_writes()) request.set_request_id(call->request_id);
    call->reader = stub.AsyncExecute(&call->context, request, &queue);
  }
  call->reader->Finish(&call->answer, &call->status, call);
}

// Like the library, the loop resends an aborted or unknown transaction after the node's retry hint.
bool should_resend(const UnaryCall& call) {
  return call.status.ok() && (call.answer.outcome() == v1::ABORTED || call.answer.outcome() == v1::UNKNOWN) &&
         read_monotonic_clock() - call.start_time < kCallTimeout;
}

void schedule_resend(std::unique_ptr<UnaryCall> call, grpc::CompletionQueue& queue) {
  const auto time =
      std::chrono::system_clock::now() + std::chrono::milliseconds(call->answer.retry_after_ms());
  grpc::Alarm& alarm = call->resend_alarm.emplace();
  alarm.Set(&queue, time, call.release());
}

}  // namespace

LoopResult run_stream_loop(client::Client& client, const OperationCase& operation, std::span<Lane> lanes,
                           Duration duration) {
  return StreamLoop(client, operation, duration).run_lanes(lanes);
}

LoopResult run_unary_loop(v1::Tideline::Stub& stub, const OperationCase& operation, std::span<Lane> lanes,
                          Duration duration) {
  const Time end_time = read_monotonic_clock() + duration;
  grpc::CompletionQueue queue;
  LoopResult result;
  for (Lane& lane : lanes) start_call(stub, operation, lane, queue);
  for (size_t running_count = lanes.size(); running_count > 0;) {
    void* tag = nullptr;
    bool is_ok = false;
    TIDELINE_CHECK(queue.Next(&tag, &is_ok));
    std::unique_ptr<UnaryCall> call(static_cast<UnaryCall*>(tag));
    if (call->resend_alarm) {
      start_call(stub, operation, *call->lane, queue, call->start_time, call->request_id);
      continue;
    }
    if (should_resend(*call)) {
      schedule_resend(std::move(call), queue);
      continue;
    }
    if (call->status.ok() && call->answer.outcome() == v1::COMMITTED) {
      result.confirmation.record_value(read_monotonic_clock() - call->start_time);
    } else {
      ++result.failure_count;
      result.failure = call->status.ok() ? call->answer.ShortDebugString() : call->status.error_message();
    }
    ++call->lane->request_count;
    if (read_monotonic_clock() < end_time) {
      start_call(stub, operation, *call->lane, queue);
    } else {
      --running_count;
    }
  }
  return result;
}

}  // namespace tideline::bench
