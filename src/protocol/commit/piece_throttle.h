// Keeps a worker from getting more pieces of other origins than it can execute.
//
// A FairQueue limits only what starts on a worker. The pieces for a hot shard start everywhere, and refusing
// them on arrival would waste their origins' work and revoke provisional answers. So a worker with a standing
// queue asks all origins to refuse a share of the new sends for its busiest shards. Each piece carries the
// share under which it was admitted, from which the worker estimates the offered rate. The share therefore
// follows that rate after one round trip, without oscillating. See journal/decisions/hot-shard-overload.md.
#pragma once

#include <vector>

#include "base/time.h"
#include "protocol/messages/status.h"

namespace tideline {

class PieceThrottle {
 public:
  // Keeps the worker busy between packets, and is far below the delay at which a shard counts as lagging.
  static constexpr Duration kTargetDelay = std::chrono::milliseconds(15);

  explicit PieceThrottle(Time now) : interval_start_(now) {}

  // Called in every iteration, with the time for which its oldest packet of transactions has waited.
  void record_input_delay(Duration delay) { min_delay_ = std::min(min_delay_, delay); }
  // `refused_share` is that of the piece's request.
  void record_piece(ShardId shard, RefusedShare refused_share);
  // Called at every heartbeat. The caller broadcasts the result unless it has no shards.
  PieceLimit finish_interval(Time now);

 private:
  struct PieceCounts {
    double received = 0;
    // With the estimated sends that the origins have refused.
    double offered = 0;
  };

  // Returns the shards that get at least half as many pieces as the busiest, and sets `total` to their sum.
  std::vector<ShardId> find_busiest_shards(PieceCounts& total) const;

  // Indexed by ShardId, for this interval.
  std::vector<PieceCounts> counts_;
  Time interval_start_;
  Duration min_delay_ = Duration::max();
  // min_delay_ of the previous interval.
  Duration previous_delay_{0};
  // Pieces per second, or 0 while no origin is asked to refuse any.
  double capacity_ = 0;
};

}  // namespace tideline
