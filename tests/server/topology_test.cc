// A node of a new site joins nodes that run inside this process.
#include <fstream>

#include "admin/admin_client.h"
#include "admin/admin_credentials.h"
#include "admin/admin_rpc.h"
#include "admin/topology_client.h"
#include "base/throw_on_error.h"
#include "cluster/ports.h"
#include "model/topology_change.h"
#include "server/provisioning.h"
#include "server/test_client.h"
#include "server/topology/topology_cache.h"
#include "storage/topology_file.h"
#include "tideline/v1/topology.grpc.pb.h"

namespace tideline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class TopologyTest : public testing::Test {
 protected:
  // The new site and its node come first in the file, so no id equals the cluster's.
  TopologyTest() {
    for (SiteConfig& site : grown_config_.sites) {
      for (SiteId& follower : site.followers) ++follower;
    }
    grown_config_.sites.insert(grown_config_.sites.begin(),
                               {.name = "new", .prefixes = {"new/"}, .followers = {1, 2}});
    for (NodeConfig& node : grown_config_.nodes) ++node.site;
    NodeConfig node{.name = "new-1",
                    .data_directory = directory_.get_path() / "new",
                    .resources = grown_config_.nodes[0].resources};
    grown_config_.nodes.insert(grown_config_.nodes.begin(), node);
    assign_free_ports(grown_config_, grown_config_.nodes[0]);
    grown_config_.nodes[0].peer.advertised = grown_config_.nodes[0].peer.listen;
  }

  void add_node() {
    const NodeConfig& node = grown_config_.nodes[0];
    client_.add_node({node.name, "new", node.peer.advertised.to_string(), node.client.advertised.to_string(),
                      node.is_dedicated},
                     kTestTimeout);
  }

  v1::ClusterDescription describe_cluster(NodeId node) {
    v1::ClusterDescription description;
    EXPECT_TRUE(v1::Tideline::NewStub(cluster_.connect_to_node(node))
                    ->Describe(make_context().get(), {}, &description)
                    .ok());
    return description;
  }

  uint64_t fetch_topology_version(NodeId node) {
    return get_value_or_throw(fetch_topology_report(cluster_.connect_to_node(node), UINT64_MAX, kTestTimeout))
        .version;
  }

  TestCluster cluster_;
  TemporaryDirectory directory_;
  ClusterConfig grown_config_ = cluster_.get_config();
  TopologyClient client_{cluster_.get_config(), make_admin_credentials({}, "")};
};

TEST_F(TopologyTest, NodeOfANewSiteJoinsServesAndIsDescribed) {
  cluster_.start_all_nodes();
  ASSERT_EQ(execute_transaction(cluster_.connect_to_node(0), make_put("new/1", "before")).outcome(),
            v1::COMMITTED);
  EXPECT_THAT(AdminClient(grown_config_).collect_status().list_warnings(),
              ElementsAre(HasSubstr("has not added it")));
  EXPECT_THAT(join_cluster(grown_config_, 0, client_.fetch_topology()).ToString(),
              HasSubstr("run `tideline add-node`"));

  add_node();
  const AdminClient admin(cluster_.get_config());
  EXPECT_THAT(admin.wait_until_healthy(kTestTimeout).list_warnings(),
              ElementsAre(HasSubstr("new-1 was added, but has not joined")));
  EXPECT_EQ(describe_cluster(1).nodes_size(), 3);

  throw_on_error(join_cluster(grown_config_, 0, client_.fetch_topology()));
  std::atomic<bool> is_removed = false;
  auto server =
      get_value_or_throw(start_server(grown_config_, {.node = 0, .on_removal = [&] { is_removed = true; }}));
  for (NodeId node = 0; node < TestCluster::kNodeCount; ++node)
    ASSERT_TRUE(wait_until([&] { return describe_cluster(node).nodes_size() == 4; }));
  EXPECT_EQ(describe_cluster(1).nodes(3).client_address(),
            grown_config_.nodes[0].client.advertised.to_string());
  EXPECT_THAT(admin.wait_until_healthy(kTestTimeout).list_warnings(), IsEmpty());
  const auto channel =
      open_channel(grown_config_.nodes[0].client.advertised, grpc::InsecureChannelCredentials());
  EXPECT_EQ(execute_transaction(channel, make_get("new/1")).results(0).bytes_value(), "before");
  EXPECT_THAT(join_cluster(grown_config_, 0, client_.fetch_topology()).ToString(),
              HasSubstr("run `tideline rebuild`"));
  EXPECT_EQ(fetch_cluster_config(grown_config_).make_topology().shards,
            cluster_.get_config().make_topology().shards);

  client_.set_permitted_sites({{"a", {"a", "b", "c", "new"}}}, kTestTimeout);
  EXPECT_TRUE(client_.fetch_topology().shards[0].may_use_site(3));
  EXPECT_FALSE(client_.fetch_topology().shards[1].may_use_site(3));
  EXPECT_THROW(client_.set_permitted_sites({{"a", {"a", "b", "new"}}}, kTestTimeout), std::runtime_error);

  std::jthread owner([&] {
    EXPECT_TRUE(wait_until([&] { return is_removed.load(); }));
    server.reset();
  });
  client_.remove_node("new-1", kTestTimeout);
  ASSERT_TRUE(wait_until([&] { return describe_cluster(2).sites_size() == 3; }));
  EXPECT_EQ(admin.wait_until_healthy(kTestTimeout).nodes.size(), 3);
}

TEST_F(TopologyTest, StatusNamesANodeThatWasInitializedInsteadOfJoined) {
  cluster_.start_all_nodes();
  add_node();
  throw_on_error(initialize_data_directory(grown_config_, 0));
  const auto server = get_value_or_throw(start_server(grown_config_, {.node = 0}));
  const AdminClient admin(cluster_.get_config());
  ASSERT_TRUE(wait_until([&] {
    return testing::Value(admin.collect_status().list_problems(),
                          testing::Contains(HasSubstr("node new-1 was initialized for a new cluster")));
  }));
  EXPECT_EQ(admin.compare_replicas({}, kTestTimeout).size(), TestCluster::kShardCount);
}

TEST_F(TopologyTest, DamagedCopiesOfTheSavedTopologyAreRepaired) {
  cluster_.start_all_nodes();
  add_node();
  const ClusterConfig& config = cluster_.get_config();
  const std::filesystem::path directory = config.nodes[1].data_directory;
  const auto is_saved = [&] {
    const auto saved = get_value_or_throw(read_topology_file(directory, config.cluster_id, {}));
    return saved && saved->topology.nodes.size() == 4;
  };
  ASSERT_TRUE(wait_until(is_saved));
  for (const std::vector<std::string>& names :
       {std::vector<std::string>{"data/topology"}, {"topology", "data/topology"}}) {
    cluster_.stop_node(1);
    for (const std::string& name : names) std::ofstream(directory / name, std::ios::app) << "damage";
    EXPECT_EQ(is_saved(), names.size() == 1);
    cluster_.start_all_nodes();
    EXPECT_TRUE(wait_until([&] {
      return is_saved() && read_file(directory / "topology") == read_file(directory / "data/topology");
    }));
  }
}

// The nodes end up as after a write that was confirmed when its caller had stopped waiting.
TEST_F(TopologyTest, ChangeThatOnlyShardZeroStoresIsAdoptedWithoutAnotherChange) {
  cluster_.start_all_nodes();
  const Topology original = client_.fetch_topology();
  add_node();
  cluster_.stop_all_nodes();
  const ClusterConfig& config = cluster_.get_config();
  for (const NodeConfig& node : config.nodes)
    throw_on_error(
        write_topology_file(node.data_directory, config.cluster_id, {original.cluster_version, original}));
  cluster_.start_all_nodes();
  for (NodeId node = 0; node < TestCluster::kNodeCount; ++node) {
    EXPECT_TRUE(wait_until([&] { return fetch_topology_version(node) > original.version; }));
    EXPECT_EQ(cluster_.get_status(node).counters().at("sends"), 0);
  }
}

TEST_F(TopologyTest, NodeThatMissedAnAdditionLearnsOfItFromTheNewNodeAlone) {
  cluster_.start_all_nodes();
  cluster_.stop_node(1);
  grown_config_.nodes[0].is_dedicated = true;
  add_node();
  throw_on_error(join_cluster(grown_config_, 0, client_.fetch_topology()));
  const auto server = get_value_or_throw(start_server(grown_config_, {.node = 0}));
  ASSERT_TRUE(wait_until([&] { return client_.fetch_topology().nodes.at(3).is_active(); }));
  EXPECT_TRUE(client_.get_topology().nodes.at(3).is_dedicated);
  cluster_.stop_all_nodes();
  cluster_.start_node(1);
  EXPECT_TRUE(wait_until([&] {
    return std::ranges::any_of(cluster_.get_status(1).links(), [](const v1::LinkStatus& link) {
      return link.node_name() == "new-1" && link.is_connected();
    });
  }));
}

// Node 1 gets the topology of an earlier cluster with the same id, which had added a node.
class ForeignTopologyTest : public TopologyTest {
 protected:
  Topology fetch_topology() {
    return get_value_or_throw(fetch_topology_report(cluster_.connect_to_node(1), 0, kTestTimeout))
        .topology.value();
  }

  // Returns the error, and expects an unchanged topology. The node waits for shard 0 for most of `timeout`.
  std::string offer_topology(ClusterIncarnation incarnation, Duration timeout = std::chrono::seconds(2)) {
    EXPECT_TRUE(wait_until([&] { return cluster_.get_status(1).start_count() > 0; }));
    const Topology initial = fetch_topology();
    Topology foreign = initial;
    foreign.original_fingerprint = initial.compute_fingerprint();
    foreign.version = initial.get_next_version();
    foreign.incarnation = incarnation;
    throw_on_error(register_node(foreign, {"new-1", "new", "127.0.0.1:1", "127.0.0.1:2", false}));
    v1::OfferTopologyRequest request;
    request.set_cluster_id(cluster_.get_config().cluster_id);
    request.set_topology(encode(foreign));
    v1::OfferTopologyResponse response;
    const grpc::Status status = call_method(
        cluster_.connect_to_node(1), &v1::TopologyAdmin::Stub::OfferTopology, request, response, timeout);
    EXPECT_EQ(fetch_topology(), initial);
    return status.error_message();
  }

  // Repeats the offer until the error contains `text`, because a call can time out.
  bool is_refused_with(ClusterIncarnation incarnation, std::string_view text) {
    return wait_until(
        [&] { return offer_topology(incarnation).find(text) != std::string::npos || HasFailure(); });
  }
};

TEST_F(ForeignTopologyTest, IsRefusedIfTheClusterFileListsTheAddedNodeAndShard0IsDown) {
  cluster_.start_node(1);
  throw_on_error(cluster_.get_server(1).reload_addresses(grown_config_));
  EXPECT_TRUE(is_refused_with(7, "shard 0, which stores the topology, has not confirmed"));

  cluster_.start_all_nodes();
  const ClusterIncarnation other_incarnation = fetch_topology().incarnation ^ 1;
  EXPECT_TRUE(is_refused_with(other_incarnation, "is from another cluster"));
  cluster_.stop_node(0);
  cluster_.stop_node(2);
  EXPECT_TRUE(is_refused_with(other_incarnation, "is from another cluster"));
  EXPECT_TRUE(is_refused_with(kLegacyIncarnation, "is from another cluster"));
}

TEST_F(ForeignTopologyTest, IsRefusedByAClusterWithoutAnIncarnation) {
  cluster_.initialize_nodes({.newest = kVersion5});
  cluster_.start_node(1);
  // Shard 0 has no quorum, so only the cluster file can reject the offer.
  EXPECT_TRUE(is_refused_with(kLegacyIncarnation, "does not list node new-1"));

  cluster_.start_all_nodes();
  throw_on_error(cluster_.get_server(1).reload_addresses(grown_config_));
  EXPECT_THAT(offer_topology(kLegacyIncarnation, kTestTimeout), HasSubstr("is from another cluster"));
}

TEST_F(TopologyTest, TokenOfAnEarlierClusterWithTheSameIdIsRefused) {
  const auto write_with_token = [&](const std::string& token) {
    v1::Transaction transaction = make_put("a/1", "value");
    if (!token.empty()) transaction.add_tokens(token);
    return execute_transaction(cluster_.connect_to_node(1), transaction);
  };
  std::string token;
  for (const ClusterVersion version : {kVersion5, kVersion6, kVersion6}) {
    cluster_.initialize_nodes({.newest = version});
    cluster_.start_all_nodes();
    if (!token.empty()) {
      EXPECT_THAT(write_with_token(token).error_message(), HasSubstr("same cluster_id"));
    }
    token = execute_transaction(cluster_.connect_to_node(0), make_get("a/1")).token();
    TopologyClient(cluster_.get_config(), make_admin_credentials({}, "")).finalize_upgrade(kTestTimeout);
    EXPECT_EQ(write_with_token(token).outcome(), v1::COMMITTED);
  }
}

TEST_F(ForeignTopologyTest, NewNodeTakesNoIncarnationFromAPeer) {
  cluster_.start_node(1);
  const Topology initial = fetch_topology();
  cluster_.stop_node(1);
  const ClusterConfig& config = cluster_.get_config();
  Topology foreign = initial;
  foreign.version = initial.get_next_version();
  foreign.original_fingerprint = initial.compute_fingerprint();
  foreign.incarnation = 7;
  throw_on_error(register_node(foreign, {"new-1", "new", "127.0.0.1:1", "127.0.0.1:2", false}));
  // Node 2 stands for a node with the directory of an earlier cluster.
  throw_on_error(
      write_topology_file(config.nodes[2].data_directory, config.cluster_id, {kVersion6, foreign}));
  cluster_.start_node(2);
  cluster_.start_node(1);
  ASSERT_TRUE(wait_until([&] { return cluster_.get_status(1).start_count() > 0; }));
  cluster_.start_node(0);
  ASSERT_TRUE(wait_until([&] { return cluster_.get_status(1).state() == v1::NodeStatus::SERVING; }));
  EXPECT_NE(describe_cluster(1).incarnation(), foreign.incarnation);
  EXPECT_THAT([&] { client_.fetch_topology_for_node(); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("belong to another cluster")));
}

TEST_F(TopologyTest, NodeThatFirstStartsAfterShard0HasMovedToAnAddedNodeServes) {
  const ClusterConfig& config = cluster_.get_config();
  const std::filesystem::path& directory = config.nodes[2].data_directory;
  const auto initial = get_value_or_throw(read_topology_file(directory, config.cluster_id, {}));
  // The first election needs all three nodes, so node 2 is set back to its topology of `init` afterwards.
  cluster_.start_all_nodes();
  cluster_.stop_node(2);
  throw_on_error(write_topology_file(directory, config.cluster_id, initial.value()));
  add_node();
  throw_on_error(join_cluster(grown_config_, 0, client_.fetch_topology()));
  const auto server = get_value_or_throw(start_server(grown_config_, {.node = 0}));
  ASSERT_TRUE(wait_until([&] { return client_.fetch_topology().nodes.at(3).is_active(); }));
  client_.set_permitted_sites({{"a", {"a", "b", "c", "new"}}}, kTestTimeout);
  const ReplicaNodes replicas = client_.move_replica({0, "c-1", "new-1", true}, kTestTimeout);
  client_.wait_until_moved(0, replicas, kTestTimeout);
  ASSERT_TRUE(wait_until([&] { return cluster_.get_status(0).shards(0).leader() == "new-1"; }));
  cluster_.start_node(2);
  EXPECT_TRUE(
      wait_until([&] { return describe_cluster(2).incarnation() == describe_cluster(0).incarnation(); }));
}

// A fix makes the second cluster refuse the token.
TEST_F(TopologyTest, ExpectedFailureIfAnEarlierReleaseCreatedTwoClustersWithOneId) {
  v1::Transaction transaction = make_put("a/1", "value");
  for (int index = 0; index < 2; ++index) {
    cluster_.initialize_nodes({.newest = kVersion5});
    cluster_.start_all_nodes();
    TopologyClient(cluster_.get_config(), make_admin_credentials({}, "")).finalize_upgrade(kTestTimeout);
    const v1::Answer answer = execute_transaction(cluster_.connect_to_node(0), transaction);
    EXPECT_EQ(answer.outcome(), v1::COMMITTED);
    transaction.add_tokens(answer.token());
  }
}

TEST_F(TopologyTest, NodesThatWereRebuiltTogetherWithoutPeersWaitForTheTopology) {
  cluster_.start_all_nodes();
  const uint32_t incarnation = describe_cluster(0).incarnation();
  cluster_.stop_all_nodes();
  for (const NodeId node : {1, 2}) {
    std::filesystem::remove_all(cluster_.get_config().nodes[node].data_directory);
    throw_on_error(declare_data_lost(cluster_.get_config(), node, /*fetch_topology=*/{}));
    cluster_.start_node(node);
  }
  ASSERT_TRUE(wait_until([&] { return cluster_.get_status(1).outage() != v1::NodeStatus::NO_OUTAGE; }));
  EXPECT_EQ(cluster_.get_status(1).state(), v1::NodeStatus::STARTING);
  EXPECT_FALSE(client_.find_topology());
  cluster_.start_node(0);
  EXPECT_TRUE(wait_until([&] { return describe_cluster(1).incarnation() == incarnation; }));
}

TEST_F(TopologyTest, MigratedNodesServeWithTheirDerivedTopology) {
  cluster_.initialize_nodes({.newest = kVersion5});
  cluster_.start_all_nodes();
  cluster_.stop_all_nodes();
  for (const NodeConfig& node : cluster_.get_config().nodes) {
    for (const char* name : {"topology", "data/topology"})
      std::filesystem::remove(node.data_directory / name);
  }
  cluster_.start_all_nodes();
  EXPECT_EQ(describe_cluster(0).incarnation(), kLegacyIncarnation);
  EXPECT_EQ(client_.fetch_topology().version, 0);
}

TEST_F(TopologyTest, NodeThatWasRebuiltWithoutPeersServesOnlyOnceItKnowsTheIncarnation) {
  cluster_.start_all_nodes();
  const uint32_t incarnation = describe_cluster(0).incarnation();
  cluster_.stop_all_nodes();
  std::filesystem::remove_all(cluster_.get_config().nodes[1].data_directory);
  throw_on_error(declare_data_lost(cluster_.get_config(), 1, /*fetch_topology=*/{}));
  cluster_.start_node(1);
  ASSERT_TRUE(wait_until([&] { return cluster_.get_status(1).start_count() > 0; }));
  EXPECT_EQ(cluster_.get_status(1).state(), v1::NodeStatus::STARTING);
  cluster_.start_node(0);
  ASSERT_TRUE(wait_until([&] { return cluster_.get_status(1).state() == v1::NodeStatus::SERVING; }));
  EXPECT_EQ(describe_cluster(1).incarnation(), incarnation);
}

class SilentTopologyService final : public v1::TopologyAdmin::Service {
 public:
  grpc::Status GetTopology(grpc::ServerContext* /*context*/, const v1::GetTopologyRequest* /*request*/,
                           v1::TopologyResponse* /*response*/) override {
    ++call_count;
    return {grpc::DEADLINE_EXCEEDED, ""};
  }

  std::atomic<int> call_count = 0;
};

TEST_F(TopologyTest, SilentNodeIsAskedAgainOnlyLaterOrIfNoOtherAnswers) {
  cluster_.start_all_nodes();
  SilentTopologyService service;
  int port = 0;
  const auto server = grpc::ServerBuilder()
                          .AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port)
                          .RegisterService(&service)
                          .BuildAndStart();
  TopologyClient client(
      {cluster_.get_config().nodes[0].client.advertised.to_string(), "127.0.0.1:" + std::to_string(port)},
      make_admin_credentials({}, ""));
  client.fetch_topology();
  const int call_count = service.call_count;
  client.find_topology();
  EXPECT_EQ(service.call_count, call_count);
  cluster_.stop_all_nodes();
  for (int index = 0; index < 2; ++index) client.find_topology();
  EXPECT_GT(service.call_count, call_count);
}

TEST_F(TopologyTest, ReloadAppliesTheNewAddressesOfAPeer) {
  cluster_.start_all_nodes();
  cluster_.stop_node(0);
  ClusterConfig& config = cluster_.get_config();
  assign_free_ports(config, config.nodes[0]);
  config.nodes[0].peer.advertised = config.nodes[0].peer.listen;
  ClusterConfig other_config = config;
  other_config.cluster_id = "other";
  EXPECT_FALSE(cluster_.get_server(1).reload_addresses(other_config).ok());
  for (const NodeId node : {1, 2}) throw_on_error(cluster_.get_server(node).reload_addresses(config));
  cluster_.start_all_nodes();
  EXPECT_EQ(describe_cluster(1).nodes(0).client_address(), config.nodes[0].client.advertised.to_string());
}

TEST_F(TopologyTest, AddedNodeMayUseTheFormerAddressOfAMember) {
  cluster_.start_all_nodes();
  ClusterConfig& config = cluster_.get_config();
  const std::string former_address = config.nodes[2].client.advertised.to_string();
  const NodeRegistration node{"new-1", "new", "127.0.0.1:1", former_address};
  EXPECT_THAT([&] { client_.add_node(node, kTestTimeout); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("belongs to node c-1")));
  config.nodes[2].client.advertised = parse_address("127.0.0.1:2").value();
  cluster_.stop_node(2);
  for (const NodeId peer : {0, 1}) throw_on_error(cluster_.get_server(peer).reload_addresses(config));
  client_.add_node(node, kTestTimeout);
  EXPECT_EQ(client_.get_topology().nodes[2].client_address, config.nodes[2].client.advertised.to_string());
}

TEST_F(TopologyTest, UpgradeIsNotFinalizedWhileAllNodesRunThePreviousRelease) {
  cluster_.initialize_nodes({.newest = kVersion5});
  for (NodeId node = 0; node < TestCluster::kNodeCount; ++node)
    cluster_.start_node(node, {.newest = kVersion5});
  cluster_.start_all_nodes();
  EXPECT_THAT([&] { client_.finalize_upgrade(kTestTimeout); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("upgrade it first")));
}

TEST(TopologyCacheDeathTest, FailedSaveEndsTheProcess) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const Topology first{.sites = {{"a"}}, .nodes = {{"a-1"}}, .shards = {{}}, .version = 1};
  Topology next = first;
  ++next.version;
  // No file can be created below /dev/null.
  TopologyCache cache("/dev/null", "cluster", first, {}, [](const auto& /*topology*/) {});
  EXPECT_EXIT(std::ignore = cache.adopt_topology(next), testing::ExitedWithCode(EXIT_FAILURE), "");
}

TEST_F(TopologyTest, LargeRequestIsRefusedAndALongNameIsNotEchoed) {
  cluster_.start_all_nodes();
  const auto send_request = [&](size_t name_bytes) {
    v1::ChangeTopologyRequest request;
    request.set_cluster_id(cluster_.get_config().cluster_id);
    (*request.mutable_permit_sites()->mutable_by_home_site())["a"].add_names(std::string(name_bytes, 'x'));
    v1::TopologyResponse response;
    return v1::TopologyAdmin::NewStub(cluster_.connect_to_node(0))
        ->ChangeTopology(make_context().get(), request, &response)
        .error_message();
  };
  EXPECT_THAT(send_request(1 << 20), HasSubstr("the limit is 262144"));
  EXPECT_THAT(send_request(20'000), HasSubstr("the cluster has no site"));
}

TEST_F(TopologyTest, ChangeWithoutAQuorumOfShardZeroFailsWithItsCause) {
  cluster_.start_all_nodes();
  cluster_.stop_all_nodes();
  cluster_.start_node(0);
  ASSERT_TRUE(wait_until([&] { return cluster_.get_status(0).state() == v1::NodeStatus::SERVING; }));
  EXPECT_THAT([&] { client_.remove_node("b-1", Duration(0)); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("it is safe to repeat the command")));
  EXPECT_EQ(client_.fetch_topology().version, 2);
}

}  // namespace
}  // namespace tideline
