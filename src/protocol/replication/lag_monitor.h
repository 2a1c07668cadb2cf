// Measures how far a leader's replication is behind its execution.
#pragma once

#include "base/ring_queue.h"
#include "protocol/replication/replica_state.h"

namespace tideline {

class LagMonitor {
 public:
  explicit LagMonitor(const ReplicaState& replica)
      : replica_(replica), clock_(replica.context.clock), last_progress_(clock_.now) {}

  void record_sealed_epoch(EpochIndex index) {
    if (undurable_epochs_.empty()) last_progress_ = clock_.now;
    undurable_epochs_.push_back({index, clock_.now});
  }
  // Returns true if is_lagging() has changed. It becomes true only if `may_lag`.
  bool update_lag(EpochIndex watermark, bool may_lag);

  // Returns the age of the oldest epoch that is not durable.
  Duration get_lag() const {
    return undurable_epochs_.empty() ? Duration(0) : clock_.now - undurable_epochs_.front().sealed_at;
  }
  // Replication is slower than the links' normal round trips and the disk's sync latency explain.
  bool is_lagging() const { return is_lagging_; }
  // The log has a standing queue, and the followers do not make up for it.
  bool is_disk_saturated() const { return is_disk_saturated_; }
  // Returns how much longer than the links' present round trips explain no epoch has become durable.
  Duration get_stall_duration() const;
  size_t get_unapplied_bytes() const { return replica_.applier.get_unapplied_bytes(); }

 private:
  struct SealedEpoch {
    EpochIndex index = 0;
    Time sealed_at;
  };

  const ReplicaState& replica_;
  const WorkerClock& clock_;
  RingQueue<SealedEpoch> undurable_epochs_;
  Time last_progress_;
  bool is_lagging_ = false;
  bool is_disk_saturated_ = false;
};

}  // namespace tideline
