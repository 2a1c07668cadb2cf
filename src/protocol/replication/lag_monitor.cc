#include "protocol/replication/lag_monitor.h"

namespace tideline {
namespace {

// Replication later than the slower follower's normal round trip by this much counts as lag.
constexpr Duration kLagSlack = std::chrono::milliseconds(40);
// Refusing work at this delay keeps saturated disks far from the delay that causes a handover.
constexpr Duration kMaxSyncDelay = std::chrono::milliseconds(150);

// Omits the learner, for which no epoch waits.
Duration find_max_round_trip(const ReplicaState& replica,
                             Duration (ClusterView::*get_round_trip)(NodeId) const) {
  Duration round_trip{0};
  for (VoterSlot slot = 0; slot < kVoterCount; ++slot) {
    const NodeId node = replica.get_membership().copies[slot];
    if (node != replica.context.node && replica.context.topology.has_node(node))
      round_trip = std::max(round_trip, (replica.context.cluster_view.*get_round_trip)(node));
  }
  return round_trip;
}

}  // namespace

bool LagMonitor::update_lag(EpochIndex watermark, bool may_lag) {
  for (; !undurable_epochs_.empty() && undurable_epochs_.front().index <= watermark;
       undurable_epochs_.pop_front())
    last_progress_ = clock_.now;
  // A write waits for the running sync, and then for its own.
  const Duration normal_sync_delay = 2 * replica_.context.log.get_sync_latency();
  const Duration normal_lag =
      normal_sync_delay + find_max_round_trip(replica_, &ClusterView::get_normal_round_trip);
  is_disk_saturated_ = replica_.log.get_sync_delay(clock_.now) > normal_sync_delay + kMaxSyncDelay &&
                       get_lag() > normal_lag + kMaxSyncDelay;
  const bool is_lagging = may_lag && get_lag() > normal_lag + kLagSlack;
  return std::exchange(is_lagging_, is_lagging) != is_lagging;
}

Duration LagMonitor::get_stall_duration() const {
  const Duration round_trip = find_max_round_trip(replica_, &ClusterView::get_round_trip);
  return undurable_epochs_.empty() ? Duration(0) : clock_.now - last_progress_ - 2 * round_trip;
}

}  // namespace tideline
