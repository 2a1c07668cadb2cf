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
  ~RetainedCommits() {
    pending_acknowledgements_.clear_and_dispose(std::default_delete<PendingAcknowledgement>());
  }

  // Logs `record`, and retains it.
  void open_commit(const CommitRecord& record);
  // For a new leader: `record` is open in the log under `id`.
  void restore_commit(RecordId id, const CommitRecord& record) { retain_commit(id, record, encode(record)); }
  // Starts to load what open_commit will access.
  void prefetch_entry(const AttemptId& attempt) const { commits_.prefetch_entry(attempt); }
  void handle_acknowledgement(const Acknowledgement& acknowledgement);
  // Sends the commit of `attempt` to `participant`. Returns false if there is none that names it.
  bool resend_decision(const AttemptId& attempt, ShardId participant);
  void run_timers();
  size_t get_count() const { return commits_.get_size(); }

 private:
  struct Commit final : ListHook<Commit>, ArenaAllocated<RetainedCommits> {
    const AttemptId& get_attempt_id() const { return attempt; }

    AttemptId attempt;
    RecordId id = 0;
    ShardList unacknowledged;
    // The participants without a durable acknowledgement.
    uint32_t unsettled_count = 0;
    uint32_t result_bytes = 0;
    Time resend_deadline;
    // The encoded CommitRecord.
    ArenaBytes<RetainedCommits> fields;
    std::unique_ptr<MemoryCharge> result_charge;
  };
  using CommitVector = absl::InlinedVector<Commit*, 16>;
  // Its position, which is in `dependencies`, was not durable on arrival.
  struct PendingAcknowledgement final : DurabilityWaiter, ListHook<PendingAcknowledgement> {
    PendingAcknowledgement(RetainedCommits& owner, ShardId participant, CommitVector commits)
        : owner(owner), participant(participant), commits(std::move(commits)) {}
    void on_settled(Durability durability) override;

    RetainedCommits& owner;
    ShardId participant;
    CommitVector commits;
  };

  void retain_commit(RecordId id, const CommitRecord& record, std::string_view fields);
  void schedule_resend(Commit& commit);
  // Returns the commits that lacked the acknowledgement.
  CommitVector record_acknowledgement(const Acknowledgement& acknowledgement);
  void settle_acknowledgement(ShardId participant, const CommitVector& commits, Durability durability);

  const CommitContext& context_;
  EpochBuilder& builder_;
  Admission& admission_;
  AttemptTable<Commit> commits_;
  // The commits that lack an acknowledgement, in about the order of their deadlines.
  IntrusiveList<Commit, Commit> unacknowledged_;
  // Owns its elements.
  IntrusiveList<PendingAcknowledgement, PendingAcknowledgement> pending_acknowledgements_;
};

}  // namespace tideline
