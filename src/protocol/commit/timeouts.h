#pragma once

#include "protocol/context.h"

namespace tideline {

// Returns when to stop waiting for a vote or a decision that involves `shard`. It is above the slowest
// replication lag that a transaction outlasts.
inline Time get_attempt_deadline(const Context& context, ShardId shard) {
  return context.now + std::chrono::seconds(3) + 2 * context.directory.get_round_trip_to_leader(shard);
}

// Returns when to repeat a message to `shard` that got no answer.
inline Time get_resend_deadline(const Context& context, ShardId shard) {
  return context.now + 4 * context.options.heartbeat_interval +
         2 * context.directory.get_round_trip_to_leader(shard);
}

}  // namespace tideline
