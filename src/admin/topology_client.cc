#include "admin/topology_client.h"

#include <fmt/format.h>
#include <grpcpp/grpcpp.h>

#include <future>
#include <set>
#include <thread>

#include "admin/admin_credentials.h"
#include "admin/admin_rpc.h"
#include "base/clock.h"
#include "config/active_config.h"
#include "config/stored_config.h"
#include "config/units.h"
#include "model/shard_split.h"
#include "tideline/v1/topology.grpc.pb.h"

namespace tideline {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(50);
constexpr Duration kMovePollInterval = std::chrono::milliseconds(250);
constexpr Duration kReadTimeout = std::chrono::seconds(2);
// A command polls about ten times, and would otherwise wait kReadTimeout for a paused node each time.
constexpr Duration kSilentNodeDelay = std::chrono::seconds(10);
// After this long, another node is asked to make a change.
constexpr Duration kChangeTimeout = std::chrono::seconds(10);
// Several times what connected nodes need to pass on a version. One that is cut off gets it when it returns.
constexpr Duration kPropagationTimeout = std::chrono::seconds(5);
// Longer than a planned stop.
constexpr Duration kStopTimeout = std::chrono::seconds(20);
// Longer than a node reports an outdated reader after its last call.
constexpr Duration kOutdatedReaderTimeout = std::chrono::seconds(15);

std::string describe_ignored_field(std::string_view field) {
  return fmt::format(
      "a node of an earlier release has made the change without {}; upgrade all nodes, and repeat the "
      "command",
      field);
}

}  // namespace

absl::StatusOr<TopologyReport> fetch_topology_report(const std::shared_ptr<grpc::Channel>& channel,
                                                     uint64_t min_version, Duration timeout) {
  v1::GetTopologyRequest request;
  request.set_min_version(min_version);
  request.set_newest_cluster_version(kNewestClusterVersion);
  v1::TopologyResponse response;
  const grpc::Status status =
      call_method(channel, &v1::TopologyAdmin::Stub::GetTopology, request, response, timeout);
  if (status.error_code() == grpc::PERMISSION_DENIED)
    return absl::PermissionDeniedError(status.error_message());
  if (status.error_code() == grpc::DEADLINE_EXCEEDED)
    return absl::DeadlineExceededError(describe_failure(status));
  if (!status.ok()) return absl::UnavailableError(describe_failure(status));
  return TopologyReport{response.cluster_id(),
                        response.version(),
                        decode_topology(response.topology()),
                        static_cast<ClusterVersion>(response.newest_cluster_version()),
                        response.outdated_reader_address(),
                        response.requires_grants()};
}

TopologyClient::TopologyClient(ClusterConfig config, std::shared_ptr<grpc::ChannelCredentials> credentials)
    : config_(std::move(config)), credentials_(std::move(credentials)) {
  for (const NodeConfig& node : config_.nodes) endpoints_.push_back(node.client.advertised.to_string());
}

TopologyClient::TopologyClient(std::vector<std::string> endpoints,
                               std::shared_ptr<grpc::ChannelCredentials> credentials)
    : endpoints_(std::move(endpoints)), credentials_(std::move(credentials)) {}

std::optional<Topology> TopologyClient::find_topology() {
  poll_nodes();
  return topology_;
}

std::optional<Topology> TopologyClient::find_topology_for_node() {
  topology_.reset();
  std::map<ClusterIncarnation, std::vector<std::string>> addresses_by_incarnation;
  for (const auto& [address, report] : poll_nodes()) {
    if (!report.topology || !topology_) continue;
    if (report.topology->incarnation != kUnknownIncarnation)
      addresses_by_incarnation[report.topology->incarnation].push_back(address);
    if (topology_->cluster_version < kVersion6 && report.requires_grants) topology_->requires_grants = true;
  }
  if (addresses_by_incarnation.size() <= 1) return topology_;
  throw std::runtime_error(
      fmt::format("the nodes at {} belong to another cluster with the id {} than those at {}; stop the nodes "
                  "that have the "
                  "data directory of an earlier cluster",
                  fmt::join(addresses_by_incarnation.begin()->second, ", "), config_.cluster_id,
                  fmt::join(addresses_by_incarnation.rbegin()->second, ", ")));
}

Topology TopologyClient::require_topology(std::optional<Topology> (TopologyClient::*find)()) {
  // gRPC 1.51 now and then fails a connection in progress.
  for (int attempt = 0; attempt < 2; ++attempt) {
    if (std::optional<Topology> topology = (this->*find)()) return *std::move(topology);
  }
  throw std::runtime_error(denial_.empty() ? "no node of the cluster answers; " + last_error_ : denial_);
}

void TopologyClient::add_node(const NodeRegistration& node, Duration timeout) {
  v1::ChangeTopologyRequest request;
  v1::ChangeTopologyRequest::NewNode& target = *request.mutable_add_node();
  target.set_name(node.name);
  target.set_site(node.site);
  target.set_peer_address(node.peer_address);
  target.set_client_address(node.client_address);
  target.set_is_dedicated(node.is_dedicated);
  const Topology topology = change_topology(request, read_monotonic_clock() + timeout);
  if (topology.nodes.at(topology.find_node(node.name)).is_dedicated != node.is_dedicated)
    throw std::runtime_error(describe_ignored_field(fmt::format("`dedicated` of node {}", node.name)));
}

void TopologyClient::remove_node(const std::string& name, Duration timeout) {
  v1::ChangeTopologyRequest request;
  request.set_prepare_removal(name);
  change_topology(request, read_monotonic_clock() + timeout, name);
  wait_until_drained(name, timeout);
  request.set_stop_node(name);
  change_topology(request, read_monotonic_clock() + timeout, name);
  const Topology topology = topology_.value_or(Topology());
  const Topology::Node& node = topology.nodes.at(topology.find_node(name));
  const Time deadline = read_monotonic_clock() + kStopTimeout;
  while (
      !node.is_removed() && read_monotonic_clock() < deadline &&
      fetch_topology_report(create_admin_channel(find_address(node), credentials_), UINT64_MAX, kReadTimeout)
          .ok())
    std::this_thread::sleep_for(kPollInterval);
  request.set_remove_node(name);
  change_topology(request, read_monotonic_clock() + timeout, name);
}

ReplicaNodes TopologyClient::move_replica(const ReplicaMove& move, Duration timeout) {
  v1::ChangeTopologyRequest request;
  v1::ChangeTopologyRequest::ReplicaMove& target = *request.mutable_move_replica();
  target.set_shard(move.shard);
  target.set_source(move.source);
  target.set_target(move.target);
  target.set_makes_preferred_leader(move.makes_preferred_leader);
  return change_topology(request, read_monotonic_clock() + timeout).shards.at(move.shard).replicas;
}

ShardId TopologyClient::split_shard(uint32_t shard, Duration timeout) {
  const size_t shard_count = fetch_topology().shards.size();
  // A request for an unreported child could arrive after the acknowledgement, and split again.
  if (shard < shard_count) {
    if (const auto child = find_half(get_topology(), static_cast<ShardId>(shard), shard_count)) return *child;
  }
  v1::ChangeTopologyRequest request;
  request.mutable_split_shard()->set_shard(shard);
  request.mutable_split_shard()->set_shard_count(static_cast<uint32_t>(shard_count));
  const Topology topology = change_topology(request, read_monotonic_clock() + timeout);
  return find_half(topology, static_cast<ShardId>(shard), shard_count).value();
}

ShardId TopologyClient::split_partition(const std::string& partition, Duration timeout) {
  v1::ChangeTopologyRequest request;
  request.set_split_partition(partition);
  return change_topology(request, read_monotonic_clock() + timeout).find_shard(partition);
}

void TopologyClient::acknowledge_splits(const std::vector<ShardId>& children, Duration timeout) {
  if (children.empty()) return;
  v1::ChangeTopologyRequest request;
  request.mutable_acknowledge_splits()->mutable_shards()->Add(children.begin(), children.end());
  change_topology(request, read_monotonic_clock() + timeout);
}

void TopologyClient::unpin_shard(uint32_t shard, Duration timeout) {
  v1::ChangeTopologyRequest request;
  request.set_unpin_shard(shard);
  change_topology(request, read_monotonic_clock() + timeout);
}

void TopologyClient::drain_node(const std::string& name, Duration timeout) {
  v1::ChangeTopologyRequest request;
  request.set_drain_node(name);
  change_topology(request, read_monotonic_clock() + timeout);
}

void TopologyClient::cancel_drain(const std::string& name, Duration timeout) {
  v1::ChangeTopologyRequest request;
  request.set_cancel_drain(name);
  change_topology(request, read_monotonic_clock() + timeout);
}

void TopologyClient::wait_until_moved(ShardId shard, const ReplicaNodes& replicas, Duration timeout,
                                      const std::function<void()>& on_poll) {
  const auto list_sites = [](const Topology& topology, const ReplicaNodes& nodes) {
    std::set<SiteId> sites;
    for (const NodeId node : nodes) sites.insert(topology.nodes[node].site);
    return sites;
  };
  wait_for_topology(timeout, on_poll, [&](const Topology& topology) {
    const Topology::Shard& placement = topology.shards.at(shard);
    // Balancing may continue with a shard that is not pinned, but only within its sites.
    if (placement.is_pinned ? !std::ranges::is_permutation(placement.replicas, replicas)
                            : list_sites(topology, placement.replicas) != list_sites(topology, replicas)) {
      throw std::runtime_error(fmt::format(
          "the move of shard {} was cancelled or replaced; the log of shard 0's leader has the cause",
          shard));
    }
    return placement.is_moving() ? fmt::format("the move of shard {}, which continues", shard) : "";
  });
}

void TopologyClient::wait_until_drained(const std::string& name, Duration timeout,
                                        const std::function<void()>& on_poll) {
  wait_for_topology(timeout, on_poll, [&](const Topology& topology) -> std::string {
    const NodeId id = topology.find_node(name);
    if (is_removable(topology.nodes.at(id))) return {};
    if (!topology.nodes[id].is_draining)
      throw std::runtime_error(fmt::format("the drain of node {} was cancelled", name));
    const auto copy_count = std::ranges::count_if(
        topology.shards, [&](const Topology::Shard& shard) { return shard.may_hold_copy(id); });
    return copy_count > 0
               ? fmt::format("the drain of node {}, which has {} copies left and continues", name, copy_count)
               : fmt::format("every shard to confirm that node {} has no vote, which needs a leader of each",
                             name);
  });
}

void TopologyClient::wait_for_topology(Duration timeout, const std::function<void()>& on_poll,
                                       const std::function<std::string(const Topology&)>& describe_wait) {
  if (!topology_) fetch_topology();
  for (const Time deadline = read_monotonic_clock() + timeout;; poll_nodes()) {
    const std::string goal = describe_wait(get_topology());
    if (goal.empty()) return;
    if (read_monotonic_clock() >= deadline) {
      throw std::runtime_error(fmt::format("timeout after {} waiting for {}; see `tideline status`",
                                           format_duration(timeout), goal));
    }
    on_poll();
    std::this_thread::sleep_for(kMovePollInterval);
  }
}

void TopologyClient::set_permitted_sites(const std::map<std::string, std::vector<std::string>>& site_names,
                                         Duration timeout, const std::vector<std::string>& default_names) {
  v1::ChangeTopologyRequest request;
  auto& lists = *request.mutable_permit_sites()->mutable_by_home_site();
  for (const auto& [home_site, names] : site_names)
    lists[home_site].mutable_names()->Add(names.begin(), names.end());
  request.mutable_permit_sites()->mutable_default_sites()->mutable_names()->Add(default_names.begin(),
                                                                                default_names.end());
  const Topology topology = change_topology(request, read_monotonic_clock() + timeout);
  if (Topology expected = topology;
      !restrict_other_sites(expected, site_names, default_names).ok() || expected != topology)
    throw std::runtime_error(describe_ignored_field("the shards of the sites that the cluster file lacks"));
}

bool TopologyClient::finalize_upgrade(Duration timeout) {
  const ClusterVersion previous_version = fetch_topology().cluster_version;
  // Without a node of this command's release, the nodes must refuse the request too.
  ClusterVersion version =
      std::max<ClusterVersion>(previous_version, std::min<int>(previous_version + 1, kNewestClusterVersion));
  for (const auto& [address, report] : poll_nodes())
    version = std::max(version, report.newest_cluster_version);
  if (version > previous_version) wait_for_outdated_readers(std::min(timeout, kOutdatedReaderTimeout));
  v1::ChangeTopologyRequest request;
  request.set_raise_cluster_version(version);
  change_topology(request, read_monotonic_clock() + timeout);
  return version > previous_version;
}

void TopologyClient::wait_for_outdated_readers(Duration timeout) {
  for (const Time deadline = read_monotonic_clock() + timeout;;
       std::this_thread::sleep_for(kMovePollInterval)) {
    // Any node may be the only one with such a reader.
    retry_times_.clear();
    const std::map<std::string, TopologyReport> reports = poll_nodes();
    const auto entry = std::ranges::find_if(
        reports, [](const auto& report) { return !report.second.outdated_reader_address.empty(); });
    if (entry == reports.end()) return;
    if (read_monotonic_clock() >= deadline)
      throw std::runtime_error(fmt::format(
          "an archiver or a command of the previous release at {} is reading from {}; upgrade it first",
          entry->second.outdated_reader_address, entry->first));
  }
}

v1::MovesResponse TopologyClient::fetch_moves(const std::string& name) const {
  const NodeId node = get_topology().find_node(name);
  v1::MovesResponse response;
  if (node == kNoNode ||
      !call_method(create_admin_channel(find_address(get_topology().nodes[node]), credentials_),
                   &v1::TopologyAdmin::Stub::GetMoves, {}, response, kReadTimeout)
           .ok())
    return {};
  return response;
}

std::string TopologyClient::find_address(const Topology::Node& node) const {
  return find_client_address(config_, node);
}

std::map<std::string, TopologyReport> TopologyClient::poll_nodes() {
  std::set<std::string> addresses(endpoints_.begin(), endpoints_.end());
  if (topology_) {
    // The others do not run, or need not.
    if (!config_.nodes.empty()) addresses.clear();
    for (const Topology::Node& node : topology_->nodes) {
      if (node.is_active()) addresses.insert(find_address(node));
    }
  }
  const Time start_time = read_monotonic_clock();
  std::erase_if(retry_times_, [&](const auto& entry) { return entry.second <= start_time; });
  std::erase_if(addresses, [&](const std::string& address) { return retry_times_.contains(address); });
  const uint64_t min_version = topology_ ? topology_->version + 1 : 0;
  std::map<std::string, std::future<absl::StatusOr<TopologyReport>>> futures;
  for (const std::string& address : addresses) {
    futures[address] = std::async(std::launch::async, fetch_topology_report,
                                  create_admin_channel(address, credentials_), min_version, kReadTimeout);
  }
  std::map<std::string, TopologyReport> reports;
  denial_.clear();
  for (auto& [address, future] : futures) {
    const absl::StatusOr<TopologyReport> report = future.get();
    if (report.ok() && config_.cluster_id.empty()) config_.cluster_id = report->cluster_id;
    if (!report.ok()) {
      last_error_ = fmt::format("{}: {}", address, std::string(report.status().message()));
      if (absl::IsPermissionDenied(report.status())) denial_ = last_error_;
      if (absl::IsDeadlineExceeded(report.status())) retry_times_[address] = start_time + kSilentNodeDelay;
    } else if (report->cluster_id != config_.cluster_id) {
      last_error_ =
          fmt::format("{} belongs to cluster {}, not {}", address, report->cluster_id, config_.cluster_id);
    } else if (!report->topology && report->version >= min_version) {
      last_error_ = address + (report->version == 0 ? " has yet to learn the topology"
                                                    : " has a topology that this release cannot decode");
    } else {
      if (!topology_ || report->version > topology_->version) topology_ = report->topology;
      reports[address] = *report;
    }
  }
  if (reports.empty()) retry_times_.clear();
  return reports;
}

Topology TopologyClient::change_topology(v1::ChangeTopologyRequest request, Time deadline,
                                         const std::string& excluded_node) {
  const Topology topology = fetch_topology();
  request.set_cluster_id(config_.cluster_id);
  const NodeId excluded_id = topology.find_node(excluded_node);
  const std::string excluded_address =
      excluded_id == kNoNode ? "" : find_address(topology.nodes[excluded_id]);
  std::string cause = "no other node answers";
  for (size_t attempt = 0; attempt == 0 || read_monotonic_clock() < deadline; ++attempt) {
    std::map<std::string, TopologyReport> reports = poll_nodes();
    if (reports.size() > 1) reports.erase(excluded_address);
    if (!reports.empty()) {
      const std::string& address =
          std::next(reports.begin(), static_cast<int>(attempt % reports.size()))->first;
      v1::TopologyResponse response;
      const grpc::Status status = call_method(
          create_admin_channel(address, credentials_), &v1::TopologyAdmin::Stub::ChangeTopology, request,
          response, std::clamp<Duration>(deadline - read_monotonic_clock(), kReadTimeout, kChangeTimeout));
      if (status.ok()) {
        if (std::optional<Topology> changed = decode_topology(response.topology()))
          topology_ = std::move(changed);
        Topology result = get_topology();
        wait_until_saved();
        return result;
      }
      if (is_refusal(status)) throw std::runtime_error(status.error_message());
      cause = status.error_message();
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  throw std::runtime_error(
      fmt::format("timeout: {}. The change may have been made; it is safe to repeat the command", cause));
}

void TopologyClient::wait_until_saved() {
  const uint64_t version = topology_ ? topology_->version : 0;
  const auto is_behind = [&](const auto& entry) { return entry.second.version < version; };
  const Time deadline = read_monotonic_clock() + kPropagationTimeout;
  while (std::ranges::any_of(poll_nodes(), is_behind) && read_monotonic_clock() < deadline)
    std::this_thread::sleep_for(kPollInterval);
}

ClusterConfig fetch_cluster_config(const ClusterConfig& config, const std::string& identity) {
  const std::optional<Topology> topology =
      TopologyClient(config, make_admin_credentials(config.tls_directory, identity, config.access))
          .find_topology();
  return topology ? apply_topology(config, *topology) : config;
}

ClusterConfig fetch_active_config(const ClusterConfig& config, const std::string& identity) {
  const std::optional<Topology> topology = fetch_cluster_config(config, identity).stored_topology;
  return topology ? select_active_nodes(config, *topology) : config;
}

}  // namespace tideline
