// The commits that a decider keeps, and sends again, until every participant has logged them durably.
#pragma once

#include <memory>
#include <string>

#include "protocol/commit/admission.h"
#include "protocol/commit/attempt_table.h"
#include "protocol/commit/context.h"
#include "protocol/messages/commit.h"
#include "protocol/records/epoch_builder.h"

namespace tideline {

// Returns the message that tells `participant` about `record`.
Decision make_decision(const CommitRecord& record, const EpochBuilder& decider, ShardId participant,
                       Decision::Kind kind);

class RetainedCommits {
 public:
  RetainedCommits(const CommitContext& context, EpochBuilder& builder, Admission& admission)
      : context_(context), builder_(builder), admission_(admission) {}

  // `record` is open in the log under `id`.
  void retain_commit(RecordId id, const CommitRecord& record);
  void handle_acknowledgement(const Acknowledgement& acknowledgement);
  // Sends the commit of `attempt` to `participant`. Returns false if there is none that names it.
  bool resend_decision(const AttemptId& attempt, ShardId participant);
  void run_timers();
  size_t get_count() const { return commits_.get_size(); }

 private:
  // `dependencies` has the positions of the acknowledgements.
  struct Commit final : DurabilityWaiter, ListHook<Commit>, ArenaAllocated<RetainedCommits> {
    explicit Commit(RetainedCommits& owner) : owner(owner) {}
    void on_settled(Durability durability) override { owner.settle_commit(*this, durability); }
    const AttemptId& get_attempt_id() const { return record.attempt; }

    RetainedCommits& owner;
    RecordId id = 0;
    CommitRecord record;
    std::string results;
    std::unique_ptr<MemoryCharge> result_charge;
    ShardList unacknowledged;
    Time resend_deadline;
  };

  void await_acknowledgements(Commit& commit);
  void schedule_resend(Commit& commit);
  void settle_commit(Commit& commit, Durability durability);

  const CommitContext& context_;
  EpochBuilder& builder_;
  Admission& admission_;
  AttemptTable<Commit> commits_;
  // The commits that lack an acknowledgement, in about the order of their deadlines.
  IntrusiveList<Commit, Commit> unacknowledged_;
};

}  // namespace tideline
