#pragma once

#include <cstdint>
#include <vector>

#include "model/ids.h"

namespace tideline {

// The result of a node's registration with its witnesses.
struct NodeStart {
  // Greater than that of every earlier start that the answering witnesses know.
  uint64_t start_count = 0;
  // The last start at which the disk was empty or stale, or 0. A replica is recovering until its
  // VoteState::recovered_start reaches this.
  uint64_t recovery_start = 0;
  // That of the previous start if the log provably has all of that start's syncs, and otherwise a new random
  // one. A replica is unverified until its VoteState::verified_continuity_id equals this.
  uint64_t continuity_id = 0;
  // Sites that an operator declared lost, whose answers the node does not wait for.
  std::vector<SiteId> waived_sites;
  // continuity_id was created because the log provably lacked syncs, and not merely for lack of a proof.
  bool is_log_rolled_back = false;
};

}  // namespace tideline
