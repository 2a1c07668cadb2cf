// One replica of one shard. It routes messages and disk events to the replica's current role.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "protocol/leader.h"
#include "protocol/messages/durability.h"
#include "protocol/messages/replication.h"
#include "protocol/messages/snapshot_read.h"
#include "protocol/messages/status.h"
#include "protocol/replication/snapshot_server.h"
#include "protocol/replication/successor_election.h"
#include "protocol/replication/tail_transfer.h"
#include "protocol/snapshot/staleness_prober.h"

namespace tideline {

class Replica {
 public:
  // `start` is that of the process, unless the replica replaces another one of the same process.
  Replica(WorkerServices& services, const NodeStart& start, ReplicaDisk disk)
      : services_(services),
        context_(services.replication.copy_with_start(start)),
        state_(context_, std::move(disk)),
        follower_(state_),
        tail_transfer_(state_, follower_),
        successor_election_(state_, follower_),
        staleness_prober_(services.commit, state_, services.random()) {}

  // Handles a message to this replica. `fields` is its encoding. Returns false if it is malformed.
  template <typename Message>
  bool receive_message(NodeId sender, const Message& message, std::string_view fields) {
    if constexpr (Message::kSchema.route != Route::kLeader) {
      route_message(sender, message);
      synchronize_role();
    } else if (leader_ == nullptr) {
      services_.router.forward_message({get_message_type<Message>(), state_.shard}, fields);
    } else {
      return leader_->route_message(message, fields);
    }
    return true;
  }

  // True if the durable position `release` of the leader `sender` lets this replica delete its data.
  bool accepts_release(NodeId sender, const LogEnd& release);
  void on_log_synced(LogSequence sequence) { state_.log.on_log_synced(sequence); }
  void on_log_read(const LogRead& read);
  void on_heartbeat();
  // Ends the replica's term as the leader, if it has one, and passes on the work that waits for it.
  void stop_leading() {
    state_.election.step_down();
    synchronize_role();
  }
  // Returns true if the store had events. Adds the size of the completed reads to `read_byte_count`.
  bool poll_store(size_t& read_byte_count);
  // Runs elections, applies epochs, and seals and sends new ones.
  void advance_replica();
  // Returns the position to publish, if it is new or `repeats`.
  std::optional<Publication> take_publication(bool repeats);

  // True while a planned stop of this replica would lose work: it can hand over, others may still address
  // it as the leader and it must forward their messages, or the leader may need it to admit the voters.
  bool is_needed() const;
  ShardId get_shard() const { return state_.shard; }
  ReplicaState& get_state() { return state_; }
  const LogState& get_applied_state() const { return state_.applier.get_state(); }
  const AgeTracker& get_age_tracker() const { return staleness_prober_.get_tracker(); }
  const bool& is_history_known() const { return is_history_known_; }
  EpochLog& get_log() { return state_.log; }
  // Returns null unless this replica leads.
  Leader* get_leader() const { return leader_.get(); }
  ReplicaStatus get_status() const;

 private:
  void route_message(NodeId sender, const LeaderStatus& status);
  void route_message(NodeId sender, const VoteRequest& request) {
    if (!check_directory(sender, request.membership)) return;
    state_.incarnation.record_candidate(request);
    state_.election.handle_vote_request(sender, request);
  }
  void route_message(NodeId sender, const VoteReply& reply) {
    state_.election.handle_vote_reply(sender, reply);
  }
  void route_message(NodeId sender, const SilenceReport& report) {
    successor_election_.handle_report(sender, report);
  }
  void route_message(NodeId sender, const SuccessorVote& message);
  void route_message(NodeId sender, const WatermarkReply& reply) {
    state_.election.handle_watermark_reply(sender, reply);
  }
  void route_message(NodeId sender, const HistoryQuery& query);
  void route_message(NodeId sender, const HistoryReply& reply);
  void route_message(NodeId sender, const BoundRequest& request);
  void route_message(NodeId sender, const BoundReply& reply);
  void route_message(NodeId sender, const TailRequest& request) {
    tail_transfer_.handle_request(sender, request);
  }
  void route_message(NodeId sender, const TailReply& reply) { tail_transfer_.handle_reply(sender, reply); }
  void route_message(NodeId sender, const FollowerStatus& status);
  void route_message(NodeId sender, const TakeOver& take_over);
  void route_message(NodeId sender, const SnapshotRequest& request);
  void route_message(NodeId sender, const SnapshotChunk& chunk);
  void route_message(NodeId sender, const CutRequest& request);
  void route_message(NodeId sender, const Append& append) {
    if (follow_leader(sender, append.term)) follower_.handle_append(append);
  }
  void route_message(NodeId sender, const SnapshotOffer& offer) {
    if (follow_leader(sender, offer.term)) follower_.handle_snapshot_offer(offer);
  }
  void route_message(NodeId sender, const AgeProbe& probe) { staleness_prober_.handle_probe(sender, probe); }
  void route_message(NodeId sender, const AgeReply& reply) { staleness_prober_.handle_reply(sender, reply); }
  void route_event(ReadCompleted& read);
  void route_event(const SnapshotChunkRead& event) { snapshot_server_.on_chunk_read(event); }
  void route_event(const SnapshotChunkStored& event) { follower_.on_snapshot_chunk_stored(event); }
  void route_event(const SnapshotInstalled& event) { follower_.on_snapshot_installed(event); }
  void route_event(const DigestComputed& event) {
    if (event.index > digest_.index) digest_ = event;
  }
  void update_health();
  void send_history_queries();
  bool is_learner() const;
  bool needs_history_check() const { return !is_history_known_ || !state_.incarnation.is_admitted(); }
  // Returns true if the leader `sender` has the history of this replica.
  bool check_history(NodeId sender);
  // Stops the node, and returns false, if the `membership` of `peer` shows that its directory is superseded.
  bool check_directory(NodeId peer, const Membership& membership);
  // Returns false if `term` is over, or if the sender may have another history.
  bool follow_leader(NodeId sender, Term term);
  // Creates or destroys leader_ to match the election's role.
  void synchronize_role();
  void evict_epochs();

  WorkerServices& services_;
  const ReplicationContext context_;
  ReplicaState state_;
  Follower follower_;
  SnapshotServer snapshot_server_{state_};
  TailTransfer tail_transfer_;
  SuccessorElection successor_election_;
  StalenessProber staleness_prober_;
  MemoryCharge open_record_charge_{state_.context.memory.open_records};
  std::unique_ptr<Leader> leader_;
  // The durable epochs of this replica are known to be those of the shard. An intact disk does not show that,
  // since the others may have been restored and have continued without it.
  bool is_history_known_ = false;
  // The term that an operator's handover gave to this replica.
  Term pinned_term_ = 0;
  Time forwarding_deadline_ = Time::min();
  Position publication_;
  DigestComputed digest_;
  std::vector<StoreEvent> store_events_;
};

}  // namespace tideline
