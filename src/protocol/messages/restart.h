// The message from which a node learns whether it may stop.
#pragma once

#include <vector>

#include "protocol/messages/schema.h"

namespace tideline {

struct ReplicaReadiness {
  ShardId shard = 0;
  // The replica has caught up, and its node is not stopping.
  bool is_ready = false;
  TIDELINE_FIELDS(shard, is_ready)
};

// With every heartbeat, from a worker to each node that shares a shard with it.
struct ReadinessReport {
  static constexpr MessageSchema kSchema{96, Route::kAllWorkers, Lane::kControl, Relay::kAllowed, kVersion5};

  std::vector<ReplicaReadiness> replicas;
  TIDELINE_FIELDS(replicas)
};

using RestartMessages = MessageList<ReadinessReport>;

}  // namespace tideline
