// Passes the last epochs of a replica that has lost its store to a candidate that lacks them.
//
// That replica elects no shorter log than the one that it had, and cannot lead itself. If the third copy is
// being rebuilt, the shard has no leader until the intact copy has those epochs.
#pragma once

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
  bool is_candidate() const { return replica_.election.is_pre_voting() && follower_.can_campaign(); }
  void send_request(NodeId peer);

  ReplicaState& replica_;
  const ReplicationContext& context_;
  Follower& follower_;

  Time next_request_time_ = Time::min();
  // The log may end in epochs that the peer's has replaced, so the next request starts at the durable ones.
  bool has_mismatch_ = false;
  // The candidate for which a read of the log is in progress.
  NodeId requester_ = kNoNode;
};

}  // namespace tideline
