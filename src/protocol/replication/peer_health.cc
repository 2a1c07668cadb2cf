#include "protocol/replication/peer_health.h"

#include <algorithm>

namespace tideline {
namespace {

constexpr Duration kFailureHalfLife = std::chrono::hours(1);
constexpr int kMaxProbationExponent = 6;

}  // namespace

bool PeerHealth::is_cut_off() const {
  for (NodeId node = 0; node < topology_.nodes.size(); ++node) {
    if (topology_.nodes[node].site != topology_.nodes[node_].site && cluster_view_.is_connected(node))
      return false;
  }
  return true;
}

bool PeerHealth::was_handed_over(const Leadership& leadership) const {
  const ClusterView::Leader& leader = cluster_view_.get_leader(leadership.shard);
  return leader.status.term > leadership.term && leader.last_failed_term < leadership.term;
}

void PeerHealth::update_nodes() {
  peers_.resize(topology_.nodes.size());
  std::vector<std::optional<Leadership>> leaderships(peers_.size());
  for (ShardId shard = 0; shard < topology_.shards.size(); ++shard) {
    if (const ClusterView::Leader& leader = cluster_view_.get_leader(shard); leader.node != kNoNode)
      leaderships[leader.node] = Leadership{shard, leader.status.term};
  }
  for (NodeId node = 0; node < peers_.size(); ++node) {
    Peer& peer = peers_[node];
    if (peer.failure_count > 0 && now_ >= peer.decay_time) {
      peer.failure_count /= 2;
      peer.decay_time = now_ + kFailureHalfLife;
    }
    const bool is_absent = !cluster_view_.is_reachable(node) || cluster_view_.is_suspected(node);
    peer.absence_start =
        is_absent && !is_cut_off() ? std::optional(peer.absence_start.value_or(now_)) : std::nullopt;
    const uint32_t previous_count =
        std::exchange(peer.process_count, cluster_view_.get_link(node).process_count);
    // A supervisor can restart a node before its link times out.
    const bool has_restarted_undetected =
        peer.process_count != previous_count && previous_count > peer.failed_process_count;
    if (cluster_view_.is_reachable(node) && !has_restarted_undetected) {
      if (cluster_view_.get_link(node).liveness == Liveness::kAlive) peer.leadership = leaderships[node];
      continue;
    }
    const std::optional<Leadership> leadership = std::exchange(peer.leadership, std::nullopt);
    if (leadership && !was_handed_over(*leadership) && !is_cut_off()) {
      peer.failed_process_count = previous_count;
      if (peer.failure_count++ == 0) peer.decay_time = now_ + kFailureHalfLife;
    }
    // Each absence restarts the probation, so that it ends only after an uninterrupted run.
    if (peer.failure_count >= 2) {
      peer.probation_end =
          now_ + options_.leader_probation * (1 << std::min(peer.failure_count - 2, kMaxProbationExponent));
    }
  }
}

void PeerHealth::record_report(NodeId sender, const ReadinessReport& report) {
  if (sender < peers_.size() && !std::ranges::all_of(report.replicas, &ReplicaReadiness::is_ready))
    peers_[sender].catch_up_end = now_ + 2 * options_.heartbeat_interval;
}

}  // namespace tideline
