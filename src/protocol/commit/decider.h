// A shard's part in the cross-shard attempts that name it as their decider. With all votes in, it executes
// its own piece and commits in one step, so it holds no lock across the network.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>

#include "protocol/commit/attempt_table.h"
#include "protocol/commit/decider_rank.h"
#include "protocol/commit/open_attempts.h"
#include "protocol/commit/retained_commits.h"
#include "protocol/commit/vote_tally.h"
#include "protocol/execution/executor.h"
#include "protocol/messages/commit.h"

namespace tideline {

class Decider {
 public:
  // The open epoch of `builder` is the first of its term.
  Decider(const CommitContext& context, EpochBuilder& builder, Executor& executor, Admission& admission,
          OpenAttempts& open_attempts, RetainedCommits& retained_commits)
      : context_(context),
        first_position_(builder.take_position()),
        builder_(builder),
        executor_(executor),
        admission_(admission),
        open_attempts_(open_attempts),
        retained_commits_(retained_commits) {}

  // `fields` is the encoding of `request`. Returns false if the piece is malformed.
  bool handle_decide_request(const DecideRequest& request, std::string_view fields) {
    return add_piece(request, fields, {});
  }
  // This shard is also the origin, so `piece` runs again after the votes. `reservation` lasts until then.
  // `request` has no piece yet.
  void start_own_attempt(DecideRequest request, const Piece& piece, Reservation reservation);
  // Aborts the attempts whose piece or votes a failed leader may have lost.
  void on_new_term();
  // Shortens the deadlines of the attempts whose piece or votes come from `node`.
  void on_route_change(NodeId node);
  void handle_prepare_reply(const PrepareReply& message);
  void handle_query(const DecisionQuery& query);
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
    // From its arrival until the executor takes it.
    std::unique_ptr<Piece> piece;
    bool discards_rejection = false;
    bool has_extended_deadline = false;
    Cause refusal = Cause::kNone;
    ExpectedVoters other_voters;
    std::vector<DeferredRequest> deferred_requests;
    VoteTally tally;
    DependencyVector colocated_dependencies;
  };
  // Why an attempt was aborted, and when its origin should repeat it.
  struct Fence {
    Cause cause = Cause::kNone;
    Time retry_time;
  };

  ShardId get_shard() const { return first_position_.shard; }
  bool is_origin(const Attempt& attempt) const { return attempt.id.origin == get_shard(); }
  bool add_piece(const DecideRequest& request, std::string_view fields, Reservation reservation);
  // Returns null if the attempt cannot be decided here any more.
  PendingAttempt* find_or_create_attempt(const Attempt& attempt);
  void add_vote(PendingAttempt& pending, const Vote& vote);
  bool awaits_failed_leader(const PendingAttempt& pending) const;
  void restart_deadline(PendingAttempt& pending);
  void send_deferred_requests(PendingAttempt& pending);
  void handle_timeout(PendingAttempt& pending);
  void advance_attempt(PendingAttempt& pending);
  bool is_hot_read_modify_write(const Piece& piece) const;
  void await_votes(PendingAttempt& pending);
  void on_votes_settled(PendingAttempt& pending, Durability durability);
  void submit_piece(PendingAttempt& pending);
  void reject_excess_appends(const VoteTally& tally, const Evaluation& evaluation);
  void decide_attempt(PendingAttempt& pending, const Piece& piece, Evaluation& evaluation);
  // For a stored request id. Returns false if it has aborted the attempt.
  bool fill_id_partition(PendingAttempt& pending, Evaluation& evaluation);
  void abort_attempt(PendingAttempt& pending, Cause cause, Duration retry_delay = {});
  // Tells `participant`, which may be this shard as the origin, that `attempt` is aborted.
  void send_abort(const Attempt& attempt, ShardId participant, Decision::Kind kind);
  void fence_attempt(const Attempt& attempt, const Fence& fence);
  bool is_cut_final() const;

  const CommitContext& context_;
  const Position first_position_;
  EpochBuilder& builder_;
  Executor& executor_;
  Admission& admission_;
  OpenAttempts& open_attempts_;
  RetainedCommits& retained_commits_;
  AttemptTable<PendingAttempt> attempts_;
  // The attempts that lack their piece or a durable vote, in about the order of their deadlines.
  IntrusiveList<PendingAttempt, PendingAttempt> incomplete_;
  // Attempts that must not execute although they have not expired.
  absl::flat_hash_map<AttemptId, Fence> fences_;
  // Their expiry indexes, in about ascending order.
  std::deque<std::pair<EpochIndex, AttemptId>> fence_expiries_;
  // About earlier terms, whose commits are not known until this term's first epoch is durable.
  std::vector<DecisionQuery> early_queries_;
};

}  // namespace tideline
