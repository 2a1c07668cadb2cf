// A shard's part in the cross-shard attempts that others decide: it prepares a piece, votes, and holds the
// piece's locks until it learns the decision.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/commit/admission.h"
#include "protocol/commit/attempt_table.h"
#include "protocol/execution/executor.h"
#include "protocol/execution/lock_set.h"

namespace tideline {

class Participant {
 public:
  struct Prepared final : DurabilityWaiter, ListHook<Prepared>, ArenaAllocated<LockSet> {
    explicit Prepared(Participant& owner) : owner(owner), charge(owner.admission_) {}
    void on_settled(Durability /*durability*/) override { owner.release_messages(*this); }
    const AttemptId& get_attempt_id() const { return attempt.id; }

    Participant& owner;
    Admission::AttemptCharge charge;
    Attempt attempt;
    RecordId record = 0;
    ArenaBytes<LockSet> effect_bytes;
    EffectList effects;
    std::optional<LockSet> locks;
    Time inquiry_deadline;
    // A lagging shard sends nothing about an attempt until its prepare is durable, so that its lag and its
    // rollbacks do not reach other shards' keys.
    bool withholds_messages = false;
    std::vector<std::pair<Envelope, std::string>> withheld_messages;
  };

  Participant(Executor& executor, Admission& admission)
      : executor_(executor), admission_(admission), context_(executor.context) {}

  // Returns false if the message is malformed.
  bool handle_input(const PrepareRequest& request, std::string_view fields);
  void handle_input(const Decision& decision);
  // Logs and locks a piece that has passed, and fills in its `ballot`.
  Prepared& prepare_piece(const Attempt& attempt, const Evaluation& evaluation, Duration lock_duration,
                          Ballot& ballot);
  // Sends a message that carries the ballot of `prepared` or follows from it.
  template <typename Message>
  void send_after_prepare(Prepared& prepared, ShardId shard, const Message& message) {
    if (prepared.withholds_messages) {
      prepared.withheld_messages.emplace_back(Envelope{get_message_type<Message>(), shard}, encode(message));
    } else {
      context_.router.send_to_leader(shard, message);
    }
  }
  // For a new leader: takes the locks of an open record again.
  void restore_record(RecordId id, const PrepareRecord& record);

  // Asks about the attempts that earlier terms of `shard` were to decide.
  void on_new_term(ShardId shard, Term term);
  void run_timers();
  size_t get_prepared_count() const { return prepared_.get_size(); }
  bool is_withholding_messages_for(ShardId decider) const;
  bool is_withholding_messages() const { return !withholding_.empty(); }

 private:
  struct ParticipantPiece;
  using PreparedList = IntrusiveList<Prepared, Prepared>;

  Prepared& take_locks(RecordId id, const PrepareRecord& record, std::optional<SoleUse> sole_use,
                       Duration lock_duration);
  void send_vote(const Attempt& attempt, Evaluation& evaluation, Duration lock_duration);
  void vote_to_abort(const Attempt& attempt, Cause cause);
  void release_messages(Prepared& prepared);
  void send_inquiry(Prepared& prepared);
  void apply_decision(const Prepared& prepared, const Decision& decision);

  Executor& executor_;
  Admission& admission_;
  Context& context_;
  AttemptTable<Prepared> prepared_;
  // Each Prepared is in one of these. The last two are in about the order of their deadlines.
  PreparedList withholding_;
  PreparedList waiting_;
  PreparedList inquiring_;
};

}  // namespace tideline
