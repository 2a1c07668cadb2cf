#include "protocol/replication/replica_state.h"

#include "base/check.h"

namespace tideline {
namespace {

std::array<NodeId, kReplicaCount - 1> find_peers(const Topology::Shard& shard, NodeId node) {
  std::array<NodeId, kReplicaCount - 1> peers{};
  TIDELINE_CHECK(std::ranges::count(shard.replicas, node) == 1);
  std::ranges::remove_copy(shard.replicas, peers.begin(), node);
  return peers;
}

TermHistory read_checkpoint(const Checkpoint& checkpoint, LogState& state) {
  std::optional<TermHistory> terms = decode_checkpoint(checkpoint, state);
  TIDELINE_CHECK(terms.has_value());
  return std::move(terms).value_or(TermHistory());
}

}  // namespace

ReplicaState::ReplicaState(const ReplicationContext& context, ReplicaDisk disk, LogState state)
    : context(context),
      shard(disk.shard),
      peers(find_peers(context.topology.shards[shard], context.node)),
      store(*disk.store),
      reader(store, context.clock, context.counters),
      log(shard, context.log, read_checkpoint(disk.checkpoint, state), std::move(disk.log)),
      election(context, shard, log),
      applier(context, shard, log, store, std::move(state), disk.checkpoint.index),
      survey(context, shard, peers, log, applier) {}

bool ReplicaState::is_log_stalled() const {
  return log.get_sync_delay(context.clock.now) >= 2 * context.options.election_timeout;
}

bool ReplicaState::is_store_backlogged() const {
  // A leader admits no work while its store is backlogged, so its own backlog stays small.
  return applier.get_backlog_bytes() >= context.options.max_unconfirmed_bytes / 2 ||
         applier.get_store_stall_duration() >= get_stall_timeout(context.options);
}

Impairment ReplicaState::find_impairment() const {
  if (is_log_stalled()) return Impairment::kLogStalled;
  if (is_store_backlogged()) return Impairment::kStoreBacklogged;
  if (reader.get_stall_duration() >= get_stall_timeout(context.options)) return Impairment::kReadsStalled;
  const ClusterView& cluster_view = context.cluster_view;
  const bool has_slow_links = std::ranges::all_of(peers, [&](NodeId peer) {
    const Duration excess = cluster_view.get_round_trip(peer) - cluster_view.get_normal_round_trip(peer);
    return cluster_view.is_connected(peer) && excess > context.options.election_timeout;
  });
  return has_slow_links ? Impairment::kSlowLinks : Impairment::kNone;
}

}  // namespace tideline
