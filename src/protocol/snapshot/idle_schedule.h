// Decides at which heartbeats an idle leader logs its clock, without which its replicas resolve no later one.
//
// Such an epoch costs three log writes, so the interval grows with the number of shards. A shard whose
// snapshots are being read logs its clock at every heartbeat.
#pragma once

#include <cstddef>

#include "base/time.h"

namespace tideline {

// A replica that serves snapshot reads sends its leader a ClockDemand this often.
constexpr Duration kClockDemandInterval = std::chrono::seconds(1);

class IdleSchedule {
 public:
  IdleSchedule(size_t shard_count, Duration heartbeat_interval)
      : interval_(heartbeat_interval * ((shard_count + kEpochsPerHeartbeat - 1) / kEpochsPerHeartbeat)) {}

  void record_demand(Time now) { demand_end_ = now + 3 * kClockDemandInterval; }
  // Returns whether the leader logs its clock at this heartbeat. On a full disk, it does so only for reads.
  bool advance_schedule(Time now, bool has_full_disk) {
    if (now < next_epoch_ || has_full_disk) return now < demand_end_;
    // All leaders of a node choose the same heartbeat, so their epochs share syncs, packets and wakeups.
    next_epoch_ = now + interval_ - now.time_since_epoch() % interval_;
    return true;
  }

 private:
  // On average, in the whole cluster.
  static constexpr size_t kEpochsPerHeartbeat = 128;

  const Duration interval_;
  Time next_epoch_ = Time::min();
  Time demand_end_ = Time::min();
};

}  // namespace tideline
