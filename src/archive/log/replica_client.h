// Calls the service Replica on the nodes of a running cluster.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <stop_token>

#include "config/cluster_config.h"
#include "model/horizons.h"
#include "protocol/records/term_history.h"
#include "tideline/options.h"

namespace grpc {
class ChannelCredentials;
}

namespace tideline {
class TopologyClient;
}

namespace tideline::archive {

struct EpochBatch {
  EpochIndex applied_index = 0;
  std::string metadata;
  std::vector<Epoch> epochs;
};

// Selects nodes by their names or sites, because their ids change when the stored topology replaces that of
// the cluster file.
using NodeFilter = std::function<bool(const ClusterConfig&, NodeId)>;

// Thread-safe. replica.proto describes the calls, whose errors start with the node's name. A call throws if
// the node refuses the caller's certificate.
class ReplicaClient {
 public:
  struct Credentials {
    std::shared_ptr<grpc::ChannelCredentials> channel_credentials;
    // The same for the client library.
    std::optional<client::TlsOptions> tls;
  };

  static constexpr Duration kTopologyPollInterval = std::chrono::seconds(2);

  // It has the topology of the cluster file `config` until refresh_topology finds the stored one. With TLS,
  // it authenticates with the admin certificate `identity` in config.tls_directory.
  explicit ReplicaClient(const ClusterConfig& config, const std::string& identity = "");
  ~ReplicaClient();

  // Asks the nodes for a newer topology, and adopts it. Connections to unchanged nodes stay. Shards and nodes
  // are only ever added.
  void refresh_topology();
  // Throws if a file of the certificate is missing or invalid.
  Credentials read_credentials(const AccessRules& access) const;
  // Later calls use new connections with `credentials`.
  void set_credentials(Credentials credentials);
  Credentials get_credentials() const;
  // Later calls use the client addresses that `file` has for its nodes.
  void set_addresses(const ClusterConfig& file);
  // Makes the current and all later calls of the service Replica fail.
  void cancel_calls() { stop_source_.request_stop(); }

  const std::string& get_cluster_id() const { return file_config_.cluster_id; }
  // It is kUnknownIncarnation until refresh_topology has found it.
  ClusterIncarnation get_incarnation() const { return incarnation_; }
  std::shared_ptr<const ClusterConfig> get_config() const;
  std::shared_ptr<const Topology> get_topology() const;
  size_t get_shard_count() const { return get_topology()->shards.size(); }
  // Returns the nodes that may hold `shard`: those of `is_preferred`, its followers, its preferred leader,
  // which has the most work, and the nodes that it is leaving. A shard that the topology lacks has none.
  std::vector<NodeId> list_replicas(ShardId shard, const NodeFilter& is_preferred = {}) const;
  // True if a call to `node` has timed out recently.
  bool is_unresponsive(NodeId node) const;
  std::vector<NodeId> put_unresponsive_last(std::vector<NodeId> nodes) const;

  absl::StatusOr<EpochBatch> read_epochs(NodeId node, ShardId shard,
                                         const std::optional<EpochIdentity>& after);
  // Like read_epochs, but threads that call it within a millisecond share one call to the node.
  absl::StatusOr<EpochBatch> poll_epochs(NodeId node, ShardId shard, const EpochIdentity& after);
  absl::StatusOr<std::string> open_checkpoint(NodeId node, ShardId shard, EpochIndex min_index,
                                              const std::optional<PurgeScope>& previous_purge = std::nullopt);
  absl::StatusOr<std::string> read_table(NodeId node, ShardId shard, uint64_t table_id, uint64_t offset);
  absl::Status announce_feed(NodeId node, const std::string& address, bool is_local);
  absl::Status announce_failed_reload(NodeId node, const std::string& location);
  absl::Status report_archived_epochs(NodeId node, uint64_t archive_id,
                                      const std::map<ShardId, EpochIndex>& last_indexes);
  // Returns a clock that covers every transaction that was confirmed before the call.
  uint64_t read_fresh_clock(Duration timeout) const;

 private:
  struct Connection;
  struct View;

  std::shared_ptr<const View> get_view() const;
  std::shared_ptr<Connection> get_connection(NodeId node) const;
  // These two need update_mutex_.
  void reconnect_nodes(bool reuses_connections);
  void replace_view(ClusterConfig config, bool reuses_connections);

  const ClusterConfig file_config_;
  const std::string identity_;
  std::stop_source stop_source_;
  // Guards the next four members.
  std::mutex update_mutex_;
  Credentials credentials_;
  std::unique_ptr<TopologyClient> topology_client_;
  std::optional<uint64_t> topology_version_;
  // By node name. They replace those of file_config_.
  std::map<std::string, Endpoint> reloaded_endpoints_;
  std::atomic<ClusterIncarnation> incarnation_ = kUnknownIncarnation;
  mutable std::mutex view_mutex_;
  std::shared_ptr<const View> view_;
};

}  // namespace tideline::archive
