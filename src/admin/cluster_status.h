// The state of a whole cluster, merged from the views of its nodes.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "model/topology.h"
#include "tideline/v1/tideline.pb.h"
#include "tideline/v1/topology.pb.h"

namespace tideline {

struct NodeReport {
  std::string name;
  std::string site;
  std::string address;
  // None if the node did not answer; `error` then has the cause.
  std::optional<v1::NodeStatus> status;
  std::string error;
  // The node answered, but without a status, because a worker did not report in time.
  bool has_unresponsive_worker = false;
  // None if the cluster file lists the node, but the topology does not.
  std::optional<NodeMembership> membership = NodeMembership::kActive;
  // The version that the node has saved, or 0.
  uint64_t topology_version = 0;
  bool is_draining = false;
  bool is_drained = false;
  // False if the topology is known, and gives the node no copy.
  bool may_hold_copies = true;

  // True for a node that does not answer, and is not expected to.
  bool is_inactive() const {
    return !status && !has_unresponsive_worker && membership != NodeMembership::kActive;
  }
  // Returns 0 for an unreachable node.
  uint64_t get_counter(const std::string& counter_name) const;
};

struct ReplicaReport {
  std::string node_name;
  v1::ReplicaStatus status;
};

struct ShardReport {
  ShardId shard = 0;
  // A node name. Empty if there is no leader.
  std::string leader;
  // Empty if the topology is unknown.
  std::string preferred_leader;
  Term term = 0;
  EpochIndex durable_index = 0;
  // A replica that has not applied this epoch is behind. See ClusterStatus::require_epochs_of.
  EpochIndex required_index = 0;
  // The replicas on the nodes that answered.
  std::vector<ReplicaReport> replicas;
  // Those that a move is adding or removing, which are not among `replicas`.
  std::vector<ReplicaReport> learners;
  // The sends and writes on all nodes that wait for this shard, and their longest wait without progress.
  uint64_t waiter_count = 0;
  Duration stalled_for{0};
  // The serving nodes that do not know the current leader.
  int uninformed_node_count = 0;

  // Returns an empty status if the leader did not answer.
  const v1::ReplicaStatus& get_leader_status() const;
  // True if the shard has no leader, lags, or is stalled, so that it delays what depends on it.
  bool is_blocking() const;
  bool is_behind(const v1::ReplicaStatus& replica) const;
};

struct ClusterStatus {
  // In the order of the cluster file or of the endpoints.
  std::vector<NodeReport> nodes;
  // Indexed by ShardId.
  std::vector<ShardReport> shards;
  // The latest that a node has reported.
  std::optional<Topology> topology;
  // Only AdminClient::fetch_moves sets it.
  v1::MovesResponse moves;

  // Throws if `shard` does not exist.
  const ShardReport& get_shard(ShardId shard) const;
  // Makes each replica count as behind unless it has applied all epochs of its shard in `earlier_status`.
  void require_epochs_of(const ClusterStatus& earlier_status);
  bool has_replica_behind() const;
  bool has_moving_shard() const;
  // False if no node answered, so that nothing is known about the shards.
  bool has_answer() const;
  // Describes each node that does not serve, has lost a link or refuses writes, each blocking shard, and each
  // replica that is impaired, being rebuilt, behind, missing or at a forbidden site. Empty if the cluster is
  // healthy.
  std::vector<std::string> list_problems() const;
  // Describes certificates that expire soon, delayed repairs, and unfinished splits, additions and
  // removals of nodes.
  std::vector<std::string> list_warnings() const;
};

// Returns a name such as "reads_stalled".
std::string get_impairment_name(const v1::ReplicaStatus& replica);

// `topology` is null if only some endpoints of the cluster are known.
ClusterStatus merge_node_reports(std::vector<NodeReport> nodes, const Topology* topology);

}  // namespace tideline
