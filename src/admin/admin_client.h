// Administration of a running cluster through the Admin service of its nodes.
//
// Methods are thread-safe, and throw std::runtime_error with the cause.
#pragma once

#include <grpcpp/security/credentials.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "admin/cluster_status.h"
#include "admin/replica_comparer.h"
#include "config/cluster_config.h"
#include "tideline/v1/tideline.grpc.pb.h"

namespace tideline {

enum class LeaderRequirement : uint8_t { kPreferredNode, kAnyNode };

struct ComparisonProgress {
  // Receives, after each poll, the comparisons so far and the other shards.
  std::function<void(const std::vector<ReplicaComparison>&, const std::vector<ShardId>& pending_shards)>
      on_poll;
  // The timeout then counts only from the last poll at which a replica was computing a digest.
  bool extends_timeout = false;
};

class AdminClient {
 public:
  // With TLS, the client authenticates with the admin certificate `identity` (empty: "admin") in
  // config.tls_directory.
  explicit AdminClient(const ClusterConfig& config, const std::string& identity = "");
  // Contacts only `endpoints` ("host:port") and the target of a move. `tls_directory` is empty without TLS.
  AdminClient(const std::vector<std::string>& endpoints, const std::filesystem::path& tls_directory,
              const std::string& identity = "");

  // Asks all nodes in parallel. A node that does not answer within `timeout` is reported as unreachable.
  ClusterStatus collect_status(Duration timeout = std::chrono::seconds(2)) const;

  // Returns a status that lists no problem only if each replica could replace another now: it has applied,
  // within two seconds, every epoch that its shard had at the call. One sample cannot tell that, because a
  // few missing epochs may be in flight, or may take minutes to send.
  ClusterStatus assess_health() const;

  // Waits until assess_health lists no problem and every node knows every leader. `on_poll` is called before
  // each poll, and may throw to end the wait.
  // Returns the status that ended the wait.
  ClusterStatus wait_until_healthy(
      Duration timeout, LeaderRequirement requirement = LeaderRequirement::kPreferredNode,
      const std::function<void()>& on_poll = [] {}) const;

  // Sets status.moves, if the leader of shard 0 is among the nodes of `status` and answers.
  // With `reads_stored_topology`, it knows every change that shard 0 has confirmed before the call.
  void fetch_moves(ClusterStatus& status, bool reads_stored_topology = false) const;
  // Like wait_until_healthy, and also until no move is in progress or queued.
  ClusterStatus wait_until_settled(
      Duration timeout, const std::function<void()>& on_poll = [] {}) const;

  // Returns once the replica of `shard` on the node `node_name` leads, and that node confirms the move.
  void move_leader(ShardId shard, const std::string& node_name, Duration timeout) const;

  // Has the three replicas of each of `shards` (empty: all shards) compute a new digest of their rows at one
  // epoch. It works under load, and needs all three replicas.
  std::vector<ReplicaComparison> compare_replicas(const std::vector<ShardId>& shards, Duration timeout,
                                                  const ComparisonProgress& progress = {}) const;

  // Returns once no node has a row in a write buffer, which needs a pause in the writes.
  void flush_write_buffers(Duration timeout) const;

 private:
  template <typename Stub, typename Request, typename Response>
  grpc::Status call_node(const NodeReport& node,
                         grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Response*),
                         const Request& request, Response& response) const;
  NodeReport fetch_node_report(NodeReport node, Duration timeout) const;
  void fetch_node_reports(const std::vector<NodeReport>& nodes, Duration timeout,
                          std::vector<NodeReport>& reports) const;
  // Keeps the topology of the node behind `channel` if it is the latest. Returns its version, or 0.
  uint64_t update_topology(const std::shared_ptr<grpc::Channel>& channel, const std::string& cluster_id,
                           Duration timeout) const;
  std::optional<Topology> get_stored_topology() const;
  // Queries a node that `status` lacks, at the address that the nodes in `status` have for it.
  NodeReport find_node_report(const ClusterStatus& status, const std::string& node_name) const;
  // Sends a request to the leader of `shard`, or else to any serving node. Returns false if no node serves.
  // Only a refusal is an error.
  template <typename Request, typename Response>
  bool send_request(const ClusterStatus& status, const Request& request,
                    grpc::Status (v1::Admin::Stub::*method)(grpc::ClientContext*, const Request&,
                                                            Response*)) const;

  std::vector<NodeReport> nodes_;
  // That of the cluster file, or else of the first endpoint that has answered. So a client of endpoints must
  // not be shared between threads.
  mutable std::string cluster_id_;
  // That of the cluster file, which counts only while no node has reported one.
  std::optional<Topology> topology_;
  mutable std::mutex stored_topology_mutex_;
  // By cluster id, since an endpoint may belong to another cluster.
  mutable std::map<std::string, Topology> stored_topologies_;
  std::shared_ptr<grpc::ChannelCredentials> credentials_;
};

}  // namespace tideline
