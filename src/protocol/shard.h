// One replica of one shard. It routes messages and disk events to the replica's current role.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "protocol/leader.h"
#include "protocol/replication/follower.h"

namespace tideline {

class Shard {
 public:
  Shard(Context& context, ReplicaDisk disk) : replica_(context, std::move(disk)), follower_(replica_) {}

  // Handles a message to this replica. `fields` is its encoding. Returns false if it is malformed.
  template <typename Message>
  bool receive_message(NodeId sender, const Message& message, std::string_view fields) {
    constexpr uint8_t kType = get_message_type<Message>();
    if constexpr (!is_for_leader(kType)) {
      const bool is_cut_request = std::is_same_v<Message, CutRequest>;
      if (!is_cut_request && replica_.context.topology.find_replica_index(replica_.shard, sender) < 0)
        return false;
      handle_input(sender, message);
      synchronize_role();
    } else if (leader_ == nullptr) {
      replica_.context.router.forward_message({kType, replica_.shard}, fields);
    } else if constexpr (requires { leader_->handle_input(message, fields); }) {
      return leader_->handle_input(message, fields);
    } else {
      leader_->handle_input(message);
    }
    return true;
  }

  void on_log_synced(LogSequence sequence) { replica_.log.on_log_synced(sequence); }
  void on_heartbeat();
  // Returns true if the store had events.
  bool poll_store();
  // Runs elections, applies epochs, and seals and sends new ones.
  void advance_replica();
  // Returns the position to publish, if it is new or `repeats`.
  std::optional<Position> take_publication(bool repeats);

  // True while a planned stop of this replica would lose work: it can hand over, or others may still address
  // it as the leader, and it must forward their messages.
  bool is_needed() const {
    return leader_ != nullptr ? leader_->has_successor() : replica_.context.now < forwarding_deadline_;
  }
  EpochLog& get_log() { return replica_.log; }
  // Returns null unless this replica leads.
  Leader* get_leader() const { return leader_.get(); }
  ReplicaStatus get_status() const;

 private:
  void handle_input(NodeId sender, const LeaderStatus& status);
  void handle_input(NodeId sender, const VoteRequest& request) {
    replica_.election.handle_input(sender, request);
  }
  void handle_input(NodeId sender, const VoteReply& reply) { replica_.election.handle_input(sender, reply); }
  void handle_input(NodeId sender, const FollowerStatus& status);
  void handle_input(NodeId sender, const TakeOver& take_over);
  void handle_input(NodeId sender, const SnapshotRequest& request);
  void handle_input(NodeId sender, const SnapshotChunk& chunk);
  void handle_input(NodeId sender, const CutRequest& request);
  // Append, RecoveryPoint and SnapshotOffer.
  void handle_input(NodeId sender, const auto& message) {
    if (follow_leader(sender, message.term)) follower_.handle_input(message);
  }
  // Returns false if `term` is over.
  bool follow_leader(NodeId sender, Term term);
  // Creates or destroys leader_ to match the election's role.
  void synchronize_role();
  void evict_epochs();

  Replica replica_;
  Follower follower_;
  std::unique_ptr<Leader> leader_;
  // The term that an operator's handover gave to this replica.
  Term pinned_term_ = 0;
  Time forwarding_deadline_ = Time::min();
  Position publication_;
  DigestComputed digest_;
  std::vector<StoreEvent> store_events_;
};

}  // namespace tideline
