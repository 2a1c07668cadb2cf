#include "client/node_directory.h"

#include <netdb.h>

#include <array>
#include <charconv>
#include <stdexcept>
#include <thread>
#include <utility>

namespace tideline::client {
namespace {

constexpr auto kResolutionInterval = std::chrono::seconds(5);
// Each address costs a connection whenever the current node is suspected.
constexpr size_t kMaxDiscoveredNodesPerSite = 2;
// Copies move, as away from a slow node. A description costs less than one request for each shard.
constexpr size_t kRequestsPerDescribedShard = 100;
constexpr auto kMinDescriptionInterval = std::chrono::seconds(1);

// gRPC would replace a missing port by 443, and reduce a large one to 16 bits.
bool is_host_and_port(const std::string& address) {
  const size_t colon = address.find_last_not_of("0123456789");
  uint16_t port = 0;
  return colon != std::string::npos && colon != 0 && address[colon] == ':' &&
         std::from_chars(&address[colon + 1], &address[address.size()], port).ec == std::errc();
}

bool has_host_name(const std::string& endpoint) {
  return !endpoint.starts_with('[') && endpoint.find_first_not_of("0123456789.:") != std::string::npos;
}

// Returns "address:port" for each address of the host of `endpoint`, or nothing if it does not resolve.
std::vector<std::string> resolve_endpoint(const std::string& endpoint) {
  const size_t colon = endpoint.rfind(':');
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (getaddrinfo(endpoint.substr(0, colon).c_str(), nullptr, &hints, &entries) != 0) return {};
  std::vector<std::string> targets;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    std::array<char, NI_MAXHOST> text{};
    if (getnameinfo(entry->ai_addr, entry->ai_addrlen, text.data(), text.size(), nullptr, 0,
                    NI_NUMERICHOST) != 0)
      continue;
    const std::string host = text.data();
    targets.push_back((entry->ai_family == AF_INET6 ? "[" + host + "]" : host) + endpoint.substr(colon));
  }
  freeaddrinfo(entries);
  // A name server may rotate them, which must not change the order of preference.
  std::ranges::sort(targets);
  return targets;
}

}  // namespace

NodeDirectory::NodeDirectory(const ClientOptions& options)
    : endpoints_(options.endpoints),
      discovers_nodes_(options.discover_nodes),
      cluster_id_(options.cluster_id) {
  if (endpoints_.empty()) throw std::invalid_argument("endpoints is empty");
  for (const std::string& endpoint : endpoints_) {
    if (!is_host_and_port(endpoint))
      throw std::invalid_argument("endpoint '" + endpoint + "' is not HOST:PORT");
  }
}

grpc::Status NodeDirectory::accept_description(const v1::ClusterDescription& description) {
  if (cluster_id_.empty()) cluster_id_ = description.cluster_id();
  if (description.cluster_id() != cluster_id_) {
    return {grpc::FAILED_PRECONDITION,
            "the node belongs to cluster " + description.cluster_id() + ", not " + cluster_id_};
  }
  for (const auto& node : description.nodes()) {
    if (nearest_site_.empty() && node.name() == description.node_name()) nearest_site_ = node.site();
  }
  description_ = description;
  update_routes();
  if (!discovers_nodes_) return grpc::Status::OK;
  std::vector<std::string> targets = select_nodes(description);
  has_changed_ |= targets != discovered_targets_;
  discovered_targets_ = std::move(targets);
  return grpc::Status::OK;
}

void NodeDirectory::set_gateway(const std::string& target) {
  if (target == gateway_target_) return;
  gateway_target_ = target;
  update_routes();
}

void NodeDirectory::update_routes() {
  const auto& nodes = description_.nodes();
  const auto gateway =
      std::ranges::find_if(nodes, [&](const auto& node) { return node.client_address() == gateway_target_; });
  RouteTable routes(description_, gateway == nodes.end() ? nearest_site_ : gateway->site(), endpoints_);
  has_changed_ |= routes.get_targets() != routes_.get_targets();
  routes_ = std::move(routes);
}

bool NodeDirectory::take_description_demand(Clock::time_point now) {
  if (now < next_description_time_ ||
      routed_count_ <= kRequestsPerDescribedShard * description_.shards_size())
    return false;
  next_description_time_ = now + kMinDescriptionInterval;
  routed_count_ = 0;
  return true;
}

std::vector<std::string> NodeDirectory::select_nodes(const v1::ClusterDescription& description) const {
  std::map<std::pair<bool, std::string>, std::vector<std::string>> targets_by_site;
  for (const auto& node : description.nodes()) {
    if (is_host_and_port(node.client_address()))
      targets_by_site[{node.site() != nearest_site_, node.site()}].push_back(node.client_address());
  }
  std::vector<std::string> selection;
  for (const auto& [site, targets] : targets_by_site) {
    for (size_t index = 0; index < std::min(targets.size(), kMaxDiscoveredNodesPerSite); ++index)
      selection.push_back(targets[(node_offset_ + index) % targets.size()]);
  }
  return selection;
}

void NodeDirectory::start_resolution(Clock::time_point now) {
  if (now < next_resolution_time_ || pending_resolution_.valid()) return;
  next_resolution_time_ = now + kResolutionInterval;
  if (std::ranges::none_of(endpoints_, has_host_name)) return;
  std::packaged_task<Resolution()> task([endpoints = endpoints_] {
    Resolution resolution;
    for (const std::string& endpoint : endpoints) {
      if (auto targets = resolve_endpoint(endpoint); !targets.empty())
        resolution[endpoint] = std::move(targets);
    }
    return resolution;
  });
  pending_resolution_ = task.get_future();
  // getaddrinfo cannot be cancelled, and the client's destructor must not wait for it.
  std::thread(std::move(task)).detach();
}

std::optional<std::vector<NodeAddress>> NodeDirectory::take_changed_addresses() {
  if (pending_resolution_.valid() &&
      pending_resolution_.wait_for(Clock::duration::zero()) == std::future_status::ready) {
    for (auto& [endpoint, targets] : pending_resolution_.get()) resolution_[endpoint] = std::move(targets);
    has_changed_ = true;
  }
  if (!std::exchange(has_changed_, false)) return std::nullopt;
  std::vector<NodeAddress> addresses;
  const auto add_address = [&](NodeAddress address) {
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(std::move(address));
  };
  for (const std::string& endpoint : endpoints_) {
    add_address({endpoint});
    if (resolution_[endpoint].size() < 2) continue;
    for (const std::string& target : resolution_[endpoint]) add_address({target, endpoint});
  }
  for (const std::string& target : discovered_targets_) {
    if (std::ranges::count(endpoints_, target) == 0) add_address({.target = target, .is_discovered = true});
  }
  return addresses;
}

}  // namespace tideline::client
