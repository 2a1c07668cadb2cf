// Calls the service Replica on the nodes of a running cluster.
#pragma once

#include <absl/status/statusor.h>

#include <memory>

#include "config/cluster_config.h"
#include "protocol/records/term_history.h"

namespace tideline::archive {

struct EpochBatch {
  EpochIndex applied_index = 0;
  std::string metadata;
  std::vector<Epoch> epochs;
};

// Thread-safe. replica.proto describes the calls, whose errors start with the node's name. A call throws if
// the node refuses the caller's certificate.
class ReplicaClient {
 public:
  // With TLS, the client authenticates with the admin certificate `identity` in config.tls_directory.
  explicit ReplicaClient(const ClusterConfig& config, const std::string& identity = "");
  ~ReplicaClient();

  const ClusterConfig& get_config() const { return config_; }
  const Topology& get_topology() const { return topology_; }
  // Returns the nodes of `shard` with its preferred leader last, because that has the most work.
  std::vector<NodeId> list_replicas(ShardId shard) const;
  // True if a call to `node` has timed out recently.
  bool is_unresponsive(NodeId node) const;
  std::vector<NodeId> put_unresponsive_last(std::vector<NodeId> nodes) const;

  absl::StatusOr<EpochBatch> read_epochs(NodeId node, ShardId shard,
                                         const std::optional<EpochIdentity>& after);
  // Like read_epochs, but threads that call it within a millisecond share one call to the node.
  absl::StatusOr<EpochBatch> poll_epochs(NodeId node, ShardId shard, const EpochIdentity& after);
  absl::StatusOr<std::string> open_checkpoint(NodeId node, ShardId shard, EpochIndex min_index);
  absl::StatusOr<std::string> read_table(NodeId node, ShardId shard, uint64_t table_id, uint64_t offset);
  absl::Status announce_feed(NodeId node, const std::string& address, bool is_local);
  // Returns a clock that covers every transaction that was confirmed before the call.
  uint64_t read_fresh_clock(Duration timeout) const;

 private:
  struct Connection;

  const ClusterConfig config_;
  const Topology topology_;
  const std::string identity_;
  // Indexed by NodeId.
  std::vector<std::unique_ptr<Connection>> connections_;
};

}  // namespace tideline::archive
