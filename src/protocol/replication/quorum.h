// The quorum arithmetic of elections and of durability, as pure functions.
//
// A quorum of a list of voters is two replies of the listed incarnations, or *unanimity*: a reply of each
// listed node in any incarnation. Unanimity is safe because two sites have acknowledged each durable epoch,
// and only one site has faulty disks.
#pragma once

#include <span>

#include "ports/log.h"
#include "protocol/records/membership.h"
#include "protocol/replication/replica_identity.h"

namespace tideline {

// A vote or an acknowledgement. The functions below take at most one for each node.
struct QuorumReply {
  NodeId node = kNoNode;
  ReplicaIdentity identity;
  // The voter has lost epochs that it may have acknowledged, and the candidate lacks them too. Such a vote
  // counts only for unanimity, as that of the faulty site.
  bool ignores_bound = false;
  // The sender's log and bound end before the common end, so it has lost data.
  bool is_before_common_end = false;
  // That of a vote. It has no part in a quorum.
  LogEnd acknowledged_end;
};

// Ordered by strength.
enum class Quorum : uint8_t {
  kNone,
  // It relies on unanimity or on a waiver.
  kUnlisted,
  // It consists of listed incarnations, which have forgotten nothing.
  kListed,
};

Quorum find_quorum(const Membership& membership, std::span<const QuorumReply> replies);

// What one process has acknowledged to a leader in its term.
struct VoterProgress {
  EpochIndex get_acknowledged_index() const { return std::max(stored_index, bound_index); }

  QuorumReply reply;
  SiteId site = 0;
  // The first epoch that the leader sealed after it had heard from the process, which counts for no earlier
  // one. Otherwise a deposed leader could collect a quorum across two successive disk faults.
  EpochIndex first_index = 0;
  // The process has synced the leader's log up to here.
  EpochIndex stored_index = 0;
  // The process has synced this position as its bound.
  EpochIndex bound_index = 0;
};

// Returns the highest index that two sites store, or 0.
EpochIndex find_replicated_index(std::span<const VoterProgress> progress);
// Returns the highest index that two sites store and that a quorum has acknowledged, or 0.
EpochIndex find_durable_index(const Membership& membership, std::span<const VoterProgress> progress);
// Returns the highest index that the nodes of all voters have acknowledged, or 0.
EpochIndex find_common_index(const Membership& membership, std::span<const VoterProgress> progress);

}  // namespace tideline
