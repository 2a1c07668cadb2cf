#include "sim/cluster/settling.h"

#include <algorithm>

namespace tideline::sim {
namespace {

using namespace std::chrono_literals;

// Returns what keeps `replica` from following its home replica, or null.
const char* find_recovery_problem(const ReplicaStatus& replica, const ReplicaStatus& home) {
  if (replica.is_recovering || replica.is_unverified || replica.is_receiving_snapshot)
    return "has not recovered";
  if (home.role != Role::kLeader) return "is not led from its home";
  return nullptr;
}

// Returns what keeps `replica` from being settled, or null.
const char* find_replica_problem(const ReplicaStatus& replica, const ReplicaStatus& home) {
  if (const char* problem = find_recovery_problem(replica, home)) return problem;
  if (replica.term != home.term || replica.last_index != home.last_index)
    return "differs from its leader's log";
  if (replica.applied_index != replica.last_index) return "has unapplied epochs";
  if (replica.unconfirmed_write_count != 0) return "has unconfirmed writes";
  if (replica.undecided_prepare_count != 0) return "has undecided prepares";
  if (replica.retained_commit_count != 0) return "retains commits";
  if (replica.waiting_piece_count != 0) return "has waiting pieces";
  if (replica.open_record_count != 0) return "has open records";
  return nullptr;
}

// Returns what keeps the copies from being the desired ones, or an empty string.
std::string find_placement_problem(const SimulatedCluster& cluster) {
  const Topology& topology = cluster.get_topology();
  for (const SimulatedNode& node : cluster.get_nodes()) {
    if (!node.is_member()) continue;
    if (!node.has_workers()) return fmt::format("node {} has not started", node.get_id());
    for (ShardId shard = 0; shard < topology.shards.size(); ++shard) {
      const bool is_desired = topology.find_replica_index(shard, node.get_id()) >= 0;
      if (node.get_disk().has_replica(shard) && !is_desired)
        return fmt::format("node {} keeps a copy of shard {}", node.get_id(), shard);
      if (!is_desired) continue;
      const std::optional<ReplicaStatus> status = node.get_replica_status(shard);
      if (!status) return fmt::format("node {} lacks a copy of shard {}", node.get_id(), shard);
      if (status->role == Role::kLeader && !status->placement.is_settled)
        return fmt::format("the membership of shard {} is changing", shard);
    }
  }
  return {};
}

// Ignores the control packets, among which there are always heartbeats.
bool has_charges(const NodeMemory& memory) {
  return !memory.leaders.is_empty() || !memory.followers.is_empty() || !memory.retained_results.is_empty() ||
         !memory.write_results.is_empty() || !memory.snapshot_reads.is_empty() ||
         !memory.loaded_values.is_empty() || !memory.epoch_packets.is_empty() ||
         !memory.bulk_packets.is_empty();
}

// Returns what keeps the cluster from being settled, or an empty string.
std::string find_problem(const SimulatedCluster& cluster) {
  if (std::string problem = find_placement_problem(cluster); !problem.empty()) return problem;
  for (const SimulatedNode& node : cluster.get_nodes()) {
    if (node.is_member() && !node.is_recovered())
      return fmt::format("node {} has not started or not recovered", node.get_id());
  }
  if (cluster.get_pending_send_count() != 0) return "a send has no final answer";
  for (const SimulatedNode& node : cluster.get_nodes()) {
    for (const WorkerStatus& status : node.get_worker_statuses()) {
      if (status.pending_send_count != 0) return fmt::format("node {} reports pending sends", node.get_id());
      if (status.unreleased_shard_count != 0) return fmt::format("node {} awaits a release", node.get_id());
      if (status.snapshot_read_count != 0) return fmt::format("node {} holds snapshot reads", node.get_id());
      for (const ReplicaStatus& replica : status.replicas) {
        const SimulatedNode& home =
            cluster.get_node(cluster.get_topology().shards[replica.shard].replicas[0]);
        const char* problem = find_replica_problem(replica, home.get_replica_status(replica.shard).value());
        if (problem != nullptr)
          return fmt::format("shard {} on node {} {}", replica.shard, node.get_id(), problem);
      }
    }
  }
  for (const SimulatedNode& node : cluster.get_nodes()) {
    if (node.is_running() && has_charges(node.get_process()->get_memory()))
      return fmt::format("a memory pool of node {} is not empty", node.get_id());
  }
  return {};
}

// Returns what keeps the replicas from having caught up, or an empty string. They must apply each shard's log
// through `target_indexes`, to which this adds the end of the log once the shard has recovered.
std::string find_catch_up_problem(const SimulatedCluster& cluster,
                                  std::map<ShardId, EpochIndex>& target_indexes) {
  const auto& shards = cluster.get_topology().shards;
  if (std::string problem = find_placement_problem(cluster); !problem.empty()) return problem;
  for (ShardId shard = 0; shard < shards.size(); ++shard) {
    const ReplicaStatus home = cluster.get_node(shards[shard].replicas[0]).get_replica_status(shard).value();
    for (const NodeId node : shards[shard].replicas) {
      const ReplicaStatus replica = cluster.get_node(node).get_replica_status(shard).value();
      if (const char* problem = find_recovery_problem(replica, home)) {
        target_indexes.erase(shard);
        return fmt::format("shard {} on node {} {}", shard, node, problem);
      }
      if (replica.applied_index < target_indexes.try_emplace(shard, home.last_index).first->second)
        return fmt::format("shard {} on node {} lags behind its leader", shard, node);
    }
  }
  return {};
}

// Returns true if the replicas of `shard` have digests of one index that is at least `min_index`.
bool compare_digests(const SimulatedCluster& cluster, ShardId shard, EpochIndex min_index) {
  const auto& nodes = cluster.get_topology().shards[shard].replicas;
  const ReplicaStatus first = cluster.get_node(nodes[0]).get_replica_status(shard).value();
  return first.digest_index >= min_index && std::all_of(nodes.begin(), nodes.end(), [&](NodeId node) {
           const ReplicaStatus replica = cluster.get_node(node).get_replica_status(shard).value();
           if (replica.digest_index != first.digest_index) return false;
           require_condition(replica.digest == first.digest,
                             "the digests of shard {} on nodes {} and {} differ", shard, nodes[0], node);
           return true;
         });
}

}  // namespace

void wait_until_caught_up(SimulatedCluster& cluster, Duration timeout) {
  std::map<ShardId, EpochIndex> target_indexes;
  uint64_t snapshot_count = 0;
  std::string problem;
  const auto is_caught_up = [&] {
    // A replica that reaches its target by a snapshot may need the next one at once.
    const uint64_t previous_count = std::exchange(snapshot_count, cluster.get_counters().snapshots_installed);
    if (snapshot_count != previous_count) target_indexes.clear();
    problem = find_catch_up_problem(cluster, target_indexes);
    return problem.empty();
  };
  if (cluster.run_until(is_caught_up, timeout, 50ms)) return;
  throw Violation(fmt::format("the replicas did not catch up within {} s: {}\n{}",
                              convert_to_seconds(timeout), problem, cluster.describe_replicas()));
}

void wait_until_settled(SimulatedCluster& cluster, Duration timeout) {
  const ClockPause pause(cluster);
  if (cluster.run_until([&] { return find_problem(cluster).empty(); }, timeout, 50ms)) return;
  throw Violation(fmt::format("the cluster did not settle within {} s: {}\n{}", convert_to_seconds(timeout),
                              find_problem(cluster), cluster.describe_replicas()));
}

void check_replica_digests(SimulatedCluster& cluster) {
  const ClockPause pause(cluster);
  std::map<ShardId, EpochIndex> min_indexes;
  for (const Topology::Shard& shard : cluster.get_topology().shards) {
    const auto id = static_cast<ShardId>(min_indexes.size());
    min_indexes[id] = cluster.get_node(shard.replicas[0]).get_replica_status(id).value().applied_index;
  }
  const auto compare_all_digests = [&] {
    std::erase_if(min_indexes,
                  [&](const auto& entry) { return compare_digests(cluster, entry.first, entry.second); });
    return min_indexes.empty();
  };
  for (int attempt = 0; attempt < 10; ++attempt) {
    for (const auto& [shard, min_index] : min_indexes) cluster.request_digest(shard);
    if (cluster.run_until(compare_all_digests, 2s, 50ms)) return;
  }
  throw Violation(fmt::format("shard {} computed no common digest\n{}", min_indexes.begin()->first,
                              cluster.describe_replicas()));
}

}  // namespace tideline::sim
