// The addresses at which a client can reach its cluster. Not thread-safe.
#pragma once

#include <grpcpp/support/status.h>

#include <future>
#include <map>
#include <string>
#include <vector>

#include "client/clock.h"
#include "client/route_table.h"
#include "tideline/options.h"
#include "tideline/v1/tideline.pb.h"

namespace tideline::client {

struct NodeAddress {
  // "host:port".
  std::string target;
  // The endpoint whose host has resolved to that of `target`, or empty. The certificate must name its host.
  std::string authority;
  // Only the cluster has named it.
  bool is_discovered = false;

  bool operator==(const NodeAddress&) const = default;
};

// What the change feed needs to find an archiver.
struct FeedTargets {
  // Empty if it is not yet known.
  std::string cluster_id;
  // That of the current endpoint is first.
  std::vector<NodeAddress> addresses;
};

class NodeDirectory {
 public:
  // Throws std::invalid_argument unless `options` has endpoints, all well-formed.
  explicit NodeDirectory(const ClientOptions& options);

  // Adopts the nodes of `description`, unless it is that of another cluster.
  grpc::Status accept_description(const v1::ClusterDescription& description);
  // Resolves the endpoints' host names in the background, unless that happened recently. gRPC resolves them
  // too, but keeps to the first address that accepts a connection, as that of a paused node does.
  void start_resolution(Clock::time_point now);
  // Returns all addresses if they have changed since the last call. The order of preference is: each
  // endpoint, followed by its addresses if it has several, and then the discovered nodes.
  std::optional<std::vector<NodeAddress>> take_changed_addresses();
  // It is empty until the options or a node have named it.
  const std::string& get_cluster_id() const { return cluster_id_; }
  // Routes requests to the site of the endpoint `target`, or to the nearest site if no node has that address.
  void set_gateway(const std::string& target);
  // Returns true if the routes have served so many requests that a new description is worth its cost.
  bool take_description_demand(Clock::time_point now);
  void record_routed_request() { ++routed_count_; }
  // That of the last description. Its targets change only together with the addresses.
  const RouteTable& get_routes() const { return routes_; }

 private:
  // The targets of each endpoint that has resolved.
  using Resolution = std::map<std::string, std::vector<std::string>>;

  void update_routes();
  std::vector<std::string> select_nodes(const v1::ClusterDescription& description) const;

  const std::vector<std::string> endpoints_;
  const bool discovers_nodes_;
  // Different clients select different nodes of a site.
  const size_t node_offset_ = std::random_device{}();
  // ClientOptions::cluster_id, or that of the first node that has answered.
  std::string cluster_id_;
  // The site of that node.
  std::string nearest_site_;
  std::vector<std::string> discovered_targets_;
  v1::ClusterDescription description_;
  std::string gateway_target_;
  RouteTable routes_;
  // Since the last demand for a description.
  size_t routed_count_ = 0;
  Clock::time_point next_description_time_;
  Resolution resolution_;
  std::future<Resolution> pending_resolution_;
  Clock::time_point next_resolution_time_;
  bool has_changed_ = true;
};

}  // namespace tideline::client
