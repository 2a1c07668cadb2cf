// Obtains the proofs of one replica's AgeTracker, by a round trip between the leader and a follower.
//
// The leader checks that the two are a quorum. If neither had left its term when the probe was sent, no later
// term had a leader then, so every transaction that was confirmed by then has a record in the leader's log.
#pragma once

#include "protocol/commit/context.h"
#include "protocol/messages/snapshot_read.h"
#include "protocol/replication/replica_state.h"
#include "protocol/snapshot/age_tracker.h"

namespace tideline {

class StalenessProber {
 public:
  // `nonce` is random, so that a reply to an earlier start of this node matches no probe.
  StalenessProber(const CommitContext& context, ReplicaState& replica, uint64_t nonce)
      : context_(context), replica_(replica), nonce_(nonce) {}

  // The replica calls this at every heartbeat.
  void send_probes();
  void handle_probe(NodeId sender, AgeProbe probe);
  void handle_reply(NodeId sender, const AgeReply& reply);
  // The replica calls this after it may have applied epochs.
  void advance_bounds();

  const AgeTracker& get_tracker() const { return tracker_; }

 private:
  bool is_leader() const { return replica_.election.get_role() == Role::kLeader; }
  // True if this replica leads in the term of `probe`, and is a quorum together with `follower`.
  bool leads_quorum(NodeId follower, const AgeProbe& probe) const;

  const CommitContext& context_;
  ReplicaState& replica_;
  const uint64_t nonce_;
  AgeTracker tracker_;
};

}  // namespace tideline
