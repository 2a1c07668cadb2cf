// Passes the last epochs of a replica that has lost its store to a candidate that lacks them.
//
// That replica elects no shorter log than the one that it had, and cannot lead itself. If the third copy is
// being rebuilt, the shard has no leader until the intact copy has those epochs.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/messages/replication.h"
#include "protocol/replication/follower.h"

namespace tideline {

class TailTransfer {
 public:
  TailTransfer(ReplicaState& replica, Follower& follower)
      : replica_(replica), context_(replica.context), follower_(follower) {}

  // The candidate's side.
  void on_heartbeat();
  void handle_reply(NodeId sender, const TailReply& reply);
  // Returns false if the epochs do not continue the log, or would not give it a greater end.
  bool append_epochs(const TailReply& reply);

  // The side of the replica that has lost its store or older epochs.
  void handle_request(NodeId sender, const TailRequest& request);
  void on_log_read(const LogRead& read);

 private:
  // The progress of a search in one peer's log, whose replies have a limited size.
  struct Fetch {
    EpochIndex get_next_index() const { return first_index + divergent_epochs.size(); }

    EpochIndex first_index = 0;
    // The terms and payloads from first_index on, which differ from this log, but do not yet pass its end.
    // They were unconfirmed when this log's last term began, so their leaders' limits bound their size.
    std::vector<std::pair<Term, std::string>> divergent_epochs;
  };
  struct Comparison {
    // The last epoch that both logs have.
    EpochIndex common_index = 0;
    // The last epoch of the reply that is valid and continues this log.
    LogEnd end;
  };

  Comparison compare_epochs(const TailReply& reply) const;
  bool is_candidate() const { return replica_.election.is_pre_voting() && follower_.can_campaign(); }
  void send_request(NodeId peer);

  ReplicaState& replica_;
  const ReplicationContext& context_;
  Follower& follower_;

  Time next_request_time_ = Time::min();
  std::map<NodeId, Fetch> fetches_;
  // The candidate for which a read of the log is in progress.
  NodeId requester_ = kNoNode;
};

}  // namespace tideline
