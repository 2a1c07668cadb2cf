#include "protocol/replication/voter_placement.h"

#include <algorithm>
#include <span>
#include <tuple>

namespace tideline {
namespace {

// The best candidate may be reachable and still not answer, as when its disk is stalled.
constexpr size_t kMaxCandidateCount = 3;
// A busy disk stalls for seconds, so a log counts as hung only after this many arbiter delays.
constexpr int kHungLogDelayFactor = 5;

// A membership can name an arbiter that has joined in a later topology than this node has.
bool is_reachable(const ReplicationContext& context, NodeId node) {
  return context.topology.has_node(node) && context.cluster_view.is_reachable(node);
}

std::span<const NodeId> list_slot_copies(const Membership& membership) {
  return std::span(membership.copies).first(kVoterCount);
}

}  // namespace

Time VoterPlacement::get_last_contact(NodeId node) const {
  if (node == context_.node) return context_.clock.now;
  const auto entry = contact_times_.find(node);
  return entry == contact_times_.end() ? Time::min() : entry->second;
}

void VoterPlacement::record_log_state(NodeId node, bool is_stalled) {
  is_stalled ? void(stall_start_times_.try_emplace(node, context_.clock.now))
             : void(stall_start_times_.erase(node));
}

bool VoterPlacement::has_hung_log(NodeId node) const {
  const auto entry = stall_start_times_.find(node);
  return entry != stall_start_times_.end() &&
         context_.clock.now - entry->second >= kHungLogDelayFactor * context_.options.arbiter_delay;
}

bool VoterPlacement::has_recent_contact(NodeId node) const {
  return is_reachable(context_, node) && !has_hung_log(node) &&
         get_last_contact(node) > context_.clock.now - context_.options.election_timeout;
}

bool VoterPlacement::is_absent(NodeId node) const {
  if (has_hung_log(node)) return true;
  const Duration delay = context_.options.arbiter_delay;
  // An absence that began in an earlier term counts too. PeerHealth lacks the nodes of later topologies.
  return !is_reachable(context_, node) && get_last_contact(node) <= context_.clock.now - delay &&
         (term_start_ <= context_.clock.now - delay ||
          context_.peer_health.get_absence_duration(node) >= delay);
}

bool VoterPlacement::conflicts_with_learner(const Membership& membership, VoterSlot slot,
                                            NodeId arbiter) const {
  const Topology& topology = context_.topology;
  const NodeId learner = membership.get_learner();
  // The learner can take `slot` itself if the copy of that slot is outgoing.
  return arbiter < topology.nodes.size() && topology.find_replica_index(shard_, learner) >= 0 &&
         topology.find_replica_index(shard_, membership.copies[slot]) >= 0 &&
         topology.nodes[arbiter].site == topology.nodes[learner].site;
}

bool VoterPlacement::blocks_ready_learner(const Membership& membership, VoterSlot slot,
                                          NodeId arbiter) const {
  return ready_learner_ == membership.get_learner() && conflicts_with_learner(membership, slot, arbiter) &&
         has_recent_contact(ready_learner_);
}

std::vector<NodeId> VoterPlacement::list_candidates(const Membership& membership, VoterSlot slot) const {
  const Topology& topology = context_.topology;
  if (!membership.has_only_nodes_below(topology.nodes.size())) return {};
  const SiteId absent_site = topology.nodes[membership.copies[slot]].site;
  std::vector<NodeId> candidates;
  for (NodeId node = 0; node < topology.nodes.size(); ++node) {
    const SiteId site = topology.nodes[node].site;
    const auto excludes_node = [&](NodeId copy) {
      return copy == node || (topology.nodes[copy].site == site && site != absent_site);
    };
    if (topology.nodes[node].may_be_arbiter() && context_.cluster_view.is_reachable(node) &&
        !context_.peer_health.is_on_probation(node) && !blocks_ready_learner(membership, slot, node) &&
        std::ranges::none_of(list_slot_copies(membership), excludes_node))
      candidates.push_back(node);
  }
  // What has stopped the copy may stop the rest of its site too.
  std::ranges::stable_sort(candidates, {}, [&](NodeId node) {
    return std::tuple(conflicts_with_learner(membership, slot, node),
                      topology.nodes[node].site == absent_site,
                      context_.cluster_view.get_normal_round_trip(node));
  });
  candidates.resize(std::min(candidates.size(), kMaxCandidateCount));
  return candidates;
}

std::vector<NodeId> VoterPlacement::update_placement(const Membership& membership) {
  replacement_.reset();
  std::vector<NodeId> nodes = membership.list_arbiters();
  const bool has_arbiter = !nodes.empty() || membership.has_displaced_voter();
  std::erase_if(nodes, [&](NodeId node) { return !context_.topology.has_node(node); });
  // A change that the two other copies cannot complete would only add the arbiter to every quorum. They need
  // a direct link, since no relay carries epochs.
  const auto can_store_epochs = [&](NodeId copy) {
    return has_recent_contact(copy) && (copy == context_.node || context_.cluster_view.is_connected(copy));
  };
  const bool has_two_copies = std::ranges::count_if(list_slot_copies(membership), can_store_epochs) >= 2;
  std::optional<VoterSlot> vacant_slot;
  for (VoterSlot slot = 0; slot < kVoterCount; ++slot) {
    const NodeId copy = membership.copies[slot];
    const NodeId voter = membership.voters[slot].node;
    // A removed arbiter never returns, whereas the copy may. Another arbiter can follow.
    const bool is_leaving = voter < context_.topology.nodes.size() &&
                            (context_.topology.nodes[voter].membership > NodeMembership::kActive ||
                             context_.topology.nodes[voter].is_draining);
    const bool blocks_move = has_two_copies && blocks_ready_learner(membership, slot, voter);
    if (voter != copy && (has_recent_contact(copy) || is_leaving || blocks_move)) {
      replacement_ = {slot, copy};
      return nodes;
    }
    if (is_absent(voter) && (voter != copy || !has_arbiter)) vacant_slot = slot;
  }
  if (!vacant_slot || !has_two_copies) return nodes;
  for (const NodeId candidate : list_candidates(membership, *vacant_slot)) {
    nodes.push_back(candidate);
    if (!replacement_ && has_recent_contact(candidate)) replacement_ = {*vacant_slot, candidate};
  }
  return nodes;
}

}  // namespace tideline
