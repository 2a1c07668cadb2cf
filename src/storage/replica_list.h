// The shards of which a data directory has a replica. The topology cannot tell, because it names only the
// desired copies.
#pragma once

#include <algorithm>
#include <vector>

#include "base/codec.h"
#include "model/ids.h"

namespace tideline {

struct ReplicaList {
  // Both are in ascending order, and they are disjoint.
  std::vector<ShardId> shards;
  // Their directories are left over from a deletion, or from a creation that has not finished.
  std::vector<ShardId> obsolete_shards;

  enum class State : uint8_t { kAbsent, kObsolete, kPresent };
  void set_state(ShardId shard, State state) {
    std::erase(shards, shard);
    std::erase(obsolete_shards, shard);
    if (state == State::kAbsent) return;
    std::vector<ShardId>& list = state == State::kPresent ? shards : obsolete_shards;
    list.insert(std::ranges::lower_bound(list, shard), shard);
  }

  TIDELINE_FIELDS(shards, obsolete_shards)
};

}  // namespace tideline
