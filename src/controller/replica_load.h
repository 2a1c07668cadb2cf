// Converts a worker's status of a replica into the controller's input.
#pragma once

#include "controller/load_report.h"
#include "protocol/status.h"

namespace tideline {

// The caller adds the rate and the stored bytes.
inline ReplicaLoad describe_replica(const ReplicaStatus& status) {
  const PlacementStatus& placement = status.placement;
  const bool is_catching_up = status.is_recovering || status.is_unverified || status.is_receiving_snapshot;
  return {.shard = status.shard,
          .term = status.term,
          .is_leader = status.role == Role::kLeader,
          .is_complete = !status.is_learner && !is_catching_up,
          .applied_index = status.applied_index,
          .is_membership_durable = placement.is_durable,
          .placement_version = placement.version,
          .copies = placement.copies,
          .voters = placement.voters,
          .sent_bytes = placement.snapshot_sent_bytes};
}

}  // namespace tideline
