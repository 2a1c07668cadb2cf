#include "protocol/replication/copy_placement.h"

#include <algorithm>

namespace tideline {
namespace {

bool is_connected(const ReplicationContext& context, NodeId node) {
  return node == context.node || (context.topology.has_node(node) && context.cluster_view.is_connected(node));
}

// Returns a desired node that could become the learner now, or kNoNode.
NodeId find_incoming_node(const ReplicationContext& context, ShardId shard, const Membership& membership) {
  for (const NodeId node : context.topology.shards[shard].replicas) {
    if (!membership.has_copy(node) && is_connected(context, node)) return node;
  }
  return kNoNode;
}

// Returns a slot of an outgoing copy that leaves the voters and the copies at three sites once the learner
// has it. An absent copy is replaced first.
std::optional<VoterSlot> find_slot(const ReplicationContext& context, ShardId shard,
                                   const Membership& membership) {
  const Topology& topology = context.topology;
  const SiteId site = topology.nodes[membership.get_learner()].site;
  std::optional<VoterSlot> chosen_slot;
  for (VoterSlot slot = 0; slot < kVoterCount; ++slot) {
    bool is_possible = topology.find_replica_index(shard, membership.copies[slot]) < 0;
    for (VoterSlot other = 0; other < kVoterCount; ++other) {
      is_possible &= other == slot || (topology.nodes[membership.copies[other]].site != site &&
                                       topology.nodes[membership.voters[other].node].site != site);
    }
    if (is_possible && (!chosen_slot || !is_connected(context, membership.copies[slot]))) chosen_slot = slot;
  }
  return chosen_slot;
}

CopyChange replace_learner(const Membership& membership, NodeId learner) {
  CopyChange change{membership.copies};
  change.copies.resize(kVoterCount);
  if (learner != kNoNode) change.copies.push_back(learner);
  return change;
}

}  // namespace

bool has_link_to_other_site(const ReplicationContext& context, std::span<const NodeId> nodes) {
  const auto& entries = context.topology.nodes;
  return std::ranges::any_of(nodes, [&](NodeId node) {
    return is_connected(context, node) && entries[node].site != entries[context.node].site;
  });
}

std::optional<CopyChange> plan_copy_change(const ReplicationContext& context, ShardId shard,
                                           const Membership& membership, const MoveProgress& progress) {
  const Topology& topology = context.topology;
  if (topology.shards[shard].placement_version < membership.placement_version ||
      !membership.has_only_nodes_below(topology.nodes.size()))
    return std::nullopt;
  const NodeId learner = membership.get_learner();
  const NodeId incoming_node = find_incoming_node(context, shard, membership);
  // This step changes no quorum, and cannot wait: the next epoch may need the new copy as its second site.
  if (incoming_node != kNoNode && (learner == kNoNode || !is_connected(context, learner)))
    return replace_learner(membership, incoming_node);
  if (!progress.is_membership_stable) return std::nullopt;
  if (learner == kNoNode) {
    // No later leader may then act on an earlier version, such as that of a cancelled move.
    if (topology.shards[shard].placement_version == membership.placement_version) return std::nullopt;
    return CopyChange{membership.copies};
  }
  if (topology.find_replica_index(shard, learner) < 0) {
    // A leader hands over first, and keeps a learner that is its only second site.
    if (learner == context.node ||
        !has_link_to_other_site(context, std::span(membership.copies).first(kVoterCount)))
      return std::nullopt;
    return replace_learner(membership, incoming_node);
  }
  const std::optional<VoterSlot> slot = find_slot(context, shard, membership);
  if (!slot) return std::nullopt;
  const bool is_learner_ready =
      progress.has_learner_caught_up &&
      (progress.is_learner_healthy || !is_connected(context, membership.copies[*slot]));
  if (learner != context.node && !is_learner_ready) return std::nullopt;
  CopyChange change{membership.copies, slot};
  std::swap(change.copies[*slot], change.copies.back());
  return change;
}

}  // namespace tideline
