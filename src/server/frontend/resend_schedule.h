// Decides when an aborted send with a v1::Transaction::resend_timeout_ms runs again: by this node, or else by
// its client. It does no I/O and reads no clock. journal/decisions/resends-in-the-node.md has the reasons.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <random>

#include "base/time.h"
#include "model/answer.h"

namespace tideline {

class ResendSchedule {
 public:
  struct Resend {
    // Identifies the send to the caller.
    uint32_t slot = 0;
    // Those of the aborted attempt's answer.
    Cause cause = Cause::kNone;
    uint64_t age = 0;
  };

  explicit ResendSchedule(uint32_t seed) : generator_(seed) {}

  // Returns false if the client must decide on the resend: because of its cause, or because the backoff after
  // `abort_count` aborts passes `deadline`.
  bool try_schedule(const Resend& resend, uint32_t abort_count, Time deadline, Time now);
  // Removes the earliest resend, unless it is due after `time`.
  std::optional<Resend> take_due_resend(Time time);
  Time get_next_time() const { return resends_.empty() ? Time::max() : resends_.begin()->first; }

  // Returns Answer::retry_after_ms for a client that adds no backoff. It grows with the rate of calls.
  uint32_t draw_retry_after_ms(Cause cause, Time now);

 private:
  Duration draw_duration(Duration min, Duration max);

  std::minstd_rand generator_;
  std::multimap<Time, Resend> resends_;
  // When the clients' resends so far will have arrived, if they come kClientResendInterval apart.
  Time client_resend_time_;
};

}  // namespace tideline
