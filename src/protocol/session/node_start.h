#pragma once

#include <cstdint>

namespace tideline {

// The result of a node's registration with its witnesses.
struct NodeStart {
  // Greater than that of every earlier start of this node.
  uint64_t start_count = 0;
  // The last start at which the disk was empty or stale, or 0. A replica is recovering until its
  // VoteState::recovered_start reaches this.
  uint64_t recovery_start = 0;
};

}  // namespace tideline
