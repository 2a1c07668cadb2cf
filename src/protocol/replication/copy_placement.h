// Chooses a leader's next step towards the desired copies of its shard. One copy moves at a time: the
// incoming node becomes the learner, catches up, and exchanges its role with the outgoing one, which is then
// removed. No step is stored, so any later leader continues a move, or undoes one that the topology has
// cancelled.
#pragma once

#include <optional>
#include <vector>

#include "protocol/records/membership.h"
#include "protocol/replication/context.h"

namespace tideline {

struct CopyChange {
  // Replaces Membership::copies.
  std::vector<NodeId> copies;
  // The slot that the learner takes. Without one, only the learner changes.
  std::optional<VoterSlot> slot;
};

// What the leader knows about the learner and its log.
struct MoveProgress {
  // The membership is durable and not joint, and no split is pending.
  bool is_membership_stable = false;
  // It receives the epochs as they are sealed.
  bool has_learner_caught_up = false;
  // It has had no impairment for a while.
  bool is_learner_healthy = false;
};

// True if one of `nodes` can be the second site of an epoch, which needs a direct link.
bool has_link_to_other_site(const ReplicationContext& context, std::span<const NodeId> nodes);

std::optional<CopyChange> plan_copy_change(const ReplicationContext& context, ShardId shard,
                                           const Membership& membership, const MoveProgress& progress);

}  // namespace tideline
