#include "admin/topology_client.h"

#include <fmt/format.h>
#include <grpcpp/grpcpp.h>

#include <future>
#include <set>
#include <thread>

#include "admin/admin_credentials.h"
#include "base/clock.h"
#include "config/stored_config.h"
#include "tideline/v1/topology.grpc.pb.h"

namespace tideline {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(50);
constexpr Duration kReadTimeout = std::chrono::seconds(2);
// After this long, another node is asked to make a change.
constexpr Duration kChangeTimeout = std::chrono::seconds(10);
// Several times what connected nodes need to pass on a version. One that is cut off gets it when it returns.
constexpr Duration kPropagationTimeout = std::chrono::seconds(5);
// Longer than a planned stop.
constexpr Duration kStopTimeout = std::chrono::seconds(20);

bool is_refusal(const grpc::Status& status) {
  return status.error_code() != grpc::UNAVAILABLE && status.error_code() != grpc::DEADLINE_EXCEEDED &&
         status.error_code() != grpc::CANCELLED;
}

}  // namespace

absl::StatusOr<TopologyReport> fetch_topology_report(const std::shared_ptr<grpc::Channel>& channel,
                                                     uint64_t min_version, Duration timeout) {
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + timeout);
  v1::GetTopologyRequest request;
  request.set_min_version(min_version);
  v1::TopologyResponse response;
  const grpc::Status status = v1::TopologyAdmin::NewStub(channel)->GetTopology(&context, request, &response);
  if (!status.ok()) return absl::UnavailableError(status.error_message());
  return TopologyReport{response.cluster_id(), response.version(), decode_topology(response.topology()),
                        static_cast<ClusterVersion>(response.newest_cluster_version())};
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

Topology TopologyClient::fetch_topology() {
  // gRPC 1.51 now and then fails a connection in progress.
  for (int attempt = 0; attempt < 2; ++attempt) {
    if (std::optional<Topology> topology = find_topology()) return *std::move(topology);
  }
  throw std::runtime_error("no node of the cluster answers; " + last_error_);
}

void TopologyClient::add_node(const NodeRegistration& node, Duration timeout) {
  v1::ChangeTopologyRequest request;
  v1::ChangeTopologyRequest::NewNode& target = *request.mutable_add_node();
  target.set_name(node.name);
  target.set_site(node.site);
  target.set_peer_address(node.peer_address);
  target.set_client_address(node.client_address);
  change_topology(request, read_monotonic_clock() + timeout);
}

void TopologyClient::remove_node(const std::string& name, Duration timeout) {
  v1::ChangeTopologyRequest request;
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

void TopologyClient::set_permitted_sites(const std::map<std::string, std::vector<std::string>>& site_names,
                                         Duration timeout) {
  v1::ChangeTopologyRequest request;
  auto& lists = *request.mutable_permit_sites()->mutable_by_home_site();
  for (const auto& [home_site, names] : site_names)
    lists[home_site].mutable_names()->Add(names.begin(), names.end());
  change_topology(request, read_monotonic_clock() + timeout);
}

bool TopologyClient::finalize_upgrade(Duration timeout) {
  const ClusterVersion previous_version = fetch_topology().cluster_version;
  ClusterVersion version = previous_version;
  for (const auto& [address, report] : poll_nodes())
    version = std::max(version, report.newest_cluster_version);
  v1::ChangeTopologyRequest request;
  request.set_raise_cluster_version(version);
  change_topology(request, read_monotonic_clock() + timeout);
  return version > previous_version;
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
  const uint64_t min_version = topology_ ? topology_->version + 1 : 0;
  std::map<std::string, std::future<absl::StatusOr<TopologyReport>>> futures;
  for (const std::string& address : addresses) {
    futures[address] = std::async(std::launch::async, fetch_topology_report,
                                  create_admin_channel(address, credentials_), min_version, kReadTimeout);
  }
  std::map<std::string, TopologyReport> reports;
  for (auto& [address, future] : futures) {
    const absl::StatusOr<TopologyReport> report = future.get();
    if (report.ok() && config_.cluster_id.empty()) config_.cluster_id = report->cluster_id;
    if (!report.ok()) {
      last_error_ = fmt::format("{}: {}", address, std::string(report.status().message()));
    } else if (report->cluster_id != config_.cluster_id) {
      last_error_ =
          fmt::format("{} belongs to cluster {}, not {}", address, report->cluster_id, config_.cluster_id);
    } else if (!report->topology && report->version >= min_version) {
      last_error_ = fmt::format("{} has a topology that this release cannot decode", address);
    } else {
      if (!topology_ || report->version > topology_->version) topology_ = report->topology;
      reports[address] = *report;
    }
  }
  return reports;
}

void TopologyClient::change_topology(v1::ChangeTopologyRequest request, Time deadline,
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
      grpc::ClientContext context;
      context.set_deadline(
          std::chrono::system_clock::now() +
          std::clamp<Duration>(deadline - read_monotonic_clock(), kReadTimeout, kChangeTimeout));
      v1::TopologyResponse response;
      const grpc::Status status = v1::TopologyAdmin::NewStub(create_admin_channel(address, credentials_))
                                      ->ChangeTopology(&context, request, &response);
      if (status.ok()) {
        if (std::optional<Topology> changed = decode_topology(response.topology()))
          topology_ = std::move(changed);
        return wait_until_saved();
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
      TopologyClient(config, make_admin_credentials(config.tls_directory, identity)).find_topology();
  return topology ? apply_topology(config, *topology) : config;
}

}  // namespace tideline
