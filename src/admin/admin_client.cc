#include "admin/admin_client.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <grpcpp/grpcpp.h>

#include <algorithm>
#include <future>
#include <set>
#include <thread>

#include "admin/admin_credentials.h"
#include "admin/admin_rpc.h"
#include "admin/move_status.h"
#include "admin/resend_timer.h"
#include "admin/topology_client.h"
#include "config/units.h"
#include "rpc/metadata_keys.h"
#include "tideline/v1/topology.grpc.pb.h"

namespace tideline {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = std::chrono::milliseconds(50);
constexpr Duration kMovePollInterval = std::chrono::milliseconds(250);
constexpr Duration kRequestTimeout = std::chrono::seconds(2);
// The read includes a round trip between sites, and may wait for a change.
constexpr Duration kStoredTopologyTimeout = std::chrono::seconds(10);
// Several times what an epoch needs to reach every store, at the longest round trip between two regions.
constexpr Duration kCatchUpTimeout = std::chrono::seconds(2);
constexpr size_t kMaxReportedCauseCount = 4;

void check_not_refused(const grpc::Status& result, const NodeReport& node) {
  if (!is_refusal(result)) return;
  throw std::runtime_error(fmt::format("node {} refused the request: {}", node.name, result.error_message()));
}

std::string describe_unexpected_node(const v1::NodeStatus& status) {
  return fmt::format("node {} of cluster {} answers there", status.node_name(), status.cluster_id());
}

// Calls `list_causes` until it returns no cause of further waiting. It may advance `*start_time`, from which
// the timeout then counts.
void poll_until_done(Duration timeout, std::string_view goal,
                     const std::function<std::vector<std::string>()>& list_causes,
                     const Clock::time_point* start_time = nullptr) {
  const Clock::time_point call_time = Clock::now();
  for (auto causes = list_causes(); !causes.empty(); causes = list_causes()) {
    if (Clock::now() - (start_time != nullptr ? *start_time : call_time) >= timeout) {
      if (causes.size() > kMaxReportedCauseCount) {
        causes[kMaxReportedCauseCount] = fmt::format("and {} more", causes.size() - kMaxReportedCauseCount);
        causes.resize(kMaxReportedCauseCount + 1);
      }
      throw std::runtime_error(fmt::format("timeout after {} waiting for {}: {}", format_duration(timeout),
                                           goal, fmt::join(causes, "; ")));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

// A client without a topology knows the shards only from the nodes that answer.
std::vector<std::string> list_causes_of_missing_shards(const ClusterStatus& status) {
  std::vector<std::string> causes = status.list_problems();
  causes.emplace_back("no node has reported the shards");
  return causes;
}

// A leader that has not received the request may be about to return the shard to its home.
bool has_accepted_move(const v1::NodeStatus& target, ShardId shard) {
  const auto replica = std::ranges::find(target.replicas(), uint32_t{shard}, &v1::ReplicaStatus::shard);
  if (replica == target.replicas().end() || replica->role() != v1::ReplicaStatus::LEADER) return false;
  return replica->is_pinned();
}

// Returns the nodes of `topology` that are not removed, and that `reports` lacks.
std::vector<NodeReport> list_other_nodes(const Topology& topology, const std::vector<NodeReport>& reports) {
  std::vector<NodeReport> nodes;
  for (const Topology::Node& node : topology.nodes) {
    if (!node.is_removed() && std::ranges::count(reports, node.name, &NodeReport::name) == 0)
      nodes.push_back({node.name, topology.sites[node.site].name, node.client_address});
  }
  return nodes;
}

// Drops the removed nodes.
void set_memberships(const Topology& topology, std::vector<NodeReport>& reports) {
  for (NodeReport& report : reports) {
    const NodeId node = topology.find_node(report.name);
    report.membership = node == kNoNode ? std::nullopt : std::optional(topology.nodes[node].membership);
    if (node == kNoNode) continue;
    report.is_draining = topology.nodes[node].is_draining;
    report.is_drained = topology.nodes[node].is_drained;
    report.may_hold_copies = std::ranges::any_of(
        topology.shards, [&](const Topology::Shard& shard) { return shard.may_hold_copy(node); });
  }
  std::erase_if(reports,
                [](const NodeReport& report) { return report.membership == NodeMembership::kRemoved; });
}

}  // namespace

AdminClient::AdminClient(const ClusterConfig& config, const std::string& identity)
    : cluster_id_(config.cluster_id),
      topology_(config.make_topology()),
      credentials_(make_admin_credentials(config.tls_directory, identity, config.access)) {
  for (const NodeConfig& node : config.nodes) {
    nodes_.push_back({node.name, config.sites[node.site].name, node.client.advertised.to_string()});
  }
}

AdminClient::AdminClient(const std::vector<std::string>& endpoints,
                         const std::filesystem::path& tls_directory, const std::string& identity)
    : credentials_(make_admin_credentials(tls_directory, identity)) {
  for (const std::string& endpoint : endpoints) nodes_.push_back({endpoint, "", endpoint});
}

template <typename Stub, typename Request, typename Response>
grpc::Status AdminClient::call_node(const NodeReport& node,
                                    grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&,
                                                                 Response*),
                                    const Request& request, Response& response) const {
  return call_method(create_admin_channel(node.address, credentials_), method, request, response,
                     kRequestTimeout);
}

NodeReport AdminClient::fetch_node_report(NodeReport node, Duration timeout) const {
  const auto deadline = std::chrono::system_clock::now() + timeout;
  v1::NodeStatus status;
  std::shared_ptr<grpc::Channel> channel;
  const auto fetch_status = [&] {
    channel = create_admin_channel(node.address, credentials_);
    grpc::ClientContext context;
    context.set_deadline(deadline);
    grpc::Status result = v1::Admin::NewStub(channel)->GetStatus(&context, {}, &status);
    node.has_unresponsive_worker = context.GetServerTrailingMetadata().contains(kUnresponsiveWorkerKey);
    return result;
  };
  grpc::Status result = fetch_status();
  // gRPC 1.51 now and then fails a connection in progress with an unrelated errno, such as ENOENT.
  if (result.error_code() == grpc::UNAVAILABLE && !node.has_unresponsive_worker) result = fetch_status();
  if (!result.ok()) {
    node.error = describe_failure(result);
  } else if (topology_ && (status.cluster_id() != cluster_id_ || status.node_name() != node.name)) {
    node.error = describe_unexpected_node(status);
  } else {
    node.name = status.node_name();
    node.site = status.site();
    node.topology_version = update_topology(channel, status.cluster_id(), timeout);
    node.status = std::move(status);
  }
  return node;
}

void AdminClient::fetch_node_reports(const std::vector<NodeReport>& nodes, Duration timeout,
                                     std::vector<NodeReport>& reports) const {
  std::vector<std::future<NodeReport>> futures;
  futures.reserve(nodes.size());
  for (const NodeReport& node : nodes)
    futures.push_back(std::async(std::launch::async, &AdminClient::fetch_node_report, this, node, timeout));
  for (std::future<NodeReport>& future : futures) reports.push_back(future.get());
}

uint64_t AdminClient::update_topology(const std::shared_ptr<grpc::Channel>& channel,
                                      const std::string& cluster_id, Duration timeout) const {
  std::unique_lock lock(stored_topology_mutex_);
  const auto get_min_version = [&]() -> uint64_t {
    return stored_topologies_.contains(cluster_id) ? stored_topologies_[cluster_id].version + 1 : 0;
  };
  const uint64_t min_version = get_min_version();
  lock.unlock();
  const TopologyReport report =
      fetch_topology_report(channel, min_version, timeout).value_or(TopologyReport());
  lock.lock();
  if (report.topology && report.version >= get_min_version())
    stored_topologies_[cluster_id] = *report.topology;
  return report.version;
}

std::optional<Topology> AdminClient::get_stored_topology() const {
  const std::lock_guard lock(stored_topology_mutex_);
  const auto entry = stored_topologies_.find(cluster_id_);
  return entry == stored_topologies_.end() ? std::nullopt : std::optional(entry->second);
}

NodeReport AdminClient::find_node_report(const ClusterStatus& status, const std::string& node_name) const {
  const auto known_node = std::ranges::find(status.nodes, node_name, &NodeReport::name);
  if (known_node != status.nodes.end()) return *known_node;
  for (const NodeReport& node : status.nodes) {
    if (!node.status) continue;
    v1::ClusterDescription description;
    if (!call_node(node, &v1::Tideline::Stub::Describe, {}, description).ok()) continue;
    const auto entry = std::ranges::find(description.nodes(), node_name, &v1::ClusterDescription::Node::name);
    if (entry == description.nodes().end()) continue;
    NodeReport report =
        fetch_node_report({node_name, entry->site(), entry->client_address()}, kRequestTimeout);
    if (!report.status || (report.name == node_name && report.status->cluster_id() == cluster_id_))
      return report;
    return {.name = node_name, .address = report.address, .error = describe_unexpected_node(*report.status)};
  }
  return {
      .name = node_name, .address = "an unknown address", .error = "no endpoint has described the cluster"};
}

template <typename Request, typename Response>
bool AdminClient::send_request(const ClusterStatus& status, const Request& request,
                               grpc::Status (v1::Admin::Stub::*method)(grpc::ClientContext*, const Request&,
                                                                       Response*)) const {
  const NodeReport* target = nullptr;
  for (const NodeReport& node : status.nodes) {
    if (!node.status || node.status->state() != v1::NodeStatus::SERVING) continue;
    if (target == nullptr || node.name == status.shards[request.shard()].leader) target = &node;
  }
  // The callers repeat the request until their timeout, and then report why the nodes do not serve.
  if (target == nullptr) return false;
  Response response;
  check_not_refused(call_node(*target, method, request, response), *target);
  return true;
}

ClusterStatus AdminClient::collect_status(Duration timeout) const {
  std::vector<NodeReport> reports;
  fetch_node_reports(nodes_, timeout, reports);
  for (NodeReport& node : reports) {
    if (!node.status) continue;
    if (cluster_id_.empty()) cluster_id_ = node.status->cluster_id();
    if (node.status->cluster_id() == cluster_id_) continue;
    node = {.name = node.address, .address = node.address, .error = describe_unexpected_node(*node.status)};
  }
  // Several endpoints can reach one node, whose replicas must count once.
  std::set<std::string> node_names;
  std::erase_if(reports,
                [&](const NodeReport& node) { return node.status && !node_names.insert(node.name).second; });
  std::optional<Topology> stored_topology = get_stored_topology();
  const Topology* topology = topology_ ? &*topology_ : nullptr;
  if (topology_ && stored_topology) {
    topology = &*stored_topology;
    fetch_node_reports(list_other_nodes(*topology, reports), timeout, reports);
    set_memberships(*topology, reports);
  }
  ClusterStatus status = merge_node_reports(std::move(reports), topology);
  status.topology = std::move(stored_topology);
  return status;
}

ClusterStatus AdminClient::assess_health() const {
  ClusterStatus first_status = collect_status();
  // The nodes answer at different times, so a sample can fall between two steps of a move.
  for (const auto end_time = Clock::now() + kCatchUpTimeout; !first_status.list_problems().empty();) {
    if (!first_status.has_moving_shard() || Clock::now() >= end_time) return first_status;
    std::this_thread::sleep_for(kPollInterval);
    first_status = collect_status();
  }
  const auto deadline = Clock::now() + kCatchUpTimeout;
  ClusterStatus status = first_status;
  status.require_epochs_of(first_status);
  for (bool is_last_poll = false; !is_last_poll && status.has_replica_behind();) {
    std::this_thread::sleep_for(kPollInterval);
    is_last_poll = Clock::now() >= deadline;
    status = collect_status();
    status.require_epochs_of(first_status);
  }
  return status;
}

ClusterStatus AdminClient::wait_until_healthy(Duration timeout, LeaderRequirement requirement,
                                              const std::function<void()>& on_poll) const {
  ClusterStatus status;
  poll_until_done(timeout, "a healthy cluster", [&] {
    on_poll();
    status = assess_health();
    std::vector<std::string> causes = status.list_problems();
    if (!causes.empty()) return causes;
    for (const ShardReport& shard : status.shards) {
      if (topology_ && requirement == LeaderRequirement::kPreferredNode &&
          shard.leader != shard.preferred_leader) {
        causes.push_back(
            fmt::format("shard {} is led by {}, not {}", shard.shard, shard.leader, shard.preferred_leader));
      } else if (shard.uninformed_node_count > 0) {
        causes.push_back(fmt::format("{} nodes do not know the leader of shard {}",
                                     shard.uninformed_node_count, shard.shard));
      }
    }
    return causes;
  });
  return status;
}

void AdminClient::fetch_moves(ClusterStatus& status, bool reads_stored_topology) const {
  if (status.shards.empty()) return;
  const auto leader = std::ranges::find(status.nodes, status.shards[0].leader, &NodeReport::name);
  if (leader == status.nodes.end()) return;
  v1::GetMovesRequest request;
  request.set_reads_stored_topology(reads_stored_topology);
  const grpc::Status result =
      call_method(create_admin_channel(leader->address, credentials_), &v1::TopologyAdmin::Stub::GetMoves,
                  request, status.moves, reads_stored_topology ? kStoredTopologyTimeout : kRequestTimeout);
  if (!result.ok()) status.moves.Clear();
}

ClusterStatus AdminClient::wait_until_settled(Duration timeout, const std::function<void()>& on_poll) const {
  ClusterStatus status;
  poll_until_done(timeout, "a healthy cluster without moves", [&] {
    on_poll();
    status = assess_health();
    fetch_moves(status);
    std::vector<std::string> causes = status.list_problems();
    if (causes.empty() && is_settled(status)) fetch_moves(status, /*reads_stored_topology=*/true);
    if (is_settled(status)) return causes;
    std::this_thread::sleep_for(kMovePollInterval);
    std::string summary(absl::StripTrailingAsciiWhitespace(format_move_summary(status)));
    if (summary.empty()) summary = status.moves.planning_obstacle();
    if (summary.empty() && status.moves.has_controller()) summary = "the topology has just changed";
    causes.push_back(summary.empty() ? "the controller, beside the leader of shard 0, has not answered"
                                     : summary);
    return causes;
  });
  return status;
}

void AdminClient::move_leader(ShardId shard, const std::string& node_name, Duration timeout) const {
  v1::MoveLeaderRequest request;
  request.set_shard(shard);
  request.set_node_name(node_name);
  ResendTimer resend_timer;
  poll_until_done(timeout, fmt::format("node {} to lead shard {}", node_name, shard), [&] {
    const ClusterStatus status = collect_status();
    if (status.shards.empty()) return list_causes_of_missing_shards(status);
    const std::string& leader = status.get_shard(shard).leader;
    std::vector<std::string> causes = status.list_problems();
    if (leader == node_name) {
      const NodeReport target = find_node_report(status, node_name);
      if (target.status && has_accepted_move(*target.status, shard)) return std::vector<std::string>();
      if (!target.status) {
        causes.insert(causes.begin(),
                      fmt::format("node {} cannot confirm the move, because it is unreachable at {}: {}",
                                  node_name, target.address, target.error));
      }
    }
    if (resend_timer.is_due() && send_request(status, request, &v1::Admin::Stub::MoveLeader)) {
      resend_timer.record_send();
    }
    if (!leader.empty()) causes.insert(causes.begin(), "the leader is " + leader);
    return causes;
  });
}

void AdminClient::flush_write_buffers(Duration timeout) const {
  poll_until_done(timeout, "empty write buffers", [&] {
    std::vector<std::string> causes;
    for (const NodeReport& node : collect_status().nodes) {
      if (node.is_inactive()) continue;
      if (!node.status) {
        causes.push_back(fmt::format("node {}: {}", node.name, node.error));
        continue;
      }
      v1::RequestFlushResponse response;
      const grpc::Status result = call_node(node, &v1::Admin::Stub::RequestFlush, {}, response);
      check_not_refused(result, node);
      if (!result.ok()) {
        causes.push_back(fmt::format("node {}: {}", node.name, describe_failure(result)));
      } else if (response.write_buffer_bytes() > 0) {
        causes.push_back(fmt::format("node {} buffers {} bytes", node.name, response.write_buffer_bytes()));
      }
    }
    return causes;
  });
}

std::vector<ReplicaComparison> AdminClient::compare_replicas(const std::vector<ShardId>& shards,
                                                             Duration timeout,
                                                             const ComparisonProgress& progress) const {
  ReplicaComparer comparer(shards);
  Clock::time_point start_time = Clock::now();
  const auto advance_comparisons = [&] {
    const ClusterStatus status = collect_status();
    if (status.shards.empty()) return list_causes_of_missing_shards(status);
    comparer.record_status(status);
    const std::vector<ShardId> pending_shards = comparer.list_pending_shards();
    if (progress.extends_timeout && comparer.has_running_digest(status)) start_time = Clock::now();
    if (progress.on_poll) progress.on_poll(comparer.get_comparisons(), pending_shards);
    if (pending_shards.empty()) return std::vector<std::string>();

    std::vector<std::string> causes = status.list_problems();
    const bool has_only_healthy_endpoints = !topology_ && causes.empty();
    for (const ShardId shard : pending_shards) {
      const size_t replica_count = status.shards[shard].replicas.size();
      if (has_only_healthy_endpoints && replica_count < kReplicaCount) {
        throw std::runtime_error(fmt::format(
            "the endpoints have {} of the {} replicas of shard {}; pass an --endpoint for each, or --config",
            replica_count, kReplicaCount, shard));
      }
      causes.push_back(
          fmt::format("shard {} lacks a digest from one of its {} replicas", shard, kReplicaCount));
    }
    comparer.request_digests(status, [&](ShardId shard) {
      v1::RequestDigestRequest request;
      request.set_shard(shard);
      return send_request(status, request, &v1::Admin::Stub::RequestDigest);
    });
    return causes;
  };
  poll_until_done(timeout, "digests", advance_comparisons, &start_time);
  std::vector<ReplicaComparison> comparisons = comparer.get_comparisons();
  std::ranges::sort(comparisons, {}, &ReplicaComparison::shard);
  return comparisons;
}

}  // namespace tideline
