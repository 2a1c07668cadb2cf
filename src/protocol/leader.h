// A replica's state while it leads: it executes transactions, seals epochs and streams them to the followers.
#pragma once

#include <array>

#include "base/ring_queue.h"
#include "protocol/commit/origin.h"
#include "protocol/replication/handover.h"

namespace tideline {

class Leader : private OpenRecordVisitor {
 public:
  // Rebuilds the locks, unconfirmed writes and commits in the log. A pinned leader does not return home.
  Leader(Replica& replica, bool is_pinned);
  ~Leader() override;

  // Returns what the shard lacks for a new transaction, or reserves its memory and returns Cause::kNone.
  Cause admit_transaction(size_t byte_count) { return admission_.admit_transaction(byte_count); }
  void cancel_pieces(absl::FunctionRef<bool(const SendAddress&)> is_cancelled) {
    executor_.scheduler.cancel_pieces(is_cancelled);
  }

  // `fields` is the encoding of the message. These return false if it is malformed.
  bool handle_input(const Submit& submit, std::string_view fields) {
    return origin_.handle_input(submit, fields);
  }
  bool handle_input(const PrepareRequest& request, std::string_view fields) {
    return participant_.handle_input(request, fields);
  }
  bool handle_input(const DecideRequest& request, std::string_view fields) {
    return decider_.handle_input(request, fields);
  }
  void handle_input(const Vote& vote) { decider_.handle_input(vote); }
  void handle_input(const Inquiry& inquiry) { decider_.handle_input(inquiry); }
  void handle_input(const Decision& decision) { participant_.handle_input(decision); }
  void handle_input(const Acknowledgement& acknowledgement) {
    retained_commits_.handle_input(acknowledgement);
  }
  void handle_input(const MoveRequest& request);
  void handle_input(const DigestRequest& /*request*/) { executor_.builder.append_record(DigestRecord()); }
  void handle_input(NodeId sender, const FollowerStatus& status);
  void handle_input(NodeId sender, const SnapshotRequest& request);
  void handle_input(const SnapshotChunkRead& event);
  void handle_input(const LogRead& read);
  void handle_input(ReadCompleted& read) { executor_.finish_read(read); }
  void handle_input(const HandoverConsent& consent) { handover_.handle_input(consent); }
  // The leader of another shard, or this one, has announced a handover.
  void on_handover_announced(const LeaderStatus& status);
  void on_new_term(ShardId shard, Term term) { participant_.on_new_term(shard, term); }

  void run_timers();
  void run_pieces() {
    executor_.write_sets.resolve_queued_sets();
    executor_.scheduler.run_pieces();
  }
  bool has_work() const { return executor_.scheduler.has_work() || executor_.write_sets.has_queued_sets(); }
  // Seals the open epoch if it is due, and sends epochs. The replica may step down.
  void replicate_epochs();
  void on_heartbeat();
  // Passes the work that has not begun to the next leader, after the replica has stepped down.
  void forward_pieces() { executor_.scheduler.forward_pieces(); }

  // False if neither follower would take over, as when the whole cluster stops.
  bool has_successor() const { return links_[0].accepts_leadership() || links_[1].accepts_leadership(); }
  Term get_term() const { return executor_.term; }
  // Returns the index up to which both followers have the log.
  EpochIndex get_replicated_index() const;
  void describe_state(ReplicaStatus& status) const;

 private:
  struct SealedEpoch {
    EpochIndex index = 0;
    Time sealed_at;
  };

  void visit_record(RecordId id, const PrepareRecord& record) override {
    participant_.restore_record(id, record);
  }
  void visit_record(RecordId id, const WritesRecord& record) override {
    executor_.write_sets.restore_record(id, record);
  }
  void visit_record(RecordId id, const CommitRecord& record) override {
    retained_commits_.retain_commit(id, record);
  }

  FollowerLink* find_link(NodeId node);
  EpochIndex get_watermark() const { return context_.tracker.get_watermark(replica_.shard, executor_.term); }
  Duration get_replication_lag() const;
  void seal_epoch();
  void update_lag();
  void broadcast_status();
  void check_quorum();
  void continue_handover();

  Replica& replica_;
  Context& context_;
  Executor executor_;
  Admission admission_;
  RetainedCommits retained_commits_;
  Participant participant_;
  Decider decider_;
  Origin origin_;
  std::array<FollowerLink, kReplicaCount - 1> links_;
  Handover handover_;

  Time next_seal_;
  RingQueue<SealedEpoch> undurable_epochs_;
};

}  // namespace tideline
