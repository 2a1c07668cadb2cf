// Reads and changes the retention of a running cluster, and requests its purges.
//
// Methods throw std::runtime_error with the cause. One thread at a time may call them.
#pragma once

#include <grpcpp/channel.h>
#include <grpcpp/security/credentials.h>

#include <filesystem>
#include <functional>
#include <memory>

#include "config/cluster_config.h"
#include "model/horizons.h"
#include "model/retention_settings.h"

namespace tideline {

struct ReplicaRetention {
  std::string node_name;
  RetentionSettings settings;
  Horizons horizons;
  PurgeScope purged_scope;
};

struct ClusterRetention {
  // The newest among all replicas.
  RetentionSettings settings;
  // The highest among all replicas.
  Horizons horizons;
  // What every replica has purged. It is the default unless unverified_data is empty.
  PurgeScope purged_scope;
  // Describes data that is in none of `shards`, and so may have values that these have purged.
  std::string unverified_data;
  // No confirmed write has a higher clock.
  uint64_t clock = 0;
  // The highest time of day from which a leader derives its horizons. It is 0 if all run release 0.3.0.
  uint64_t trusted_clock = 0;
  ClusterVersion cluster_version = kOldestClusterVersion;
  // The time since a leader last got a write without a request time.
  std::optional<Duration> untimed_write_age;
  // For each shard, the replicas that have answered.
  std::vector<std::vector<ReplicaRetention>> shards;
  // Why the other nodes have not.
  std::vector<std::string> node_errors;
};

class RetentionClient {
 public:
  // The arguments are those of AdminClient. It asks `endpoints` for the other nodes, and then follows the
  // stored topology.
  explicit RetentionClient(const ClusterConfig& config, const std::string& identity = "");
  RetentionClient(const std::vector<std::string>& endpoints, const std::filesystem::path& tls_directory,
                  const std::string& identity = "");

  // Waits until a leader of each shard has answered.
  ClusterRetention fetch_retention(Duration timeout) const;
  // Replaces the durations of `current`, unless another command has, and returns once each shard has logged
  // them. Expiry may skip ahead to `confirmed_clock`, a time of day that the operator has typed.
  void set_policy(const ClusterRetention& current, RetentionPolicy policy, Duration timeout,
                  uint64_t confirmed_clock = 0) const;
  // Throws unless a node accepts updates from this caller.
  void check_update_access() const;
  // Returns once each shard has logged at least `settings`.
  void update_settings(const RetentionSettings& settings, Duration timeout) const;
  // Returns once every active node has purged at least `scope`, in both of its clocks.
  void wait_until_purged(const PurgeScope& scope, Duration timeout) const;

 private:
  struct Node {
    std::string name;
    std::shared_ptr<grpc::Channel> channel;
    bool is_active = true;
  };
  struct NodeAnswer;
  // Returns why the caller must wait, or an empty string.
  using WaitCause = std::function<std::string(const ClusterRetention&)>;

  // Returns true if the active nodes have changed.
  bool adopt_topology(const Topology& topology) const;
  // Returns an answer for each active node of the latest topology that any of them has.
  std::vector<NodeAnswer> fetch_answers() const;
  // Returns none unless a leader of each shard has answered, and then sets `cause`.
  std::optional<ClusterRetention> query_nodes(std::string& cause) const;
  ClusterRetention poll_nodes(Duration timeout, Duration interval, const WaitCause& find_cause) const;
  // Returns false if no node has accepted them.
  bool send_settings(const RetentionSettings& settings) const;
  // Sends `settings` if a shard lacks them, and then returns the cause for waiting.
  std::string send_missing_settings(const ClusterRetention& cluster, const RetentionSettings& settings) const;

  std::string cluster_id_;
  std::shared_ptr<grpc::ChannelCredentials> credentials_;
  mutable std::vector<Node> nodes_;
  // No earlier topology changes nodes_.
  mutable uint64_t min_topology_version_ = 0;
  mutable ClusterVersion cluster_version_ = kOldestClusterVersion;
};

// Returns an empty string unless the plain items of a shard prevent a history retention of `policy`.
std::string find_plain_item_error(const ClusterRetention& cluster, const RetentionPolicy& policy);
// Throws if `policy` is invalid, could expire plain items, could postpone an erasure, or would make the
// cluster refuse writes that it now gets.
void check_policy_change(const ClusterRetention& current, const RetentionPolicy& policy);

}  // namespace tideline
