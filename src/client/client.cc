#include "tideline/client.h"

#include "client/attempt_loop.h"
#include "client/body_exception.h"
#include "client/completion_flag.h"
#include "client/dispatcher.h"
#include "client/operation_encoder.h"
#include "client/snapshot_pin.h"

namespace tideline::client {
namespace {

// Calls `submit_request` with callbacks, and waits for the final result.
Result wait_for_result(const auto& submit_request) {
  Result final_result;
  CompletionFlag flag;
  submit_request(Callbacks{.on_final = [&](const Result& result) {
    final_result = result;
    flag.mark_complete();
  }});
  flag.wait_until_complete();
  return final_result;
}

// The state of one call of transact_async. The pending callback of its current attempt owns it.
struct AsyncRun {
  AttemptLoop loop;
  AsyncTransactionBody body;
  std::function<void(const Result&)> on_final;
  std::function<void(std::exception_ptr)> on_exception;

  void deliver_result(Result& result) const {
    const std::exception_ptr& exception = loop.get_exception();
    if (exception && on_exception) return on_exception(exception);
    if (exception) result.message = describe_exception(exception);
    if (on_final) on_final(result);
  }
};

void continue_run(const std::shared_ptr<AsyncRun>& run) {
  if (std::optional<Result>& result = run->loop.get_result()) return run->deliver_result(*result);
  auto end_attempt = [run](const std::exception_ptr& exception) {
    run->loop.end_attempt(exception, [run] { continue_run(run); });
  };
  BodyTask task;
  try {
    task = run->body(run->loop.begin_attempt());
  } catch (...) {
    return end_attempt(std::current_exception());
  }
  task.coroutine.promise().on_end = std::move(end_attempt);
  task.coroutine.resume();
}

}  // namespace

Client::Client(ClientOptions options)
    : options_(std::move(options)), dispatcher_(std::make_unique<Dispatcher>(options_)) {}

Client::~Client() { dispatcher_->stop_thread(); }

Result Client::execute(const Transaction& transaction, const RequestOptions& options) {
  dispatcher_->check_may_block("Client::execute");
  return wait_for_result([&](Callbacks callbacks) { submit(transaction, std::move(callbacks), options); });
}

void Client::submit(const Transaction& transaction, Callbacks callbacks, const RequestOptions& options) {
  if (!dispatcher_->permit_submission()) return;
  dispatcher_->submit_request(transaction, dispatcher_->make_submission(RequestKind::kTransaction, options),
                              std::move(callbacks));
}

bool Client::try_submit(const Transaction& transaction, Callbacks callbacks, const RequestOptions& options) {
  return dispatcher_->permit_submission() &&
         dispatcher_->submit_request(transaction,
                                     dispatcher_->make_submission(RequestKind::kTransaction, options),
                                     std::move(callbacks), FullPolicy::kRefuse);
}

Result Client::look_up(std::string_view partition, std::string_view request_id,
                       const RequestOptions& options) {
  dispatcher_->check_may_block("Client::look_up");
  return wait_for_result(
      [&](Callbacks callbacks) { submit_look_up(partition, request_id, std::move(callbacks), options); });
}

void Client::submit_look_up(std::string_view partition, std::string_view request_id, Callbacks callbacks,
                            const RequestOptions& options) {
  if (!dispatcher_->permit_submission()) return;
  Submission submission = dispatcher_->make_submission(RequestKind::kLookUp, options);
  submission.request_id = request_id;
  dispatcher_->submit_request(make_look_up(partition, request_id), submission, std::move(callbacks));
}

Snapshot Client::pin_snapshot(std::optional<std::chrono::milliseconds> timeout) {
  const Result pin = execute({}, {.timeout = timeout, .read_mode = ReadMode::kFresh});
  return Snapshot(SnapshotPin::hold_pin(*dispatcher_, pin, timeout));
}

void Client::schedule_task(std::chrono::steady_clock::time_point time, std::function<void()> task) {
  if (task) dispatcher_->schedule_task(time, std::move(task));
}

Result Client::transact(const TransactionBody& body, const RequestOptions& options) {
  dispatcher_->check_may_block("Client::transact");
  AttemptLoop loop(*dispatcher_, options, {});
  std::optional<Result>& result = loop.get_result();
  while (!result) {
    std::exception_ptr exception;
    try {
      body(loop.begin_attempt());
    } catch (...) {
      exception = std::current_exception();
    }
    CompletionFlag flag;
    loop.end_attempt(exception, [&] { flag.mark_complete(); });
    flag.wait_until_complete();
  }
  if (loop.get_exception()) std::rethrow_exception(loop.get_exception());
  return std::move(*result);
}

void Client::transact_async(AsyncTransactionBody body, Callbacks callbacks, const RequestOptions& options,
                            std::function<void(std::exception_ptr)> on_exception) {
  if (!dispatcher_->permit_submission()) return;
  auto on_final = std::move(callbacks.on_final);
  continue_run(
      std::make_shared<AsyncRun>(AsyncRun{AttemptLoop(*dispatcher_, options, std::move(callbacks)),
                                          std::move(body), std::move(on_final), std::move(on_exception)}));
}

}  // namespace tideline::client
