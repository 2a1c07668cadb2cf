// A leader's side of the membership. It moves copies, admits new incarnations and arbiters, and counts the
// quorums that publications cannot show: those of unanimity, waivers, bounds and joint memberships.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/records/epoch_builder.h"
#include "protocol/replication/copy_placement.h"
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
  // Plans the next step of a move, which the next epoch logs. It ignores progress.is_membership_stable.
  void plan_move(MoveProgress progress);

  // Returns the highest durable index of the leader's term, or 0.
  EpochIndex get_watermark() const;
  // True if the nodes that have answered within `timeout`, besides their round trips, are a quorum.
  bool has_contact(Duration timeout) const { return has_contact(get_membership(), timeout); }
  // True if the membership is durable, and the leader knows of no voter that it has yet to admit.
  bool is_membership_current() const { return is_membership_durable() && !plan_change(); }
  // See LeaderStatus::release_index.
  EpochIndex get_release_index() const;
  PlacementStatus describe_placement() const;

 private:
  // Returns the progress of `node`, which starts again for a new process.
  VoterProgress& record_contact(NodeId node, const ReplicaIdentity& identity);
  bool has_contact(const Membership& membership, Duration timeout) const;
  bool is_membership_durable() const { return get_watermark() >= get_last_change_index(); }
  // Returns the incarnation of `node` that was heard last.
  std::optional<Voter> find_voter(NodeId node) const;
  void report_changed_learner(const Membership& next) const;
  std::string get_node_name(NodeId node) const;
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
  VoterPlacement placement_{context_, replica_.shard, contact_times_};
  // The result of plan_move, until an epoch logs it.
  std::optional<Membership> planned_move_;
  EpochIndex counted_watermark_ = 0;
  // find_replicated_index at the last heartbeat.
  EpochIndex heartbeat_replicated_index_ = 0;
};

}  // namespace tideline
