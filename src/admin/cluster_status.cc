#include "admin/cluster_status.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "admin/node_versions.h"
#include "model/residency.h"
#include "protocol/timeouts.h"

namespace tideline {
namespace {

// At least two seconds of a shard's work at the default epoch interval.
constexpr EpochIndex kMaxFollowerLagEpochs = 2000;
constexpr std::chrono::days kCertificateWarningPeriod{30};

void merge_node_status(const NodeReport& node, std::vector<ShardReport>& shards) {
  for (const v1::ReplicaStatus& replica : node.status->replicas()) {
    if (replica.shard() >= shards.size()) continue;
    ShardReport& shard = shards[replica.shard()];
    const bool is_learner = replica.is_learner() && replica.role() != v1::ReplicaStatus::LEADER;
    (is_learner ? shard.learners : shard.replicas).push_back({node.name, replica});
  }
  for (const v1::ShardView& view : node.status->shards()) {
    if (view.shard() >= shards.size()) continue;
    ShardReport& shard = shards[view.shard()];
    if (!view.leader().empty() && view.term() >= shard.term) {
      shard.leader = view.leader();
      shard.term = view.term();
    }
    shard.durable_index = std::max(shard.durable_index, view.durable_index());
    shard.waiter_count += view.waiter_count();
    shard.stalled_for = std::max(shard.stalled_for, Duration(view.stalled_for_us()));
  }
}

// A node's own claim overrides what others remember about it.
void determine_leader(const std::vector<NodeReport>& nodes, ShardReport& shard) {
  if (std::ranges::count(nodes, shard.leader, &NodeReport::name) > 0) shard.leader.clear();
  for (const auto& [node_name, replica] : shard.replicas) {
    if (replica.role() != v1::ReplicaStatus::LEADER || replica.term() < shard.term) continue;
    shard.leader = node_name;
    shard.term = replica.term();
  }
  for (const NodeReport& node : nodes) {
    if (!node.status || shard.shard >= node.status->shards_size()) continue;
    const v1::ShardView& view = node.status->shards(shard.shard);
    if (view.leader() != shard.leader || view.term() != shard.term) ++shard.uninformed_node_count;
  }
}

std::string describe_node_problem(const NodeReport& node) {
  if (node.has_unresponsive_worker)
    return fmt::format("has a worker thread that does not respond: {}", node.error);
  if (node.is_inactive()) return {};
  if (!node.status) {
    return fmt::format(
        "is unreachable at {}: {}{}", node.address, node.error,
        node.may_hold_copies ? "" : "; it has no copies, so start it or run `tideline remove-node`");
  }
  if (node.status->state() == v1::NodeStatus::STOPPING) return "is stopping";
  if (node.status->state() != v1::NodeStatus::SERVING)
    return node.status->start_count() == 0 ? "is starting" : "is starting, and waits for a peer or shard 0";
  std::vector<std::string> peers;
  for (const v1::LinkStatus& link : node.status->links()) {
    if (!link.is_connected()) peers.push_back(link.node_name());
  }
  return peers.empty() ? "" : fmt::format("has no link to {}", fmt::join(peers, ", "));
}

std::string describe_inactive_node(const NodeReport& node) {
  if (!node.membership)
    return fmt::format("node {} is in the cluster file, but `tideline add-node` has not added it", node.name);
  if (node.membership == NodeMembership::kJoining)
    return fmt::format("node {} was added, but has not joined; run `tideline join` and start it", node.name);
  return fmt::format("the removal of node {} is incomplete; repeat `tideline remove-node`", node.name);
}

std::string describe_wrong_clock(const NodeReport& node) {
  const double error_seconds = static_cast<double>(node.status->clock_error_us()) / 1e6;
  return fmt::format("node {} has a clock that is {:.1f} s {} the median of the sites", node.name,
                     std::abs(error_seconds), error_seconds > 0 ? "ahead of" : "behind");
}

std::string_view describe_outage(v1::NodeStatus::Outage outage) {
  switch (outage) {
    case v1::NodeStatus::NO_SHARD_AVAILABLE:
      return "it reaches no shard that can confirm";
    case v1::NodeStatus::WORKER_UNRESPONSIVE:
      return "a worker thread does not respond";
    case v1::NodeStatus::IMPAIRED:
      return "it is impaired and leads no shard";
    default:
      return "the cause is unknown to this version";
  }
}

// An arbiter has no replica, so nothing else shows that the shard depends on it.
std::string describe_missing_voters(const ShardReport& shard, const std::vector<NodeReport>& nodes) {
  if (shard.replicas.empty()) return {};
  const auto latest = std::ranges::max_element(
      shard.replicas, {}, [](const ReplicaReport& replica) { return replica.status.last_index(); });
  std::vector<std::string> names;
  for (const NodeReport& node : nodes) {
    if (!node.status && std::ranges::count(latest->status.voters(), node.name) > 0)
      names.push_back(node.name);
  }
  return names.empty() ? "" : fmt::format(" (unreachable voters: {})", fmt::join(names, ", "));
}

std::string describe_blocking_shard(const ShardReport& shard, const std::vector<NodeReport>& nodes) {
  const Duration delay =
      std::max(shard.stalled_for, Duration(shard.get_leader_status().replication_lag_us()));
  const auto is_recovering = [](const ReplicaReport& replica) { return replica.status.is_recovering(); };
  if (shard.leader.empty() && std::ranges::count_if(shard.replicas, is_recovering) > 1) {
    return fmt::format("shard {} has no leader, because several of its copies are damaged, empty or restored",
                       shard.shard);
  }
  const std::string cause =
      shard.leader.empty() ? "has no leader" + describe_missing_voters(shard, nodes)
                           : fmt::format("(leader {}) lags by {} ms", shard.leader, delay.count() / 1000);
  const std::string waiters = fmt::format("; {} sends and writes wait for it", shard.waiter_count);
  return fmt::format("shard {} {}{}", shard.shard, cause, shard.waiter_count > 0 ? waiters : "");
}

void list_replica_problems(const NodeReport& node, const std::vector<ShardReport>& shards,
                           std::vector<std::string>& problems) {
  std::map<std::string, std::vector<uint32_t>> shards_by_problem;
  for (const v1::ReplicaStatus& replica : node.status->replicas()) {
    if (replica.is_learner()) continue;
    if (replica.impairment() != v1::ReplicaStatus::NO_IMPAIRMENT) {
      const std::string cause = absl::StrReplaceAll(get_impairment_name(replica), {{"_", " "}});
      shards_by_problem[fmt::format("is impaired ({}) on", cause)].push_back(replica.shard());
    }
    if (replica.has_history_conflict()) {
      shards_by_problem["has another history than another copy of"].push_back(replica.shard());
    } else if (replica.is_recovering() || replica.is_receiving_snapshot()) {
      shards_by_problem["is recovering"].push_back(replica.shard());
    } else if (replica.is_unverified() && replica.impairment() == v1::ReplicaStatus::LOG_STALLED) {
      shards_by_problem["has a disk that completes no write, and has lost its vote on"].push_back(
          replica.shard());
    } else if (replica.is_unverified()) {
      shards_by_problem["waits for both other copies to admit it to"].push_back(replica.shard());
    } else if (replica.shard() < shards.size() && shards[replica.shard()].is_behind(replica)) {
      shards_by_problem["is behind on"].push_back(replica.shard());
    }
  }
  for (const auto& [problem, ids] : shards_by_problem) {
    problems.push_back(fmt::format("node {} {} shards {}", node.name, problem, fmt::join(ids, ", ")));
  }
}

void list_failed_access_reloads(const std::vector<NodeReport>& nodes, std::vector<std::string>& problems) {
  std::set<std::string> processes;
  for (const NodeReport& node : nodes) {
    if (!node.status) continue;
    if (node.status->has_failed_access_reload()) processes.insert("node " + node.name);
    for (const std::string& address : node.status->archivers_with_failed_access_reload())
      processes.insert("the archiver at " + address);
  }
  for (const std::string& process : processes) {
    problems.push_back(fmt::format(
        "{} keeps its previous grants and certificates, because its reload has failed; its log has the cause",
        process));
  }
}

}  // namespace

uint64_t NodeReport::get_counter(const std::string& counter_name) const {
  return status && status->counters().contains(counter_name) ? status->counters().at(counter_name) : 0;
}

const v1::ReplicaStatus& ShardReport::get_leader_status() const {
  const auto replica = std::ranges::find(replicas, leader, &ReplicaReport::node_name);
  return replica == replicas.end() ? v1::ReplicaStatus::default_instance() : replica->status;
}

bool ShardReport::is_blocking() const {
  return leader.empty() || get_leader_status().is_lagging() || stalled_for > Timeouts::kShardStall;
}

bool ShardReport::is_behind(const v1::ReplicaStatus& replica) const {
  return replica.applied_index() < required_index ||
         replica.last_index() + kMaxFollowerLagEpochs < durable_index;
}

const ShardReport& ClusterStatus::get_shard(ShardId shard) const {
  if (shard < shards.size()) return shards[shard];
  throw std::runtime_error(
      fmt::format("shard {} does not exist; expected 0 to {}", shard, shards.size() - 1));
}

void ClusterStatus::require_epochs_of(const ClusterStatus& earlier_status) {
  for (size_t shard = 0; shard < std::min(shards.size(), earlier_status.shards.size()); ++shard) {
    const ShardReport& earlier = earlier_status.shards[shard];
    shards[shard].required_index = std::max(earlier.durable_index, earlier.get_leader_status().last_index());
  }
}

bool ClusterStatus::has_replica_behind() const {
  return std::ranges::any_of(shards, [](const ShardReport& shard) {
    return std::ranges::any_of(shard.replicas,
                               [&](const ReplicaReport& replica) { return shard.is_behind(replica.status); });
  });
}

bool ClusterStatus::has_moving_shard() const {
  return topology && std::ranges::any_of(topology->shards, &Topology::Shard::is_moving);
}

bool ClusterStatus::has_answer() const {
  return std::ranges::any_of(nodes, [](const NodeReport& node) { return node.status.has_value(); });
}

std::vector<std::string> ClusterStatus::list_problems() const {
  std::vector<std::string> problems = list_incompatibilities(nodes);
  for (const NodeReport& node : nodes) {
    const std::string problem = describe_node_problem(node);
    if (!problem.empty()) problems.push_back(fmt::format("node {} {}", node.name, problem));
    if (!node.status) continue;
    if (node.status->replicas_size() > 0 &&
        node.membership.value_or(NodeMembership::kJoining) == NodeMembership::kJoining) {
      problems.push_back(
          fmt::format("node {} was initialized for a new cluster; stop it, empty its data directory, and run "
                      "`tideline add-node` and `tideline join`",
                      node.name));
      continue;
    }
    if (node.status->is_clock_wrong()) problems.push_back(describe_wrong_clock(node));
    if (node.status->is_time_unknown()) {
      problems.push_back(fmt::format(
          "node {} does not know the time, because it hears no majority of sites whose clocks agree",
          node.name));
    }
    if (node.status->outage() != v1::NodeStatus::NO_OUTAGE) {
      problems.push_back(
          fmt::format("node {} is not serving: {}", node.name, describe_outage(node.status->outage())));
    }
    if (node.status->certificate_remaining_seconds() < 0)
      problems.push_back(fmt::format("node {} has an expired certificate or authority", node.name));
    if (const uint64_t count = node.status->unreleased_shard_count(); count > 0) {
      problems.push_back(fmt::format(
          "node {} waits for the leaders of {} shards without a copy on it to confirm that it holds no vote",
          node.name, count));
    }
    if (node.status->is_disk_space_low() && !node.status->replicas().empty())
      problems.push_back(
          fmt::format("node {} is short of disk space, so its shards refuse new data", node.name));
    list_replica_problems(node, shards, problems);
  }
  if (!has_answer()) return problems;
  const bool are_nodes_healthy = problems.empty();
  for (const ShardReport& shard : shards) {
    if (shard.is_blocking()) problems.push_back(describe_blocking_shard(shard, nodes));
    // Without the topology, replicas may be on nodes that were not asked.
    if (are_nodes_healthy && !shard.preferred_leader.empty() && shard.replicas.size() < kReplicaCount) {
      problems.push_back(
          fmt::format("shard {} has {} of {} replicas", shard.shard, shard.replicas.size(), kReplicaCount));
    }
  }
  if (topology) std::ranges::move(list_residency_violations(*topology), std::back_inserter(problems));
  list_failed_access_reloads(nodes, problems);
  return problems;
}

std::vector<std::string> ClusterStatus::list_warnings() const {
  std::vector<std::string> warnings(moves.delays().begin(), moves.delays().end());
  for (ShardId shard = 0; topology && shard < topology->shards.size(); ++shard) {
    const ShardSplit* split = topology->splits.find_split(shard);
    if (split == nullptr || !topology->shards[shard].is_split_unreported) continue;
    warnings.push_back(
        fmt::format("shard {} is from a `tideline split-shard` of shard {} that has not finished; repeat "
                    "that command if it has failed",
                    shard, split->parent));
  }
  for (const NodeReport& node : nodes) {
    if (node.is_drained && node.membership == NodeMembership::kActive) {
      warnings.push_back(fmt::format(
          "node {} is drained; run `tideline remove-node`, or `tideline drain-node --cancel`", node.name));
    }
    if (node.is_inactive()) warnings.push_back(describe_inactive_node(node));
    if (node.status && node.status->is_disk_space_low() && node.status->replicas().empty())
      warnings.push_back(fmt::format("node {} is short of disk space, so it gets no copies", node.name));
    if (!node.status || !node.status->has_certificate_remaining_seconds()) continue;
    const std::chrono::seconds remaining_time(node.status->certificate_remaining_seconds());
    if (remaining_time.count() < 0 || remaining_time > kCertificateWarningPeriod) continue;
    warnings.push_back(fmt::format("the certificate of node {} or of its authority expires within {} days",
                                   node.name, std::chrono::ceil<std::chrono::days>(remaining_time).count()));
  }
  return warnings;
}

std::string get_impairment_name(const v1::ReplicaStatus& replica) {
  return absl::AsciiStrToLower(v1::ReplicaStatus::Impairment_Name(replica.impairment()));
}

ClusterStatus merge_node_reports(std::vector<NodeReport> nodes, const Topology* topology) {
  size_t shard_count = topology != nullptr ? topology->shards.size() : 0;
  for (const NodeReport& node : nodes) {
    if (node.status && topology == nullptr)
      shard_count = std::max<size_t>(shard_count, node.status->shards_size());
  }
  std::vector<ShardReport> shards(shard_count);
  for (const NodeReport& node : nodes) {
    // A node that was initialized instead of joined reports replicas that the cluster does not have.
    if (node.status && node.membership.value_or(NodeMembership::kJoining) != NodeMembership::kJoining)
      merge_node_status(node, shards);
  }
  for (ShardId id = 0; id < shards.size(); ++id) {
    shards[id].shard = id;
    if (topology != nullptr)
      shards[id].preferred_leader = topology->nodes[topology->shards[id].replicas[0]].name;
    determine_leader(nodes, shards[id]);
  }
  return {std::move(nodes), std::move(shards)};
}

}  // namespace tideline
