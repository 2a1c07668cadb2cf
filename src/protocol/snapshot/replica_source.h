// What snapshot reads use of one replica, whatever its role.
#pragma once

#include "ports/versioned_reader.h"
#include "protocol/snapshot/resolved_clock.h"

namespace tideline {

struct ReplicaSource {
  // `state` is that of the epochs whose rows `reader` has.
  ReplicaSource(ShardId shard, const LogState& state, VersionedReader& reader)
      : shard(shard), state(state), resolved_clock(state), reader(reader) {}

  const ShardId shard;
  const LogState& state;
  ResolvedClock resolved_clock;
  VersionedReader& reader;
};

}  // namespace tideline
