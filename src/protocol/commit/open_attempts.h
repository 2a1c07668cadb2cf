// The cross-shard attempts that an origin has started and whose decisions it has not learned. It reports each
// decision to the gateway, except that it repeats a transaction that lost a lock conflict.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "base/object_memory.h"
#include "protocol/commit/admission.h"
#include "protocol/commit/context.h"
#include "protocol/records/record_window.h"

namespace tideline {

// What the origin remembers about a send from one of its attempts to the next.
struct SendProgress {
  // When the send is aborted if it still waits for locks.
  Time deadline;
  uint16_t attempt_count = 0;
  // As in ClientTag.
  bool is_provisional_declined = false;
  // If it has been answered provisionally, it may commit only with these results.
  bool has_provisional_answer = false;
  ArenaBytes<SendProgress> provisional_results;
  // If that answer was a rejection: its reason and operation. The send then cannot commit.
  std::optional<std::pair<RejectReason, uint16_t>> provisional_rejection;

  void record_provisional_answer(const Verdict& verdict) {
    has_provisional_answer = true;
    provisional_results = ArenaBytes<SendProgress>(verdict.results);
    if (verdict.outcome == Outcome::kRejected)
      provisional_rejection = {verdict.reject_reason, verdict.failed_operation};
  }
  // Requires has_provisional_answer.
  Verdict get_provisional_verdict() const {
    if (!provisional_rejection.has_value())
      return {.outcome = Outcome::kCommitted, .results = provisional_results.get_view()};
    return {.outcome = Outcome::kRejected,
            .reject_reason = provisional_rejection->first,
            .failed_operation = provisional_rejection->second};
  }
  bool contradicts_provisional_answer(const Verdict& verdict) const {
    if (is_provisional_declined) return false;
    if (verdict.outcome == Outcome::kRejected && provisional_rejection.has_value())
      return provisional_rejection != std::pair(verdict.reject_reason, verdict.failed_operation);
    return has_provisional_answer && verdict.outcome == Outcome::kCommitted &&
           (provisional_rejection.has_value() || verdict.results != provisional_results.get_view());
  }
};

// Returns how long the origin of `attempt` should wait after it learns of `abort`, so that its retry reaches
// this shard when the conflict ends.
inline Duration get_retry_delay(const ClusterView& cluster_view, const Attempt& attempt,
                                const PieceAbort& abort) {
  return std::max(Duration(0),
                  abort.conflict_duration - cluster_view.get_round_trip_to_leader(attempt.id.origin));
}

class OpenAttempts {
 public:
  struct Retry {
    // The encoded Submit.
    ArenaBytes<SendProgress> fields;
    SendProgress progress;
    Time start_time;
  };

  OpenAttempts(const CommitContext& context, ShardId shard, Term term, Admission& admission)
      : context_(context), shard_(shard), term_(term), charge_(admission) {}

  // `fields` is the encoded Submit of the send.
  AttemptId open_attempt(std::string_view fields, SendProgress progress);
  // Reports `answer`, which holds once `dependencies` and `proof_count` LockProofs are durable. `attempt` may
  // be of an earlier term.
  void report_answer(const Attempt& attempt, const Answer& answer, const DependencyVector& dependencies,
                     uint16_t proof_count = 0);
  // `attempt` can never commit.
  void report_abort(const Attempt& attempt, const PieceAbort& abort);

  // These follow the leader's step-down. They send a ReturnedSubmit for the encoded Submit `fields`, and for
  // each open attempt.
  void return_send(std::string_view fields, const SendProgress& progress);
  void return_open_sends();

  // Returns the bytes that the attempt `id` counts as backlog, or 0 if it is not open here.
  size_t get_attempt_bytes(const AttemptId& id);

  void prefetch_attempt(const AttemptId& id) const {
    if (id.origin == shard_) attempts_.prefetch_record(id.sequence);
  }

  void queue_retry(Retry retry) { retries_.push_back(std::move(retry)); }
  bool has_retries() const { return !retries_.empty(); }
  std::deque<Retry> take_retries() { return std::exchange(retries_, {}); }

 private:
  Retry* find_attempt(const AttemptId& id) {
    return id.origin == shard_ && id.origin_term == term_ ? attempts_.find_record(id.sequence) : nullptr;
  }
  // Removes and returns the attempt `id`, if it is open.
  std::optional<Retry> close_attempt(const AttemptId& id);
  void erase_attempt(const AttemptId& id, size_t field_bytes);

  const CommitContext& context_;
  const ShardId shard_;
  const Term term_;
  // By AttemptId::sequence.
  RecordWindow<Retry> attempts_;
  uint64_t last_sequence_ = 0;
  size_t byte_count_ = 0;
  Admission::AttemptCharge charge_;
  std::deque<Retry> retries_;
};

}  // namespace tideline
