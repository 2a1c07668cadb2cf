// A replica's state while it leads: it executes transactions, seals epochs and streams them to the followers.
#pragma once

#include <list>

#include "protocol/commit/origin.h"
#include "protocol/messages/commit.h"
#include "protocol/messages/replication.h"
#include "protocol/messages/snapshot_read.h"
#include "protocol/replication/handover.h"
#include "protocol/replication/leader_quorum.h"
#include "protocol/retention/retention_keeper.h"
#include "protocol/snapshot/idle_schedule.h"
#include "protocol/split/split_keeper.h"
#include "protocol/worker_services.h"

namespace tideline {

class Leader : private OpenRecordVisitor {
 public:
  // Rebuilds the locks, unconfirmed writes and commits in the log. A pinned leader does not return home.
  Leader(WorkerServices& services, ReplicaState& replica, bool is_pinned);
  ~Leader() override;

  // Passes a message for the leader, whose encoding is `fields`, to its handler. Returns false if it is
  // malformed.
  template <typename Message>
  bool route_message(const Message& message, std::string_view fields) {
    if constexpr (std::is_same_v<Message, Submit>) return origin_.handle_submit(message, fields);
    if constexpr (std::is_same_v<Message, PrepareRequest>)
      return participant_.handle_prepare_request(message, fields);
    if constexpr (std::is_same_v<Message, DecideRequest>)
      return decider_.handle_decide_request(message, fields);
    if constexpr (std::is_same_v<Message, PrepareReply>) decider_.handle_prepare_reply(message);
    if constexpr (std::is_same_v<Message, DecisionQuery>) decider_.handle_query(message);
    if constexpr (std::is_same_v<Message, Decision>) participant_.handle_decision(message);
    if constexpr (std::is_same_v<Message, Acknowledgement>) retained_commits_.handle_acknowledgement(message);
    if constexpr (std::is_same_v<Message, MoveRequest>) handle_move_request(message);
    if constexpr (std::is_same_v<Message, DigestRequest>) builder_.append_record(DigestRecord());
    if constexpr (std::is_same_v<Message, RetentionUpdate>) retention_.handle_update(message);
    if constexpr (std::is_same_v<Message, ClockDemand>) handle_clock_demand();
    if constexpr (std::is_same_v<Message, HandoverAcknowledgement>) handover_.handle_acknowledgement(message);
    return true;
  }
  void handle_follower_status(NodeId sender, const FollowerStatus& status);
  void handle_bound_reply(NodeId sender, const BoundReply& reply) {
    quorum_.handle_bound_reply(sender, reply);
  }
  void on_log_read(const LogRead& read);
  void on_read_completed(ReadCompleted& read) { executor_.finish_read(read); }
  void on_new_term(ShardId shard, Term term) {
    participant_.on_new_term(shard, term);
    decider_.on_new_term();
  }
  // Messages to or from `node` may have been lost.
  void on_route_change(NodeId node) {
    participant_.on_route_change(node);
    decider_.on_route_change(node);
  }

  // Returns what the shard lacks for a new transaction, or reserves its memory and returns Cause::kNone.
  Cause admit_transaction(size_t byte_count) { return admission_.admit_transaction(byte_count); }
  // Aborts the waiting pieces whose send `is_cancelled`.
  void cancel_pieces(absl::FunctionRef<bool(const SendAddress&)> is_cancelled);
  // True if every attempt of this leader that names `decider` has been sent.
  bool has_sent_attempts(ShardId decider) const { return !participant_.is_withholding_messages_for(decider); }
  // Answers a ClockRequest.
  LeaderClock take_clock();

  void run_timers();
  void run_pieces() {
    participant_.apply_decisions();
    origin_.start_retries();
    executor_.run_pieces();
  }
  bool has_work() const {
    return executor_.has_work() || open_attempts_.has_retries() || participant_.has_decisions();
  }
  bool needs_epoch() const { return builder_.is_needed(); }
  // Seals the open epoch if it is due, and sends epochs. The replica may step down.
  void replicate_epochs();
  // Returns an impairment that only a leader can measure.
  Impairment find_impairment() const;
  void on_heartbeat();
  // Passes the work that has not begun to the next leader, after the replica has stepped down.
  void forward_pieces();

  // False if no follower would take over, as when the whole cluster stops.
  bool has_successor() const { return std::ranges::any_of(links_, &FollowerLink::accepts_leadership); }
  Term get_term() const { return builder_.get_term(); }
  // Returns the index up to which all connected followers but the learner have the log.
  EpochIndex get_replicated_index() const;
  void describe_state(ReplicaStatus& status) const;
  const RetentionKeeper& get_retention() const { return retention_; }

 private:
  void visit_record(RecordId id, const PrepareRecord& record) override {
    participant_.restore_record(id, record);
  }
  void visit_record(RecordId id, const WritesRecord& record) override {
    executor_.restore_record(id, record);
  }
  void visit_record(RecordId id, const CommitRecord& record) override {
    retained_commits_.restore_commit(id, record);
  }

  FollowerLink* find_link(NodeId node);
  // Creates and destroys links to match the latest membership.
  void synchronize_links();
  void plan_move();
  void update_catch_up_index();
  EpochIndex get_watermark() const { return quorum_.get_watermark(); }
  void handle_clock_demand() { idle_schedule_.record_demand(context_.clock.now); }
  void handle_move_request(const MoveRequest& request);
  // Advances the clock to the time of day, and to the clocks of the other leaders.
  void advance_clock();
  void seal_epoch();
  void broadcast_status();
  // True if heartbeats reach the followers, but epochs have long failed to, and the followers could do
  // without this replica.
  bool is_cut_off() const;
  bool reaches_both_followers() const;
  void check_quorum();
  void continue_handover();

  ReplicaState& replica_;
  const ReplicationContext& context_;
  LeaderRouter& router_;
  const TermId term_id_;
  EpochBuilder builder_;
  LeaderQuorum quorum_;
  LagMonitor lag_monitor_;
  Executor executor_;
  Admission admission_;
  OpenAttempts open_attempts_;
  RetainedCommits retained_commits_;
  Participant participant_;
  Decider decider_;
  Origin origin_;
  std::list<FollowerLink> links_;
  Handover handover_;
  IdleSchedule idle_schedule_;
  RetentionKeeper retention_;
  SplitKeeper splits_;
  Time next_seal_;
  // The last heartbeat without a link to another copy.
  Time last_isolation_time_ = Time::min();
  // LeaderStatus::catch_up_index of the previous leader, which stands for the copies that have not answered.
  const EpochIndex inherited_catch_up_index_ =
      context_.cluster_view.get_leader(replica_.shard).status.catch_up_index;
  EpochIndex catch_up_index_ = inherited_catch_up_index_;
  // Since the last heartbeat.
  uint64_t sealed_bytes_ = 0;
  // A moving average over about eight heartbeats.
  double epoch_bytes_per_second_ = 0;
};

}  // namespace tideline
