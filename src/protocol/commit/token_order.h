// Orders a transaction after the tokens of its client. Anybody can forge a token, so one only delays its own
// transaction until the cluster's clock has reached it. journal/bugs/23-stamps-in-real-time-order.md has the
// reasons.
#pragma once

#include "protocol/commit/context.h"
#include "protocol/execution/executor.h"

namespace tideline {

// Returns the time of day for tokens. A node that does not know the cluster time relies on two sites' clocks.
inline uint64_t get_token_time(const WorkerClock& clock) {
  return std::max(clock.wall_clock, clock.attested_clock);
}

// Advances the shard of `executor` to `token_clock` and returns true, if this worker knows that the time of
// day or some shard has reached it. The origin's vote takes that clock to the decider, whose stamp exceeds
// it.
inline bool try_advance_to_token(const CommitContext& context, Executor& executor, uint64_t token_clock) {
  if (token_clock > std::max({executor.get_clock(), get_token_time(context.clock),
                              context.get_cluster_clock(), context.clock.highest_stamp_clock}))
    return false;
  executor.advance_clock(token_clock);
  return true;
}

// Returns when to repeat a failed try_advance_to_token. The default limit exceeds the two seconds by which
// permitted clocks can differ.
inline Duration get_token_delay(const CommitContext& context, uint64_t token_clock) {
  // The time of day may run slower than the monotonic clock.
  constexpr Duration kMargin = std::chrono::milliseconds(2);
  return kMargin + Duration(std::min<uint64_t>(token_clock - get_token_time(context.clock),
                                               context.options.lock_timeout.count() / 2));
}

}  // namespace tideline
