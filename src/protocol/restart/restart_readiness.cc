#include "protocol/restart/restart_readiness.h"

#include "protocol/replication/copies.h"

namespace tideline {

void RestartReadiness::update_replica(const ReplicaStatus& status) {
  ShardState& state = shards_[status.shard];
  if (status.is_recovering || status.is_unverified || status.is_receiving_snapshot) {
    state.target.reset();
    state.caught_up_until = Time::min();
    return;
  }
  const ClusterView::Leader& leader = cluster_view_.get_leader(status.shard);
  // A later leader may have replaced the target's epochs.
  if (state.target && state.target->term != leader.status.term) state.target.reset();
  if (state.target && status.applied_index >= state.target->last_index) {
    state.caught_up_until = state.target->time + timeouts_.replica_lag;
    state.target.reset();
  }
  if (!state.target && cluster_view_.is_available(status.shard, now_))
    state.target = Target{leader.status.term, leader.status.last_index, leader.last_heard};
}

void RestartReadiness::send_reports(bool is_stopping, Outbox& outbox) const {
  std::map<NodeId, ReadinessReport> reports;
  for (const auto& [shard, state] : shards_) {
    for (const NodeId peer : list_copies(topology_, cluster_view_, shard)) {
      if (peer != node_)
        reports[peer].replicas.push_back({shard, !is_stopping && now_ < state.caught_up_until});
    }
  }
  for (const auto& [peer, report] : reports) outbox.send_to_all_workers(peer, report);
}

void RestartReadiness::record_report(NodeId sender, const ReadinessReport& report) {
  for (const auto& [shard, is_ready] : report.replicas) {
    const auto entry = shards_.find(shard);
    if (entry != shards_.end()) entry->second.peers[sender] = {is_ready, now_ + timeouts_.readiness_expiry};
  }
}

bool RestartReadiness::has_caught_up(ShardId shard) const {
  const auto entry = shards_.find(shard);
  return entry != shards_.end() && now_ < entry->second.caught_up_until;
}

bool RestartReadiness::is_needed(ShardId shard) const {
  const auto entry = shards_.find(shard);
  const ReplicaNodes copies = list_copies(topology_, cluster_view_, shard);
  if (entry == shards_.end() || std::ranges::count(copies, node_) == 0) return false;
  int running_count = 0;
  int ready_count = 0;
  for (const auto& [node, peer] : entry->second.peers) {
    if (now_ >= peer.expiry_time || std::ranges::count(copies, node) == 0) continue;
    ++running_count;
    ready_count += peer.is_ready ? 1 : 0;
  }
  return running_count > 0 && ready_count <= kReplicaCount / 2;
}

}  // namespace tideline
