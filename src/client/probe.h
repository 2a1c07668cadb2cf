// Probes are look-ups that show whether a node reaches the cluster, and how fast.
#pragma once

#include <optional>

#include "client/clock.h"
#include "rpc/message_buffer.h"

namespace tideline::client {

// Appends one round of probes to an ExecuteBatch. Rounds with the same `round_id` read the same partitions,
// so that their latencies are comparable.
void append_probes(rpc::MessageBuffer& batch, uint64_t round_id, Clock::time_point now);
// Returns when the probe with `tag` was sent, or nothing for the tag of a request.
std::optional<Clock::time_point> find_probe_time(uint64_t tag, Clock::time_point now);

// The time from a round of probes on one connection to its first confirmation.
class ProbeLatency {
 public:
  void expect_confirmation(Clock::time_point now) { pending_since_ = pending_since_.value_or(now); }
  void record_confirmation(Clock::time_point probe_time, Clock::time_point now) {
    if (probe_time <= probe_time_) return;
    probe_time_ = probe_time;
    confirmation_time_ = now;
    pending_since_.reset();
  }

  bool is_confirmed_after(Clock::time_point time) const {
    return confirmation_time_ > std::max(time, Clock::time_point());
  }
  // Returns the latency of the last confirmed round, or the age of a later one if that is greater.
  Clock::duration get_delay(Clock::time_point now) const {
    return std::max(confirmation_time_ - probe_time_, now - pending_since_.value_or(now));
  }

 private:
  std::optional<Clock::time_point> pending_since_;
  // Those of the last confirmed round.
  Clock::time_point probe_time_;
  Clock::time_point confirmation_time_;
};

}  // namespace tideline::client
