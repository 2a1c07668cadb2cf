#include "protocol/records/membership.h"

#include "protocol/planted_bug.h"

namespace tideline {

Membership Membership::make_initial(const std::array<NodeId, kVoterCount>& nodes) {
  const VoterList voters{{{nodes[0]}, {nodes[1]}, {nodes[2]}}};
  return {.copies = {nodes.begin(), nodes.end()}, .voters = voters, .old_voters = voters};
}

std::vector<NodeId> Membership::list_arbiters() const {
  std::vector<NodeId> arbiters;
  for (const VoterList* list : {&voters, &old_voters}) {
    for (const Voter& voter : *list) {
      if (!has_copy(voter.node) && std::ranges::count(arbiters, voter.node) == 0)
        arbiters.push_back(voter.node);
    }
  }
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
    if (has_copy(voters[slot].node) && !has_copy(next.voters[slot].node)) next.displaced_voter = voters[slot];
  }
  if (next.list_arbiters().empty()) next.displaced_voter = {};
  if (is_joint() || is_planted(PlantedBug::skip_joint_membership)) next.old_voters = next.voters;
  return next;
}

}  // namespace tideline
