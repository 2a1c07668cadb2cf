// Reads and changes the topology of a running cluster through the service TopologyAdmin of its nodes.
//
// Methods throw std::runtime_error with the cause. One thread at a time may call them.
#pragma once

#include <absl/status/statusor.h>
#include <grpcpp/channel.h>
#include <grpcpp/security/credentials.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "model/placement_change.h"
#include "model/topology_change.h"

namespace tideline {

namespace v1 {
class ChangeTopologyRequest;
class MovesResponse;
}  // namespace v1

// What one node has saved.
struct TopologyReport {
  std::string cluster_id;
  uint64_t version = 0;
  // None if its version is below the requested minimum, or if this release cannot decode it.
  std::optional<Topology> topology;
  ClusterVersion newest_cluster_version = 0;
  // Empty unless an archiver or a backup without that version is reading from the node.
  std::string outdated_reader_address;
  bool requires_grants = false;
};

// Fails with kPermissionDenied if the node refuses the caller, with kDeadlineExceeded if it is silent, and
// otherwise with kUnavailable.
absl::StatusOr<TopologyReport> fetch_topology_report(const std::shared_ptr<grpc::Channel>& channel,
                                                     uint64_t min_version, Duration timeout);

class TopologyClient {
 public:
  // Starts from the nodes of `config`.
  TopologyClient(ClusterConfig config, std::shared_ptr<grpc::ChannelCredentials> credentials);
  // Starts from `endpoints` ("host:port"), and serves the cluster of the first that answers.
  TopologyClient(std::vector<std::string> endpoints, std::shared_ptr<grpc::ChannelCredentials> credentials);

  // Returns the latest topology of the nodes that answer, or none if no node does.
  std::optional<Topology> find_topology();
  // Like find_topology, but fails if no node answers.
  Topology fetch_topology() { return require_topology(&TopologyClient::find_topology); }
  // Like find_topology, for the data directory of a node that joins or is rebuilt. Fails if the nodes have
  // different incarnations. Before kVersion6, it sets requires_grants if any node requires them.
  std::optional<Topology> find_topology_for_node();
  // Like find_topology_for_node, but fails if no node answers.
  Topology fetch_topology_for_node() { return require_topology(&TopologyClient::find_topology_for_node); }

  // Each change returns once shard 0 has confirmed it, and the connected nodes have saved it.
  void add_node(const NodeRegistration& node, Duration timeout);
  // Waits until the node is drained, and has it make a planned stop if it runs.
  void remove_node(const std::string& name, Duration timeout);
  // These return before the copies have moved. See placement_change.h.
  // The result has the desired copies.
  ReplicaNodes move_replica(const ReplicaMove& move, Duration timeout);
  // These two return the child, which may not serve yet. See shard_split.h.
  ShardId split_shard(uint32_t shard, Duration timeout);
  ShardId split_partition(const std::string& partition, Duration timeout);
  // Until this call, split_shard of their parents returns the same `children`.
  void acknowledge_splits(const std::vector<ShardId>& children, Duration timeout);
  void unpin_shard(uint32_t shard, Duration timeout);
  void drain_node(const std::string& name, Duration timeout);
  void cancel_drain(const std::string& name, Duration timeout);
  // See permit_sites, and restrict_other_sites for `default_names`.
  void set_permitted_sites(const std::map<std::string, std::vector<std::string>>& site_names,
                           Duration timeout,
                           const std::vector<std::string>& default_names = {std::string(kAllSites)});
  // Raises the cluster version to the newest that any node supports. Returns false if it already was that.
  // Fails while an archiver or a backup of an earlier release is running.
  bool finalize_upgrade(Duration timeout);

  // These wait for a topology that shows the result, and fail if the step is cancelled. They call `on_poll`
  // several times a second.
  // `replicas` were the desired copies of `shard` after move_replica.
  void wait_until_moved(
      ShardId shard, const ReplicaNodes& replicas, Duration timeout,
      const std::function<void()>& on_poll = [] {});
  void wait_until_drained(
      const std::string& name, Duration timeout, const std::function<void()>& on_poll = [] {});
  // Returns the answer of the node `name` of get_topology(), or an empty response if it gives none.
  v1::MovesResponse fetch_moves(const std::string& name) const;
  // Returns why a node has refused this client's certificate in the last poll, or an empty string.
  const std::string& get_denial() const { return denial_; }
  // Returns the result of the last call that has reached a node.
  const Topology& get_topology() const { return topology_.value(); }

 private:
  Topology require_topology(std::optional<Topology> (TopologyClient::*find)());
  // `describe_wait` returns an empty string once the wait is over, and otherwise what it is for.
  void wait_for_topology(Duration timeout, const std::function<void()>& on_poll,
                         const std::function<std::string(const Topology&)>& describe_wait);
  std::string find_address(const Topology::Node& node) const;
  // Asks all known nodes, except those that were silent just before, and updates topology_. Returns the
  // reports of those that answer, by address.
  std::map<std::string, TopologyReport> poll_nodes();
  // `excluded_node` does not run the change. Returns the topology that has confirmed it.
  Topology change_topology(v1::ChangeTopologyRequest request, Time deadline,
                           const std::string& excluded_node = "");
  void wait_until_saved();
  // Throws if a node still reports an outdated reader after `timeout`.
  void wait_for_outdated_readers(Duration timeout);

  ClusterConfig config_;
  std::vector<std::string> endpoints_;
  std::shared_ptr<grpc::ChannelCredentials> credentials_;
  std::optional<Topology> topology_;
  // Why the last node that failed to answer did so.
  std::string last_error_;
  std::string denial_;
  // By address, when a node that has not answered in time is asked again, unless no other one answers.
  std::map<std::string, Time> retry_times_;
};

// Returns `config` with the topology of the running cluster applied, or unchanged if no node answers.
// `identity` is as for AdminClient.
ClusterConfig fetch_cluster_config(const ClusterConfig& config, const std::string& identity = "");
// Like fetch_cluster_config, with select_active_nodes.
ClusterConfig fetch_active_config(const ClusterConfig& config, const std::string& identity = "");

}  // namespace tideline
