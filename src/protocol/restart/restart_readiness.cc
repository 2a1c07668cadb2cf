#include "protocol/restart/restart_readiness.h"

#include "protocol/replication/copies.h"

namespace tideline {

std::vector<NodeId> RestartReadiness::list_members(ShardId shard) const {
  // Only a joint membership has more voters than slots. Its outgoing copy still counts.
  const auto& voters = cluster_view_.get_leader(shard).status.voters;
  if (voters.size() > kReplicaCount) return {voters.begin(), voters.end()};
  const ReplicaNodes copies = list_copies(topology_, cluster_view_, shard);
  return {copies.begin(), copies.end()};
}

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
    // The learner needs the reports from the moment at which it takes a slot.
    const ReplicaNodes copies = list_copies(topology_, cluster_view_, shard);
    absl::InlinedVector<NodeId, kReplicaCount + 1> peers(copies.begin(), copies.end());
    if (const auto& all_copies = cluster_view_.get_leader(shard).status.copies;
        all_copies.size() > kReplicaCount)
      peers.push_back(all_copies.back());
    for (const NodeId peer : peers) {
      if (peer == node_ || !topology_.has_node(peer)) continue;
      const auto entry = state.peers.find(peer);
      reports[peer].replicas.push_back({shard, !is_stopping && now_ < state.caught_up_until,
                                        entry != state.peers.end() && entry->second.is_stop_requested});
    }
  }
  for (auto& [peer, report] : reports) {
    report.is_stop_requested = is_stopping || stop_request_time_.has_value();
    outbox.send_to_all_workers(peer, report);
  }
}

void RestartReadiness::record_report(NodeId sender, const ReadinessReport& report) {
  for (const ReplicaReadiness& replica : report.replicas) {
    const auto entry = shards_.find(replica.shard);
    if (entry == shards_.end()) continue;
    entry->second.peers[sender] = {replica.is_ready, report.is_stop_requested, replica.has_seen_stop_request,
                                   now_ + timeouts_.readiness_expiry};
  }
}

bool RestartReadiness::is_lagging(ShardId shard) const {
  const auto entry = shards_.find(shard);
  return std::ranges::count(list_copies(topology_, cluster_view_, shard), node_) > 0 &&
         (entry == shards_.end() || now_ >= entry->second.caught_up_until);
}

// Of two nodes with a request, the one with the lower id stops first. The acknowledgement shows that the peer
// has not begun to stop before it knew of this node's request, and that it has not crashed before then.
bool RestartReadiness::will_keep_serving(NodeId node, const PeerReplica& peer) const {
  if (!peer.is_ready) return false;
  if (!stop_request_time_ || topology_.cluster_version < kVersion6) return !peer.is_stop_requested;
  return peer.has_seen_stop_request && (!peer.is_stop_requested || node > node_);
}

bool RestartReadiness::is_needed(ShardId shard) const {
  const auto entry = shards_.find(shard);
  if (entry == shards_.end()) return false;
  const std::vector<NodeId> members = list_members(shard);
  if (std::ranges::count(members, node_) == 0) return false;
  size_t running_count = 0;
  size_t ready_count = 0;
  // These may have exited since this node's request.
  size_t stopping_count = 0;
  for (const auto& [node, peer] : entry->second.peers) {
    if (std::ranges::count(members, node) == 0) continue;
    const bool has_run_since_request = peer.expiry_time > stop_request_time_.value_or(Time::max());
    const bool is_current = now_ < peer.expiry_time;
    stopping_count += has_run_since_request && peer.is_stop_requested;
    // A short silence of the last running peer must not end the wait.
    running_count += is_current || (has_run_since_request && !peer.is_stop_requested);
    ready_count += is_current && will_keep_serving(node, peer);
  }
  return running_count > 0 && std::max(ready_count, stopping_count) < members.size() - 1;
}

}  // namespace tideline
