#include "protocol/records/membership.h"

#include "protocol/planted_bug.h"

namespace tideline {

Membership Membership::make_initial(const std::array<NodeId, kVoterCount>& nodes) {
  const VoterList voters{{{nodes[0]}, {nodes[1]}, {nodes[2]}}};
  return {.copies = {nodes.begin(), nodes.end()}, .voters = voters, .old_voters = voters};
}

bool Membership::has_displaced_voter() const {
  return std::ranges::mismatch(voters, copies, {}, &Voter::node).in1 != voters.end();
}

bool Membership::has_only_nodes_below(size_t node_count) const {
  const auto is_known = [&](NodeId node) { return node < node_count; };
  return std::ranges::all_of(copies, is_known) && std::ranges::all_of(voters, is_known, &Voter::node);
}

std::vector<NodeId> Membership::list_voter_nodes() const {
  std::vector<NodeId> nodes;
  for (const VoterList* list : {&voters, &old_voters}) {
    for (const Voter& voter : *list) {
      if (std::ranges::count(nodes, voter.node) == 0) nodes.push_back(voter.node);
    }
  }
  return nodes;
}

std::vector<NodeId> Membership::list_arbiters() const {
  std::vector<NodeId> arbiters = list_voter_nodes();
  std::erase_if(arbiters, [&](NodeId node) { return has_copy(node); });
  return arbiters;
}

std::optional<VoterSlot> Membership::find_stable_slot(const Voter& voter) const {
  for (VoterSlot slot = 0; slot < kVoterCount; ++slot) {
    if (voters[slot] == voter && (old_voters[slot] == voter || is_planted(PlantedBug::publish_from_new_list)))
      return slot;
  }
  return std::nullopt;
}

std::optional<VoterSlot> Membership::find_publishing_slot(const Voter& voter) const {
  if (!find_stable_slot(leader) && !is_planted(PlantedBug::publish_under_any_leader)) return std::nullopt;
  return find_stable_slot(voter);
}

std::optional<Membership> Membership::plan_change(const VoterList& desired_voters) const {
  if (!is_joint() && voters == desired_voters) return std::nullopt;
  Membership next = *this;
  if (!is_joint()) next.voters = desired_voters;
  for (VoterSlot slot = 0; slot < kVoterCount; ++slot) {
    if (voters[slot].node == copies[slot] && next.voters[slot].node != copies[slot])
      next.displaced_voter = voters[slot];
  }
  if (!next.has_displaced_voter()) next.displaced_voter = {};
  if (is_joint() || is_planted(PlantedBug::skip_joint_membership)) next.old_voters = next.voters;
  return next;
}

}  // namespace tideline
