#include "admin/retention_client.h"

#include <fmt/format.h>
#include <grpcpp/grpcpp.h>

#include <future>
#include <thread>

#include "admin/admin_credentials.h"
#include "admin/admin_rpc.h"
#include "admin/topology_client.h"
#include "base/clock.h"
#include "config/units.h"
#include "rpc/channel_target.h"
#include "tideline/v1/retention.grpc.pb.h"
#include "tideline/v1/tideline.grpc.pb.h"

namespace tideline {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(3);
constexpr Duration kUpdatePollInterval = std::chrono::milliseconds(200);
constexpr Duration kPurgePollInterval = std::chrono::seconds(1);
constexpr int kReconnectDelayMs = 500;

std::shared_ptr<grpc::Channel> create_channel(const std::string& address,
                                              const std::shared_ptr<grpc::ChannelCredentials>& credentials) {
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, kReconnectDelayMs);
  return grpc::CreateCustomChannel(make_channel_target(address), credentials, arguments);
}

// Throws if a repeated call would fail too.
template <typename Stub, typename Request, typename Response>
grpc::Status call_node(const std::string& node_name, const std::shared_ptr<grpc::Channel>& channel,
                       grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Response*),
                       const Request& request, Response& response) {
  grpc::Status status = call_method(channel, method, request, response, kCallTimeout);
  if (!is_refusal(status)) return status;
  throw std::runtime_error(fmt::format(
      "{} refused the request: {}", node_name,
      status.error_code() == grpc::UNIMPLEMENTED ? "its release has no retention" : status.error_message()));
}

void add_replica(const std::string& node_name, const v1::NodeRetention::Replica& message,
                 ClusterRetention& cluster) {
  ReplicaRetention replica{node_name};
  if (message.shard() >= cluster.shards.size() || !decode(message.settings(), replica.settings) ||
      !decode(message.horizons(), replica.horizons) || !decode(message.purged_scope(), replica.purged_scope))
    throw std::runtime_error(fmt::format("the retention that {} reports is malformed", node_name));
  cluster.settings.merge_settings(replica.settings);
  cluster.horizons.merge_horizons(replica.horizons);
  cluster.clock = std::max(cluster.clock, message.leader_clock());
  cluster.trusted_clock = std::max(cluster.trusted_clock, message.trusted_clock());
  PurgeScope& purged = cluster.purged_scope;
  purged = {std::min(purged.write_clock, replica.purged_scope.write_clock),
            std::min(purged.result_clock, replica.purged_scope.result_clock)};
  if (message.has_untimed_write_age_us()) {
    cluster.untimed_write_age = std::min(cluster.untimed_write_age.value_or(Duration::max()),
                                         Duration(message.untimed_write_age_us()));
  }
  cluster.shards[message.shard()].push_back(std::move(replica));
}

bool covers_settings(RetentionSettings logged, const RetentionSettings& settings) {
  const RetentionSettings previous = logged;
  logged.merge_settings(settings);
  return logged == previous;
}

// The log has the deadline of an erasure only from cluster version 6 on.
bool may_postpone_erasure(const ClusterRetention& current, const RetentionPolicy& policy) {
  const uint64_t erasure_clock = current.settings.erasure_clock;
  const uint64_t previous_us = current.settings.policy.get_effective_result_duration();
  const uint64_t duration_us = policy.get_effective_result_duration();
  if (current.cluster_version >= kVersion6 || erasure_clock == 0 || previous_us == 0 ||
      (duration_us != 0 && duration_us <= previous_us))
    return false;
  return std::ranges::any_of(current.shards, [&](const std::vector<ReplicaRetention>& replicas) {
    return std::ranges::none_of(replicas, [&](const ReplicaRetention& replica) {
      return replica.horizons.results.has_expired(erasure_clock);
    });
  });
}

}  // namespace

struct RetentionClient::NodeAnswer {
  std::string node_name;
  grpc::Status status;
  v1::NodeRetention retention;
  std::optional<Topology> topology;
};

RetentionClient::RetentionClient(const ClusterConfig& config, const std::string& identity)
    : cluster_id_(config.cluster_id),
      credentials_(make_admin_credentials(config.tls_directory, identity, config.access)) {
  for (const NodeConfig& node : config.nodes)
    nodes_.push_back({node.name, create_channel(node.client.advertised.to_string(), credentials_)});
}

RetentionClient::RetentionClient(const std::vector<std::string>& endpoints,
                                 const std::filesystem::path& tls_directory, const std::string& identity)
    : credentials_(make_admin_credentials(tls_directory, identity)) {
  grpc::Status status;
  for (const std::string& endpoint : endpoints) {
    const std::shared_ptr<grpc::Channel> channel = create_channel(endpoint, credentials_);
    v1::ClusterDescription description;
    status = call_node(endpoint, channel, &v1::Tideline::Stub::Describe, v1::DescribeRequest(), description);
    if (!status.ok()) continue;
    cluster_id_ = description.cluster_id();
    for (const v1::ClusterDescription::Node& node : description.nodes()) {
      const bool has_answered = node.name() == description.node_name();
      nodes_.push_back(
          {node.name(), has_answered ? channel : create_channel(node.client_address(), credentials_)});
    }
    return;
  }
  throw std::runtime_error(fmt::format("no endpoint answers: {}", describe_failure(status)));
}

bool RetentionClient::adopt_topology(const Topology& topology) const {
  if (topology.version < min_topology_version_) return false;
  min_topology_version_ = topology.version + 1;
  cluster_version_ = topology.cluster_version;
  for (const Topology::Node& node : topology.nodes) {
    if (node.is_active() && std::ranges::count(nodes_, node.name, &Node::name) == 0)
      nodes_.push_back({node.name, create_channel(node.client_address, credentials_), /*is_active=*/false});
  }
  bool has_changed = false;
  for (Node& node : nodes_) {
    const NodeId id = topology.find_node(node.name);
    const bool is_active = id != kNoNode && topology.nodes[id].is_active();
    has_changed |= std::exchange(node.is_active, is_active) != is_active;
  }
  return has_changed;
}

std::vector<RetentionClient::NodeAnswer> RetentionClient::fetch_answers() const {
  v1::GetRetentionRequest request;
  request.set_cluster_id(cluster_id_);
  const auto fetch_answer = [&](const Node& node) {
    NodeAnswer answer{node.name};
    answer.status =
        call_node(node.name, node.channel, &v1::Retention::Stub::GetRetention, request, answer.retention);
    if (!answer.status.ok()) return answer;
    absl::StatusOr<TopologyReport> report =
        fetch_topology_report(node.channel, min_topology_version_, kCallTimeout);
    if (report.ok()) answer.topology = std::move(report->topology);
    return answer;
  };
  while (true) {
    std::vector<std::future<NodeAnswer>> calls;
    for (const Node& node : nodes_) {
      if (node.is_active) calls.push_back(std::async(std::launch::async, fetch_answer, node));
    }
    std::vector<NodeAnswer> answers(calls.size());
    std::ranges::transform(calls, answers.begin(), &std::future<NodeAnswer>::get);
    bool have_nodes_changed = false;
    for (const NodeAnswer& answer : answers)
      have_nodes_changed |= answer.topology && adopt_topology(*answer.topology);
    if (!have_nodes_changed) return answers;
  }
}

std::optional<ClusterRetention> RetentionClient::query_nodes(std::string& cause) const {
  ClusterRetention cluster{.purged_scope = {UINT64_MAX, UINT64_MAX}};
  std::vector<bool> has_leader;
  for (const auto& [node_name, status, retention, topology] : fetch_answers()) {
    if (!status.ok()) {
      cluster.node_errors.push_back(
          fmt::format("{} does not answer: {}", node_name, describe_failure(status)));
      continue;
    }
    // The purge of any replica also removes those epochs.
    if (retention.replicas().empty() && retention.has_deleted_epochs())
      cluster.unverified_data = fmt::format("{} still has the log of its former replicas", node_name);
    cluster.shards.resize(std::max<size_t>(cluster.shards.size(), retention.shard_count()));
    has_leader.resize(cluster.shards.size());
    for (const v1::NodeRetention::Replica& replica : retention.replicas()) {
      add_replica(node_name, replica, cluster);
      if (replica.has_leader_clock()) has_leader[replica.shard()] = true;
    }
  }
  cluster.cluster_version = cluster_version_;
  for (size_t shard = 0; shard < cluster.shards.size(); ++shard) {
    if (cluster.shards[shard].size() < kReplicaCount)
      cluster.unverified_data = fmt::format("a replica of shard {} is missing", shard);
  }
  // A node keeps its files while it is down, even if other nodes have replaced its copies.
  if (!cluster.node_errors.empty())
    cluster.unverified_data = fmt::to_string(fmt::join(cluster.node_errors, "; "));
  if (!cluster.unverified_data.empty()) cluster.purged_scope = {};
  const auto leaderless = std::find(has_leader.begin(), has_leader.end(), false);
  if (!has_leader.empty() && leaderless == has_leader.end()) return cluster;
  cause = has_leader.empty() ? cluster.node_errors.front()
                             : fmt::format("shard {} has no leader", leaderless - has_leader.begin());
  return std::nullopt;
}

ClusterRetention RetentionClient::poll_nodes(Duration timeout, Duration interval,
                                             const WaitCause& find_cause) const {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    std::string cause;
    if (std::optional<ClusterRetention> cluster = query_nodes(cause)) {
      cause = find_cause(*cluster);
      if (cause.empty()) return *std::move(cluster);
    }
    if (std::chrono::steady_clock::now() >= deadline)
      throw std::runtime_error(fmt::format("timeout after {}: {}", format_duration(timeout), cause));
    std::this_thread::sleep_for(interval);
  }
}

ClusterRetention RetentionClient::fetch_retention(Duration timeout) const {
  return poll_nodes(timeout, kUpdatePollInterval, [](const ClusterRetention&) { return ""; });
}

bool RetentionClient::send_settings(const RetentionSettings& settings) const {
  v1::UpdateRetentionRequest request;
  request.set_cluster_id(cluster_id_);
  request.set_settings(encode(settings));
  for (const Node& node : nodes_) {
    v1::UpdateRetentionResponse response;
    if (node.is_active &&
        call_node(node.name, node.channel, &v1::Retention::Stub::UpdateRetention, request, response).ok())
      return true;
  }
  return false;
}

void RetentionClient::check_update_access() const {
  if (!send_settings({})) throw std::runtime_error("no node answers");
}

std::string RetentionClient::send_missing_settings(const ClusterRetention& cluster,
                                                   const RetentionSettings& settings) const {
  const auto has_logged = [&](const ReplicaRetention& replica) {
    return covers_settings(replica.settings, settings);
  };
  for (size_t shard = 0; shard < cluster.shards.size(); ++shard) {
    if (std::ranges::any_of(cluster.shards[shard], has_logged)) continue;
    send_settings(settings);
    return fmt::format("shard {} has not logged the request, which may still take effect", shard);
  }
  return "";
}

void RetentionClient::update_settings(const RetentionSettings& settings, Duration timeout) const {
  poll_nodes(timeout, kUpdatePollInterval,
             [&](const ClusterRetention& cluster) { return send_missing_settings(cluster, settings); });
}

void RetentionClient::set_policy(const ClusterRetention& current, RetentionPolicy policy, Duration timeout,
                                 uint64_t confirmed_clock) const {
  check_policy_change(current, policy);
  const RetentionPolicy& previous = current.settings.policy;
  policy.version = previous.version + 1;
  // This machine's clock may have jumped together with those of the nodes.
  policy.start_clock = std::max(current.trusted_clock, confirmed_clock);
  // Leaders of release 0.3.0 have no trusted clock before their first policy.
  if (policy.start_clock == 0 && previous.version == 0) policy.start_clock = read_wall_clock().count();
  bool has_taken_effect = false;
  const auto find_cause = [&](const ClusterRetention& cluster) {
    const RetentionPolicy& latest = cluster.settings.policy;
    has_taken_effect |= latest == policy;
    if (latest.version == policy.version && latest != policy)
      throw std::runtime_error(
          "nothing was changed, because another command has just changed the retention; repeat this one");
    if (latest.version > policy.version && !has_taken_effect)
      throw std::runtime_error(
          "other commands have changed the retention at the same time; `retention show` tells whether it has "
          "this change");
    return send_missing_settings(cluster, {.policy = policy});
  };
  const ClusterRetention cluster = poll_nodes(timeout, kUpdatePollInterval, find_cause);
  if (const std::string error = find_plain_item_error(cluster, policy); !error.empty())
    throw std::runtime_error("the policy is set, but " + error);
}

void RetentionClient::wait_until_purged(const PurgeScope& scope, Duration timeout) const {
  poll_nodes(timeout, kPurgePollInterval, [&](const ClusterRetention& cluster) -> std::string {
    if (!cluster.unverified_data.empty()) return cluster.unverified_data + "; the purge continues";
    for (size_t shard = 0; shard < cluster.shards.size(); ++shard) {
      for (const ReplicaRetention& replica : cluster.shards[shard]) {
        if (replica.purged_scope.write_clock < scope.write_clock ||
            replica.purged_scope.result_clock < scope.result_clock)
          return fmt::format("{} has not finished shard {}; the purge continues", replica.node_name, shard);
      }
    }
    return "";
  });
}

std::string find_plain_item_error(const ClusterRetention& cluster, const RetentionPolicy& policy) {
  for (size_t shard = 0; shard < cluster.shards.size(); ++shard) {
    const auto get_clock = [](const ReplicaRetention& replica) { return replica.horizons.clock; };
    const HistoryScope& scope =
        std::ranges::max_element(cluster.shards[shard], {}, get_clock)->horizons.history_scope;
    for (const HistoryPolicy& history : policy.history) {
      const std::string* plain_prefix = scope.find_conflict(history);
      if (plain_prefix == nullptr) continue;
      return fmt::format(
          "the history {:?} cannot expire on shard {}, where PUT, APPEND or ADD may have written items that "
          "end "
          "like a stamp {}. If all items with this history prefix that end with a time in microseconds and 8 "
          "more bytes may expire, set it with --include-plain-items",
          history.prefix, shard,
          plain_prefix->empty() ? "under any prefix, as in data from a release before 0.3.0"
                                : fmt::format("and start with {:?}", *plain_prefix));
    }
  }
  return {};
}

void check_policy_change(const ClusterRetention& current, const RetentionPolicy& policy) {
  if (const std::string error = find_policy_error(policy); !error.empty()) throw std::runtime_error(error);
  if (const std::string error = find_plain_item_error(current, policy); !error.empty())
    throw std::runtime_error(error);
  if (may_postpone_erasure(current, policy)) {
    throw std::runtime_error(
        "a longer retention of results would postpone the pending erasure. Wait until its results have "
        "expired, or "
        "run finalize-upgrade, after which an erasure keeps its own deadline");
  }
  Horizons horizons = current.horizons;
  for (const HistoryPolicy& history : policy.history) horizons.get_history_horizon(history.prefix);
  if (horizons.history.size() > kMaxHistoryPrefixCount) {
    throw std::runtime_error(fmt::format("the cluster would have had {} history prefixes; the limit is {}",
                                         horizons.history.size(), kMaxHistoryPrefixCount));
  }
  if (current.horizons.request_ids.clock != 0) return;
  if (const std::string error = find_untimed_write_error(policy, current.untimed_write_age); !error.empty())
    throw std::runtime_error(error);
}

}  // namespace tideline
