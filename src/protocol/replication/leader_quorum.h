// A leader's side of the membership. It admits new incarnations and arbiters, and counts the quorums that
// publications cannot show: those of unanimity, waivers, bounds and joint memberships.
#pragma once

#include <map>
#include <vector>

#include "protocol/records/epoch_builder.h"
#include "protocol/replication/replica_state.h"
#include "protocol/replication/voter_placement.h"

namespace tideline {

class LeaderQuorum {
 public:
  LeaderQuorum(ReplicaState& replica, EpochBuilder& builder);

  // The messages are of the leader's term.
  void handle_follower_status(NodeId sender, const FollowerStatus& status);
  void handle_bound_reply(NodeId sender, const BoundReply& reply);

  // Counts the acknowledgements, and requests an epoch if the membership can change. Returns true if the
  // watermark has advanced, which the leader must then announce.
  bool advance_quorum();
  // Puts the membership and the common end into the open epoch, which is about to be sealed.
  void complete_header();
  void on_heartbeat();

  // Returns the highest durable index of the leader's term, or 0.
  EpochIndex get_watermark() const;
  // True if the nodes that have answered within `timeout`, besides their round trips, are a quorum.
  bool has_contact(Duration timeout) const;

 private:
  // Returns the progress of `node`, which starts again for a new process.
  VoterProgress& record_contact(NodeId node, const ReplicaIdentity& identity);
  // Returns the membership that the next epoch should log.
  std::optional<Membership> plan_change() const;
  // Reports the change of a slot's node. Returns true if `next` has one.
  bool report_moved_slot(const Membership& next) const;
  // Each term begins by logging its membership.
  EpochIndex get_last_change_index() const {
    return std::max(first_index_, replica_.log.get_memberships().get_latest_index());
  }
  const Membership& get_membership() const { return replica_.log.get_memberships().get_latest(); }

  ReplicaState& replica_;
  const ReplicationContext& context_;
  EpochBuilder& builder_;
  const EpochIndex first_index_;
  // The first entry is the leader's own.
  std::vector<VoterProgress> progress_;
  std::map<NodeId, Time> contact_times_;
  VoterPlacement placement_{context_, contact_times_};
  EpochIndex counted_watermark_ = 0;
  // find_replicated_index at the last heartbeat.
  EpochIndex heartbeat_replicated_index_ = 0;
};

}  // namespace tideline
