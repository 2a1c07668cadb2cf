#include "server/test_cluster.h"

#include <algorithm>
#include <thread>

#include "base/throw_on_error.h"
#include "cluster/ports.h"
#include "server/provisioning.h"

namespace tideline {
namespace {

void create_test_certificates(const ClusterConfig& config) {
  std::vector<CertificateRequest> requests = {{{CertificateRole::kClient, "test"}},
                                              {{CertificateRole::kAdmin, "test"}},
                                              {{CertificateRole::kNode, "test"}}};
  for (const NodeConfig& node : config.nodes)
    requests.push_back({{CertificateRole::kNode, node.name}, {"127.0.0.1", "::1"}});
  throw_on_error(create_certificates(config.tls_directory, requests).status());
}

}  // namespace

TestCluster::TestCluster(TestClusterOptions options) : options_(options), servers_(kNodeCount) {
  config_.cluster_id = generate_cluster_id();
  config_.shard_count = kShardCount;
  config_.protocol.election_timeout = options.election_timeout;
  // A test may stop a node several times without a handover, and start_all_nodes waits until it leads again.
  config_.protocol.leader_probation = std::chrono::seconds(1);
  for (SiteId site = 0; site < kNodeCount; ++site) {
    const std::string name(1, static_cast<char>('a' + site));
    config_.sites.push_back({.name = name,
                             .prefixes = {name + "/"},
                             .followers = {static_cast<SiteId>((site + 1) % kNodeCount),
                                           static_cast<SiteId>((site + 2) % kNodeCount)},
                             .round_trips = std::vector<Duration>(kNodeCount)});
    config_.nodes.push_back(
        {.name = name + "-1",
         .site = site,
         .data_directory = directory_.get_path() / name,
         .resources = {2, options.frontend_threads, options.memory_budget_bytes, uint64_t{64} << 20}});
  }
  assign_free_ports(config_);
  // There is no link emulator between the nodes.
  for (NodeConfig& node : config_.nodes) node.peer.advertised = node.peer.listen;
  if (options.use_tls) {
    config_.tls_directory = directory_.get_path() / "tls";
    create_test_certificates(config_);
  }
  initialize_nodes();
}

TestCluster::~TestCluster() { stop_all_nodes(); }

void TestCluster::initialize_nodes(ClusterVersions versions) {
  stop_all_nodes();
  for (NodeId node = 0; node < kNodeCount; ++node) {
    std::filesystem::remove_all(config_.nodes[node].data_directory);
    throw_on_error(initialize_data_directory(config_, node, versions));
  }
}

void TestCluster::start_node(NodeId node, ClusterVersions versions) {
  auto server = start_server(config_, {.node = node, .limits = options_.limits, .versions = versions});
  throw_on_error(server.status());
  servers_[node] = *std::move(server);
}

void TestCluster::start_all_nodes() {
  for (NodeId node = 0; node < kNodeCount; ++node) {
    if (servers_[node] == nullptr) start_node(node);
  }
  const Topology topology = config_.make_topology();
  const auto is_at_home = [&](const v1::ShardView& view) {
    return view.leader() == topology.nodes[topology.shards[view.shard()].replicas[0]].name &&
           view.durable_index() > 0;
  };
  for (NodeId node = 0; node < kNodeCount; ++node) {
    const auto is_ready = [&] {
      const v1::NodeStatus status = get_status(node);
      return status.state() == v1::NodeStatus::SERVING &&
             std::ranges::count_if(status.shards(), is_at_home) == kShardCount;
    };
    if (wait_until(is_ready)) continue;
    throw std::runtime_error("the cluster did not start: " + get_status(node).DebugString());
  }
}

void TestCluster::stop_all_nodes() {
  std::vector<std::jthread> threads;
  for (NodeId node = 0; node < kNodeCount; ++node) threads.emplace_back([this, node] { stop_node(node); });
}

std::shared_ptr<grpc::Channel> TestCluster::connect_to_node(NodeId node, CertificateRole role,
                                                            const grpc::ChannelArguments& arguments) const {
  auto credentials = grpc::InsecureChannelCredentials();
  if (options_.use_tls) {
    const TlsFiles files = get_tls_files(config_.tls_directory, {role, "test"});
    credentials = grpc::SslCredentials(
        {read_file(files.ca_certificate), read_file(files.private_key), read_file(files.certificate)});
  }
  return open_channel(config_.nodes[node].client.advertised, credentials, arguments);
}

v1::NodeStatus TestCluster::get_status(NodeId node) const {
  v1::NodeStatus response;
  const grpc::Status status =
      v1::Admin::NewStub(connect_to_node(node))->GetStatus(make_context().get(), {}, &response);
  if (!status.ok()) throw std::runtime_error("GetStatus failed: " + status.error_message());
  return response;
}

std::shared_ptr<grpc::Channel> open_channel(const Address& address,
                                            const std::shared_ptr<grpc::ChannelCredentials>& credentials,
                                            grpc::ChannelArguments arguments) {
  arguments.SetMaxReceiveMessageSize(32 << 20);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  return grpc::CreateCustomChannel(address.to_string(), credentials, arguments);
}

std::unique_ptr<grpc::ClientContext> make_context() {
  auto context = std::make_unique<grpc::ClientContext>();
  context->set_deadline(std::chrono::system_clock::now() + kTestTimeout);
  return context;
}

}  // namespace tideline
