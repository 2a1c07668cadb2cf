// Explains the duration of a gateway's slow sends, from the WaitReports of leaders and its own times.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <memory>

#include "model/wait.h"

namespace tideline {

// Adds a WaitReport's `wait` to `waits`, which may be null.
inline void add_reported_wait(std::unique_ptr<WaitList>& waits, Wait wait) {
  if (waits == nullptr) waits = std::make_unique<WaitList>();
  // A report of retries covers the earlier ones.
  if (const Wait* earlier = waits->find_wait(WaitCause::kRetry);
      earlier != nullptr && wait.cause == WaitCause::kRetry) {
    wait.duration_us -= std::min(wait.duration_us, earlier->duration_us);
    wait.repeat_count -= std::min(wait.repeat_count, earlier->repeat_count);
  }
  waits->add_wait(std::move(wait));
}

class SendExplainer {
 public:
  struct FinishedSend {
    ShardId origin = 0;
    Time start_time;
    // When its verdict arrived, or else end_time.
    Time decision_time;
    Time end_time;
    // See DurabilityWaiter.
    ShardId awaited_shard = 0;
  };

  void record_new_term(ShardId shard, Time now) { term_start_times_[shard] = now; }

  // Returns `waits` with entries for the rest of the send's duration.
  WaitList explain_send(const FinishedSend& send, WaitList waits) const {
    Wait remainder{.cause = WaitCause::kOther, .shard = send.origin};
    // An origin reports that it holds a send for a shard without a leader, but not for how long.
    if (const Wait* election = waits.find_wait(WaitCause::kElection)) {
      remainder = *election;
    } else if (const auto term = term_start_times_.find(send.origin);
               term != term_start_times_.end() && term->second >= send.start_time) {
      remainder.cause = WaitCause::kElection;
    }
    waits.add_remainder(send.decision_time - send.start_time, std::move(remainder));
    if (const uint64_t duration_us = (send.end_time - send.decision_time).count(); duration_us > 0)
      waits.add_wait({WaitCause::kReplication, duration_us, send.awaited_shard});
    return waits;
  }

 private:
  absl::flat_hash_map<ShardId, Time> term_start_times_;
};

}  // namespace tideline
