// Which nodes store a shard, and whose votes and acknowledgements count. A shard logs its membership in epoch
// headers, and it applies as soon as it is appended.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "model/ids.h"
#include "ports/incarnation.h"

namespace tideline {

constexpr size_t kVoterCount = 3;
// An index into a VoterList.
using VoterSlot = uint8_t;

struct Voter {
  NodeId node = kNoNode;
  Incarnation incarnation = kInitialIncarnation;

  bool operator==(const Voter&) const = default;
  TIDELINE_FIELDS(node, incarnation)
};

// The nodes are at different sites.
using VoterList = std::array<Voter, kVoterCount>;

struct Membership {
  // Returns the membership of a log that has none in its epochs.
  static Membership make_initial(const std::array<NodeId, kVoterCount>& nodes);

  // True in an epoch or a checkpoint that has no membership.
  bool is_absent() const { return copies.empty(); }
  // A joint membership needs a quorum of each list.
  bool is_joint() const { return old_voters != voters; }
  bool has_copy(NodeId node) const { return std::ranges::count(copies, node) > 0; }
  // Returns the copy that is incoming or outgoing, or kNoNode.
  NodeId get_learner() const { return copies.size() > kVoterCount ? copies.back() : kNoNode; }
  // True if a slot of `voters` is held by another node than its copy.
  bool has_displaced_voter() const;
  // False if it names a node that has joined after a topology with `node_count` nodes.
  bool has_only_nodes_below(size_t node_count) const;
  // Returns the nodes of both lists, each once.
  std::vector<NodeId> list_voter_nodes() const;
  // Returns those of them without a copy.
  std::vector<NodeId> list_arbiters() const;
  // Returns the slot that `voter` holds in both lists.
  std::optional<VoterSlot> find_stable_slot(const Voter& voter) const;
  // Returns the slot under which `voter` may publish. Any two publishers are a quorum, and store the epoch.
  std::optional<VoterSlot> find_publishing_slot(const Voter& voter) const;
  // Returns the next step towards `desired_voters`: a joint membership, and then the final one. The leader
  // may log it once its term's watermark has reached this membership.
  std::optional<Membership> plan_change(const VoterList& desired_voters) const;

  // The nodes that receive epochs. Each of the first three has the slot of its index, unless an arbiter holds
  // that. During a move, a fourth is the *learner*.
  std::vector<NodeId> copies;
  VoterList voters;
  VoterList old_voters;
  // The leader that has logged this membership. Each term's first epoch has one.
  Voter leader;
  // While `voters` has an arbiter: the last incarnation of the copy whose slot it holds.
  Voter displaced_voter;
  // Topology::Shard::placement_version at the last change of `copies`. A leader with an earlier one makes
  // none.
  uint64_t placement_version = 0;

  void visit_fields(auto& visit) {
    visit(copies);
    if (is_absent()) return;
    for (size_t slot = 0; slot < kVoterCount; ++slot) visit(voters[slot], old_voters[slot]);
    visit(leader, placement_version);
    if (has_displaced_voter()) visit(displaced_voter);
  }
};

}  // namespace tideline
