// Three nodes at three sites, inside the test's process, with real sockets and disks.
#pragma once

#include <grpcpp/grpcpp.h>

#include <functional>
#include <memory>
#include <vector>

#include "config/files.h"
#include "net/certificates.h"
#include "server/server.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"
#include "tideline/v1/tideline.grpc.pb.h"

namespace tideline {

// Generous, because tests must pass on a busy machine.
constexpr auto kTestTimeout = std::chrono::seconds(60);

struct TestClusterOptions {
  ServerLimits limits;
  bool use_tls = false;
  int frontend_threads = 2;
  uint64_t memory_budget_bytes = uint64_t{256} << 20;
  // A sanitizer slows the nodes by up to 15 times, so their heartbeats can miss the product's default. A test
  // that needs a failure to be detected passes that default.
  Duration election_timeout = ProtocolOptions().election_timeout * (TIDELINE_HAS_SANITIZER ? 20 : 1);
};

class TestCluster {
 public:
  static constexpr int kNodeCount = 3;
  static constexpr int kShardCount = 6;

  // Creates the data directories, and starts no node.
  explicit TestCluster(TestClusterOptions options = {});
  ~TestCluster();

  ClusterConfig& get_config() { return config_; }
  // Stops all nodes, and replaces their data directories with those of a new cluster with the same id.
  void initialize_nodes(ClusterVersions versions = {});
  void start_node(NodeId node, ClusterVersions versions = {});
  Server& get_server(NodeId node) { return *servers_[node]; }
  void stop_node(NodeId node) { servers_[node].reset(); }
  // Returns when every node knows that each shard is led at its home.
  void start_all_nodes();
  // Stops the nodes concurrently.
  void stop_all_nodes();

  // Opens a new connection. With TLS it presents a certificate with `role`.
  std::shared_ptr<grpc::Channel> connect_to_node(NodeId node, CertificateRole role = CertificateRole::kAdmin,
                                                 const grpc::ChannelArguments& arguments = {}) const;
  v1::NodeStatus get_status(NodeId node) const;

 private:
  TestClusterOptions options_;
  TemporaryDirectory directory_;
  ClusterConfig config_;
  std::vector<std::unique_ptr<Server>> servers_;
};

// Opens a new connection that accepts the largest answers.
std::shared_ptr<grpc::Channel> open_channel(const Address& address,
                                            const std::shared_ptr<grpc::ChannelCredentials>& credentials,
                                            grpc::ChannelArguments arguments = {});
// Returns a context whose deadline is kTestTimeout from now.
std::unique_ptr<grpc::ClientContext> make_context();

}  // namespace tideline
