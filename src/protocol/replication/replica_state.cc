#include "protocol/replication/replica_state.h"

#include "base/check.h"
#include "protocol/replication/copy_placement.h"

namespace tideline {
namespace {

TermHistory read_checkpoint(const Topology::Shard& shard, const Checkpoint& checkpoint, LogState& state) {
  std::optional<TermHistory> decoded = decode_checkpoint(checkpoint, state);
  TIDELINE_CHECK(decoded.has_value());
  TermHistory terms = std::move(decoded).value_or(TermHistory());
  if (terms.membership.is_absent()) terms.membership = Membership::make_initial(shard.get_initial_replicas());
  return terms;
}

}  // namespace

ReplicaState::ReplicaState(const ReplicationContext& context, ReplicaDisk disk, LogState state)
    : context(context),
      shard(disk.shard),
      store(*disk.store),
      reader(store, context.clock, context.counters),
      log(shard, context.log, read_checkpoint(context.topology.shards[shard], disk.checkpoint, state),
          std::move(disk.log)),
      applier(context, shard, log, store, std::move(state), disk.checkpoint.index),
      incarnation(context, shard, log),
      history(context, shard, log, applier, incarnation),
      election(context, shard, log, incarnation, history) {}

absl::InlinedVector<NodeId, kVoterCount + 1> ReplicaState::list_peers() const {
  absl::InlinedVector<NodeId, kVoterCount + 1> peers;
  for (const NodeId node : get_membership().copies) {
    if (node != context.node && context.topology.has_node(node)) peers.push_back(node);
  }
  return peers;
}

bool ReplicaState::has_link_to_peer() const {
  return has_link_to_other_site(context, get_membership().copies) ||
         has_link_to_other_site(context, context.topology.shards[shard].replicas);
}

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
  const auto peers = list_peers();
  const bool has_slow_links = !peers.empty() && std::ranges::all_of(peers, [&](NodeId peer) {
    const Duration excess = cluster_view.get_round_trip(peer) - cluster_view.get_normal_round_trip(peer);
    return cluster_view.is_connected(peer) && excess > context.options.election_timeout;
  });
  return has_slow_links ? Impairment::kSlowLinks : Impairment::kNone;
}

}  // namespace tideline
