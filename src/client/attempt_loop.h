// Decides what follows each attempt of an interactive transaction. The blocking and the asynchronous call
// differ only in how they run the body. Not thread-safe.
//
// An attempt is repeated only after a final rejection, or if it sent no writes. Whatever derives from
// provisional reads (an exception, a rejected or invalid write) leaves the loop only after those reads have
// been confirmed.
//
// Without a request id of the caller's, each attempt has a generated one. With one, all attempts carry it and
// ask the node to discard their rejections, so the first that commits takes the id. A call that is declined,
// rejected or invalid stores a rejection under the id before it reports that. A denial or any other exception
// of the body stores nothing, so the call is unknown unless the id has an outcome.
// journal/decisions/interactive-request-ids.md has the reasons.
//
// A commit with that id also stores what its body read. A call that finds a commit of other operations
// replays its body on those reads. It is a repeat only if the node then finds the operations equal, and
// otherwise an id conflict.
#pragma once

#include <chrono>
#include <exception>
#include <functional>
#include <optional>
#include <string>

#include "client/attempt.h"
#include "tideline/interactive.h"

namespace tideline::client {

class AttemptLoop {
 public:
  // Only on_provisional and on_rollback of `callbacks` are used. Throws std::invalid_argument if `options`
  // has a request_id but no id_partition.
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
  bool has_request_id() const { return !request_id_.empty(); }
  // An item of `id_partition_` that never exists.
  std::string get_guard_item() const;
  Submission make_write_submission(bool discards_rejection) const;
  Transaction make_commit();
  // If `confirmed_rejection` is not null, the commit is sent only to store that rejection of a write.
  void commit_attempt(const Result* confirmed_rejection = nullptr);
  void handle_commit_result(Result result, bool stores_rejection);
  // Ends the loop with `result` and `exception` if the attempt's reads are confirmed.
  void validate_reads(Result result, const std::exception_ptr& exception);
  void validate_rejected_read();
  // Ends the loop with `result` and `exception`, if the caller's request id has no outcome yet. It then gets
  // a rejection.
  void end_with_failure(Result result, const std::exception_ptr& exception);
  void reject_request_id(const Result& result, const std::exception_ptr& exception, bool stores_where_read);
  // A repeat of a committed call may throw because it reads the effects of that commit.
  void look_up_outcome();
  void handle_id_conflict(const Result& conflict);
  void end_replay(bool has_body_failed);
  void handle_conflict(size_t check_index);
  void end_without_effect(const Result& cause);
  void end_loop(Result result);
  void notify_end();

  Dispatcher& dispatcher_;
  // It has no request id.
  Submission commit_submission_;
  const std::chrono::system_clock::time_point start_time_ = std::chrono::system_clock::now();
  const std::string request_id_;
  const std::string id_partition_;
  // commit_submission_ points into it, so it must not move with this object.
  std::unique_ptr<std::string> token_;
  const Callbacks callbacks_;
  std::optional<Attempt> attempt_;
  std::optional<InteractiveTransaction> transaction_;
  std::function<void()> on_end_;
  // The key whose check failed in the last attempt, and the values that the next attempt does not read again.
  std::optional<Attempt::Key> conflict_key_;
  Attempt::Values reused_values_;
  // Set once the id is known to have a commit of other operations. The last attempt then replays its reads.
  std::optional<Result> id_conflict_;
  // With a request id: what the body threw in this attempt, unless that was a Decline or followed a failed
  // read.
  std::exception_ptr body_error_;
  // In the last commit.
  uint32_t first_write_index_ = 0;
  bool has_provisional_answer_ = false;
  RequestCounts counts_{.attempt_count = 0};
  std::optional<Result> result_;
  std::exception_ptr exception_;
};

}  // namespace tideline::client
