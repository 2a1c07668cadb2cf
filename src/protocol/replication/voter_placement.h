// Chooses the nodes that should hold a shard's slots: its copies, and an arbiter instead of one that is
// absent.
#pragma once

#include <map>
#include <vector>

#include "protocol/records/membership.h"
#include "protocol/replication/context.h"

namespace tideline {

class VoterPlacement {
 public:
  // `contact_times` has the last reply of each node in the leader's term, which begins now.
  VoterPlacement(const ReplicationContext& context, ShardId shard,
                 const std::map<NodeId, Time>& contact_times)
      : context_(context), shard_(shard), contact_times_(contact_times), term_start_(context.clock.now) {}

  // Call it at every heartbeat. Returns the nodes without a copy that the leader must ask for a reply.
  std::vector<NodeId> update_placement(const Membership& membership);
  // Call it for each status of a follower. `is_stalled` is true if it has unsynced epochs, and has synced
  // none since its last status.
  void record_log_state(NodeId node, bool is_stalled);
  // `learner` could take a slot now, unless an arbiter is at its site. That arbiter then has to give way.
  void record_ready_learner(NodeId learner) { ready_learner_ = learner; }
  // The copies have changed, so the last choice may put two voters at one site.
  void forget_replacement() {
    replacement_.reset();
    ready_learner_ = kNoNode;
  }
  // Returns the node that should hold `slot`, which has `voter` now.
  // Another node than that has replied, or is the displaced copy.
  NodeId get_desired_node(VoterSlot slot, const Voter& voter) const {
    return replacement_ && replacement_->slot == slot ? replacement_->node : voter.node;
  }

 private:
  struct Replacement {
    VoterSlot slot = 0;
    NodeId node = kNoNode;
  };

  Time get_last_contact(NodeId node) const;
  bool has_recent_contact(NodeId node) const;
  // Such a copy could not sync a vote either.
  bool has_hung_log(NodeId node) const;
  bool is_absent(NodeId node) const;
  // True if the learner can take no slot while `arbiter` holds `slot`, because voters need different sites.
  bool conflicts_with_learner(const Membership& membership, VoterSlot slot, NodeId arbiter) const;
  bool blocks_ready_learner(const Membership& membership, VoterSlot slot, NodeId arbiter) const;
  // Returns a few nodes that could take `slot`, the best first.
  std::vector<NodeId> list_candidates(const Membership& membership, VoterSlot slot) const;

  const ReplicationContext& context_;
  const ShardId shard_;
  const std::map<NodeId, Time>& contact_times_;
  const Time term_start_;
  std::map<NodeId, Time> stall_start_times_;
  std::optional<Replacement> replacement_;
  NodeId ready_learner_ = kNoNode;
};

}  // namespace tideline
