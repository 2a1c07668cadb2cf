#pragma once

#include <absl/container/inlined_vector.h>

#include <compare>
#include <utility>

#include "base/codec.h"
#include "model/ids.h"

namespace tideline {

using ShardList = absl::InlinedVector<ShardId, 4>;

// Identifies one send at its gateway.
struct SendAddress {
  NodeId node = 0;
  uint16_t worker = 0;
  uint64_t id = 0;

  TIDELINE_FIELDS(node, worker, id)
};

struct AttemptId {
  ShardId origin = 0;
  Term origin_term = 0;
  uint64_t sequence = 0;

  auto operator<=>(const AttemptId&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, const AttemptId& id) {  // NOLINT(readability-identifier-naming)
    return State::combine(std::move(state), id.origin, id.origin_term, id.sequence);
  }
  TIDELINE_FIELDS(origin, origin_term, sequence)
};

// One execution of a cross-shard transaction. Each of its pieces and votes is delivered at most once.
struct Attempt {
  AttemptId id;
  // The attempt is decided by this shard, in this term and up to this epoch index, or never.
  ShardId decider = 0;
  Term decider_term = 0;
  EpochIndex expiry_index = 0;
  // The number of shards other than the decider.
  uint16_t vote_count = 0;
  bool is_read_only = false;
  // Priority::start_timestamp.
  uint64_t start_timestamp = 0;
  SendAddress send;

  TIDELINE_FIELDS(id, decider, decider_term, expiry_index, vote_count, is_read_only, start_timestamp, send)
};

}  // namespace tideline
