// A shard's part in the cross-shard attempts that name it as their decider. With all votes in, it executes
// its own piece and commits in one step, so it holds no lock across the network.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <string>

#include "protocol/commit/admission.h"
#include "protocol/commit/attempt_table.h"
#include "protocol/commit/retained_commits.h"
#include "protocol/execution/executor.h"

namespace tideline {

// At this many exact accesses per second, a read-modify-write chain forms on a partition.
constexpr uint32_t kChainAccessRate = 100;

class Decider {
 public:
  Decider(Executor& executor, Admission& admission, RetainedCommits& retained_commits)
      : executor_(executor),
        admission_(admission),
        context_(executor.context),
        retained_commits_(retained_commits) {}

  // Returns false if the message is malformed. `reservation` lasts until the piece has run.
  bool handle_input(const DecideRequest& request, std::string_view fields, Reservation reservation = {});
  void handle_input(const Vote& vote);
  void handle_input(const Inquiry& inquiry);
  void run_timers();
  bool is_idle() const { return attempts_.get_size() == 0; }

 private:
  struct DeciderPiece;
  // `dependencies` and `colocated_dependencies` together are those of the votes.
  struct PendingAttempt final : DurabilityWaiter, ListHook<PendingAttempt>, Recycled<PendingAttempt> {
    PendingAttempt(Decider& owner, const Attempt& attempt)
        : owner(owner), charge(owner.admission_), attempt(attempt) {}
    void on_settled(Durability durability) override { owner.on_votes_settled(*this, durability); }
    const AttemptId& get_attempt_id() const { return attempt.id; }

    Decider& owner;
    Admission::AttemptCharge charge;
    Attempt attempt;
    Time deadline;
    // From its arrival until the scheduler takes it.
    std::unique_ptr<Piece> piece;
    uint16_t vote_count = 0;
    // The voters that have prepared, and their results.
    absl::InlinedVector<ShardId, 4> participants;
    std::string results;
    Verdict rejection;
    DependencyVector colocated_dependencies;
  };

  // Returns null if the attempt cannot be decided here any more.
  PendingAttempt* find_or_create_attempt(const Attempt& attempt);
  void add_ballot(PendingAttempt& pending, const Ballot& ballot);
  void advance_attempt(PendingAttempt& pending);
  void await_votes(PendingAttempt& pending);
  void on_votes_settled(PendingAttempt& pending, Durability durability);
  void submit_piece(PendingAttempt& pending);
  bool is_chain(const Piece& piece) const;
  void commit_attempt(PendingAttempt& pending, Evaluation& evaluation);
  void abort_attempt(PendingAttempt& pending, Cause cause);
  void send_abort(const AttemptId& attempt, ShardId participant, Cause cause, bool is_presumed);
  void fence_attempt(const Attempt& attempt, Cause cause);
  // Returns why `attempt`, which is neither pending nor committed, cannot be decided here.
  Cause get_undecidable_cause(const Attempt& attempt) const;
  bool is_cut_final() const;

  Executor& executor_;
  Admission& admission_;
  Context& context_;
  RetainedCommits& retained_commits_;
  AttemptTable<PendingAttempt> attempts_;
  // The attempts that lack their piece or a durable vote, in about the order of their deadlines.
  IntrusiveList<PendingAttempt, PendingAttempt> incomplete_;
  // Attempts that must not execute although they have not expired, why they were aborted, and their expiry
  // indexes.
  absl::flat_hash_map<AttemptId, Cause> fenced_;
  std::deque<std::pair<EpochIndex, AttemptId>> fence_expiries_;
  // About earlier terms, whose commits are not known until this term's first epoch is durable.
  std::vector<Inquiry> early_inquiries_;
};

}  // namespace tideline
