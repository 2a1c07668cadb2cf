// Decides what follows each attempt of an interactive transaction. The blocking and the asynchronous call
// differ only in how they run the body. Not thread-safe.
//
// An attempt is repeated, with a new request id, only when it is certain to have had no effect: after a final
// rejection, or if it sent no writes. Whatever derives from provisional reads (an exception, a rejected or
// invalid write) leaves the loop only after those reads have been confirmed.
#pragma once

#include <exception>
#include <functional>
#include <optional>

#include "client/attempt.h"
#include "tideline/interactive.h"

namespace tideline::client {

class AttemptLoop {
 public:
  // Only on_provisional and on_rollback of `callbacks` are used. Throws std::invalid_argument if `options`
  // has a request id.
  AttemptLoop(Dispatcher& dispatcher, const RequestOptions& options, Callbacks callbacks);

  // Returns the argument of the body.
  InteractiveTransaction& begin_attempt();
  // Commits or validates the attempt, and calls `on_end` on the dispatcher's thread. Unless the loop then has
  // a result, the caller begins another attempt. `exception` is what the body threw, or null.
  void end_attempt(const std::exception_ptr& exception, std::function<void()> on_end);

  std::optional<Result>& get_result() { return result_; }
  // If it is not null, it replaces the result.
  const std::exception_ptr& get_exception() const { return exception_; }

 private:
  void commit_attempt();
  void handle_commit_result(Result result, size_t check_count);
  // Ends the loop with `result` and `exception` if the attempt's reads are confirmed.
  void validate_reads(Result result, const std::exception_ptr& exception);
  void handle_conflict(size_t check_index);
  void end_without_effect(const Result& cause);
  void end_loop(Result result);
  void notify_end();

  Dispatcher& dispatcher_;
  const Submission commit_submission_;
  const Callbacks callbacks_;
  std::optional<Attempt> attempt_;
  std::optional<InteractiveTransaction> transaction_;
  std::function<void()> on_end_;
  // The key whose check failed in the last attempt, and the values that the next attempt does not read again.
  std::optional<Attempt::Key> conflict_key_;
  Attempt::Values reused_values_;
  bool has_provisional_answer_ = false;
  RequestCounts counts_{.attempt_count = 0};
  std::optional<Result> result_;
  std::exception_ptr exception_;
};

}  // namespace tideline::client
