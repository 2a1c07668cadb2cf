// A shard's part in the cross-shard attempts that others decide: it prepares a piece, votes, and holds the
// piece's locks until it learns the decision. Only those of a read-only attempt are released without one
// (lock_proofs.h).
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/commit/acknowledgement_queue.h"
#include "protocol/commit/attempt_table.h"
#include "protocol/commit/open_attempts.h"
#include "protocol/execution/executor.h"
#include "protocol/messages/commit.h"
#include "protocol/replication/lag_monitor.h"

namespace tideline {

class Participant {
 public:
  struct Prepared final : DurabilityWaiter, ListHook<Prepared>, ArenaAllocated<LockSet> {
    explicit Prepared(Participant& owner) : owner(owner), charge(owner.admission_) {}
    void on_settled(Durability /*durability*/) override {
      owner.context_.report_wait_since(withholding_start, attempt.send, WaitCause::kReplication,
                                       owner.shard_);
      owner.release_messages(*this);
    }
    const AttemptId& get_attempt_id() const { return attempt.id; }

    Participant& owner;
    Admission::AttemptCharge charge;
    std::unique_ptr<MemoryCharge> result_charge;
    Attempt attempt;
    RecordId record = 0;
    // That of the record, if this leader logged it.
    Position position;
    // That of the piece's LockPlan. It is 0 on a new leader, which has no claims to end.
    uint32_t priority_boost_us = 0;
    ArenaBytes<LockSet> effect_bytes;
    EffectList effects;
    std::optional<LockSet> locks;
    // When to ask the decider or, in a read-only attempt, to release the locks.
    Time deadline;
    // A lagging shard sends nothing about an attempt until its prepare is durable, so that its lag and its
    // rollbacks do not reach other shards' keys.
    bool withholds_messages = false;
    Time withholding_start;
    std::vector<std::pair<Envelope, std::string>> withheld_messages;
  };

  Participant(const CommitContext& context, EpochBuilder& builder, const LagMonitor& lag_monitor,
              Executor& executor, Admission& admission, OpenAttempts& open_attempts)
      : context_(context),
        shard_(builder.get_shard()),
        builder_(builder),
        lag_monitor_(lag_monitor),
        executor_(executor),
        admission_(admission),
        open_attempts_(open_attempts),
        acknowledgements_(context) {}

  // `fields` is the encoding of `request`. Returns false if the piece is malformed.
  bool handle_prepare_request(const PrepareRequest& request, std::string_view fields);
  // Most decisions wait for apply_decisions, which overlaps their cache misses: each is about objects that
  // were last used a round trip ago. It must precede the leader's next piece, timer and epoch.
  void handle_decision(const Decision& decision);
  void apply_decisions();
  bool has_decisions() const { return !decisions_.empty(); }
  // Logs and locks the effects of `evaluation`, and fills in `vote`.
  Prepared& prepare_piece(const Attempt& attempt, const Piece& piece, const Evaluation& evaluation,
                          Vote& vote);
  // Sends a message that carries the vote of `prepared` or follows from it.
  template <typename Message>
  void send_after_prepare(Prepared& prepared, ShardId shard, const Message& message) {
    if (prepared.withholds_messages) {
      prepared.withheld_messages.emplace_back(Envelope{get_message_type<Message>(), shard}, encode(message));
    } else {
      context_.router.send_to_leader(shard, message);
    }
  }
  // Returns how long a prepare that is logged now is expected to withhold its messages. Its locks last that
  // much longer. If they counted as overdue instead, no lock queue would form, and readers would starve.
  Duration get_vote_delay(bool may_withhold_messages) const {
    return may_withhold_messages && lag_monitor_.is_lagging() ? lag_monitor_.get_lag() : Duration(0);
  }
  // For a new leader: takes the locks of an open record again.
  void restore_record(RecordId id, const PrepareRecord& record);

  // Asks about the attempts that earlier terms of `shard` were to decide.
  void on_new_term(ShardId shard, Term term);
  // Asks about the attempts that the leaders on `node` decide.
  void on_route_change(NodeId node);
  void run_timers();
  size_t get_prepared_count() const { return prepared_.get_size(); }
  bool is_withholding_messages_for(ShardId decider) const;
  bool is_withholding_messages() const { return !withholding_.empty(); }

 private:
  struct ParticipantPiece;
  using PreparedList = IntrusiveList<Prepared, Prepared>;
  // A piece that has not voted, because it waits.
  struct BlockedPiece : SetHook {
    bool operator<(const BlockedPiece& other) const { return attempt < other.attempt; }

    AttemptId attempt;
    Piece* piece = nullptr;
  };

  // True if the origin would now make this shard the decider of `piece`, by a margin that no noise explains.
  bool should_decide(const ParticipantPiece& piece) const;
  Prepared& take_locks(RecordId id, const PrepareRecord& record,
                       const std::optional<KeyDeferral>& key_deferral, Duration lock_duration);
  Vote make_vote(const Piece& piece, const Evaluation& evaluation) const;
  void send_vote(const ParticipantPiece& piece, Evaluation& evaluation);
  void vote_to_abort(const Attempt& attempt, const PieceAbort& abort);
  void release_messages(Prepared& prepared);
  // Moves `prepared` to waiting_ or reading_.
  void await_decision(Prepared& prepared);
  void send_query(Prepared& prepared);
  void send_queries(absl::FunctionRef<bool(const Attempt&)> is_selected);
  void release_overdue_reads();
  void prefetch_decided_objects() const;
  void finish_attempt(const Decision& decision);
  void apply_decision(const Prepared& prepared, const Decision& decision);

  const CommitContext& context_;
  const ShardId shard_;
  EpochBuilder& builder_;
  const LagMonitor& lag_monitor_;
  Executor& executor_;
  Admission& admission_;
  OpenAttempts& open_attempts_;
  AcknowledgementQueue acknowledgements_;
  IntrusiveMultiset<BlockedPiece> blocked_pieces_;
  AttemptTable<Prepared> prepared_;
  // Each Prepared is in one of these four lists. This one waits for its record to be durable.
  PreparedList withholding_;
  // Has voted, in about the order of the deadlines.
  PreparedList waiting_;
  // Has asked the decider, in about the order of the deadlines.
  PreparedList querying_;
  // Read-only attempts are here instead of in waiting_ or querying_.
  PreparedList reading_;
  Time next_read_check_;
  // They have no results, so they do not point into their packets.
  std::vector<Decision> decisions_;
};

}  // namespace tideline
