// Adding and removing nodes, and rolling upgrades, through the commands and under the checker's load.
#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cluster/cluster_directory.h"
#include "config/files.h"
#include "system/command_fixture.h"

namespace tideline {
namespace {

namespace fs = std::filesystem;

using testing::AllOf;
using testing::HasSubstr;

// Returns the content and the modification time of every entry below `directory`.
std::map<fs::path, std::pair<size_t, fs::file_time_type>> describe_files(const fs::path& directory) {
  std::map<fs::path, std::pair<size_t, fs::file_time_type>> files;
  for (const auto& entry : fs::recursive_directory_iterator(directory)) {
    const std::string content = entry.is_regular_file() ? read_file(entry.path()) : "";
    files[entry.path()] = {std::hash<std::string>()(content), entry.last_write_time()};
  }
  return files;
}

class MembershipTest : public CommandTest {
 protected:
  nlohmann::json get_status() {
    const std::string output = run_on_cluster({"status", "--json"});
    return nlohmann::json::parse(output.substr(output.find('{')));
  }

  // Later starts of nodes use `program`.
  void install_program(const fs::path& program) {
    ClusterDirectory(cluster_->get_directory()).prepare_cluster({.program = program});
  }

  void replace_node(NodeId node, const fs::path& program) {
    cluster_->stop_node(node);
    install_program(program);
    heal_cluster();
    wait_for_confirmations();
  }
};

TEST_F(MembershipTest, RollingUpgradeConfirmsEveryRequestAndEndsTheDowngrade) {
  constexpr ClusterVersion kNextVersion = kNewestClusterVersion + 1;
  start_cluster();
  std::vector<std::string> endpoints = cluster_->get_config().get_client_endpoints(kVirginia);
  const auto client = chaos::create_client(cluster_->get_config(), endpoints);
  int deposit_count = 0;
  std::jthread depositor([&](const std::stop_token& stop_token) {
    for (; !stop_token.stop_requested(); ++deposit_count) {
      const client::Transaction transaction = make_deposit("oregon/alice", 1).add("tokyo/bob", "balance", 1);
      EXPECT_THAT(client->execute(transaction, {"deposit-" + std::to_string(deposit_count), kTimeout}),
                  is_committed());
    }
  });

  for (const NodeId node : {kVirginia, kOregon, kTokyo}) replace_node(node, TIDELINE_NEXT_PROGRAM);
  EXPECT_THAT(run_on_cluster({"finalize-upgrade"}),
              is_failure(fmt::format("supports cluster versions up to {}, not {}", kNewestClusterVersion,
                                     kNextVersion)));
  for (const NodeId node : {kOregon, kVirginia, kTokyo}) replace_node(node, TIDELINE_PROGRAM);
  EXPECT_THAT(run_on_cluster({"finalize-upgrade"}),
              is_success(fmt::format("already uses cluster version {}", kNewestClusterVersion)));
  for (const NodeId node : cluster_->find_nodes("all")) replace_node(node, TIDELINE_NEXT_PROGRAM);
  cluster_->stop_node(kSingapore);
  wait_until("no node has a link to singapore", [&] {
    const ClusterStatus status = admin_->collect_status();
    return std::ranges::none_of(status.nodes, [](const NodeReport& node) {
      return node.status && node.status->links(kTokyo).is_connected();
    });
  });
  EXPECT_THAT(run_on_cluster({"finalize-upgrade"}), is_failure("node singapore-1 is not connected"));
  heal_cluster();
  EXPECT_THAT(run_on_cluster({"finalize-upgrade"}),
              is_success(fmt::format("now uses cluster version {}", kNextVersion)));
  wait_for_confirmations();
  for (const NodeId node : cluster_->find_nodes("all")) {
    wait_until("the node has switched",
               [&] { return get_node_status(node).cluster_version() == kNextVersion; });
    EXPECT_EQ(get_node_status(node).counters().at("malformed_messages"), 0);
  }

  cluster_->stop_node(kFrankfurt);
  const fs::path directory = cluster_->get_config().nodes[kFrankfurt].data_directory;
  const auto files = describe_files(directory);
  for (const std::vector<std::string>& command :
       {std::vector<std::string>{"server"}, {"rebuild"}, {"waive-site", "tokyo"}}) {
    std::vector<std::string> arguments = command;
    arguments.insert(arguments.end(), {"--config", "cluster.toml", "--node", "frankfurt-1"});
    EXPECT_THAT(run_program(arguments),
                is_failure(fmt::format("has cluster version {}, but this release supports {} to {}",
                                       kNextVersion, kOldestClusterVersion, kNewestClusterVersion)));
  }
  EXPECT_EQ(describe_files(directory), files);
  heal_cluster();
  // A rebuilt node takes the version from its peers.
  cluster_->wipe_disk(kFrankfurt);
  heal_cluster();
  EXPECT_EQ(get_node_status(kFrankfurt).cluster_version(), kNextVersion);

  depositor = {};
  EXPECT_GT(deposit_count, 0);
  EXPECT_EQ(read_balance(kFrankfurt, "oregon/alice"), deposit_count);
  EXPECT_EQ(read_balance(kFrankfurt, "tokyo/bob"), deposit_count);
}

TEST_F(MembershipTest, AddedNodeServesSurvivesRestartsAndIsRemoved) {
  start_cluster({.use_tls = true});
  ASSERT_THAT(execute_at(kVirginia, make_deposit("virginia/alice", 100), "first"), is_committed());
  // This node learns of the new one only from its peers.
  cluster_->stop_node(kSingapore);
  ASSERT_THAT(run_on_cluster({"cluster", "add-node", "tokyo"}), is_success("tokyo-2 serves"));
  heal_cluster();
  EXPECT_THAT(run_on_cluster({"status", "--wait", "90s"}), is_success("tokyo-2"));

  auto grown_cluster = LocalCluster::attach_to_directory(cluster_->get_directory());
  const NodeId added = grown_cluster->find_nodes("tokyo-2").front();
  const std::string address = grown_cluster->get_config().nodes[added].client.advertised.to_string();
  clients_.push_back(chaos::create_client(cluster_->get_config(), {address}));
  EXPECT_TRUE(execute_at(added, make_deposit("virginia/alice", 100), "first").is_duplicate);
  EXPECT_THAT(execute_at(added, make_transfer("virginia/alice", "singapore/bob", 30)), is_committed());
  EXPECT_THAT(run_on_cluster({"export"}),
              AllOf(is_success("virginia/alice"), Not(HasSubstr("tideline/topology"))));

  // The cluster file now gives another fingerprint than the original one.
  for (const NodeId node : {added, NodeId{kOregon}}) {
    grown_cluster->wipe_disk(node);
    grown_cluster->start_node(node);
    grown_cluster->wait_until_healthy(kTimeout);
  }
  // No peer answers this rebuild.
  grown_cluster->kill_nodes(grown_cluster->find_nodes("all"));
  grown_cluster->wipe_disk(kFrankfurt);
  grown_cluster->start_node(added);
  heal_cluster();
  EXPECT_EQ(read_balance(added, "singapore/bob"), 30);

  EXPECT_THAT(run_on_cluster({"add-node", "tokyo-2"}), is_failure("already a member"));
  EXPECT_THAT(run_on_cluster({"remove-node", "tokyo-1"}), is_failure("would be left without 3 sites"));
  EXPECT_THAT(run_on_cluster({"remove-node", "tokyo-9"}), is_failure("has no node"));
  fs::copy_file(cluster_->get_directory() / "cluster.toml", cluster_->get_directory() / "grown.toml");
  ASSERT_THAT(run_on_cluster({"drain-node", "tokyo-2", "--timeout", "90s"}), is_success("is drained"));
  EXPECT_THAT(run_on_cluster({"remove-node", "tokyo-2"}), is_success("removed tokyo-2"));
  EXPECT_THAT(read_file(grown_cluster->get_log_file(added)), HasSubstr("removed from the cluster"));
  EXPECT_THAT(run_program({"server", "--config", "grown.toml", "--node", "tokyo-2"}),
              is_failure("was removed"));
  EXPECT_THAT(run_program({"status", "--wait", "90s", "--config", "grown.toml"}),
              AllOf(is_success(), Not(HasSubstr("tokyo-2"))));
  EXPECT_THAT(run_on_cluster({"cluster", "add-node", "tokyo"}), is_success("tokyo-3 serves"));
  EXPECT_EQ(get_status()["topology"]["nodes"][added]["membership"], "removed");
}

TEST_F(MembershipTest, PeersRefuseANodeThatWasRemovedWhileItWasDown) {
  start_cluster();
  ASSERT_THAT(run_on_cluster({"cluster", "add-node", "oregon"}), is_success());
  const auto grown_cluster = LocalCluster::attach_to_directory(cluster_->get_directory());
  const NodeId added = grown_cluster->find_nodes("oregon-2").front();
  grown_cluster->kill_node(added);
  ASSERT_THAT(run_on_cluster({"drain-node", "oregon-2", "--timeout", "90s"}), is_success());
  ASSERT_THAT(run_program({"remove-node", "oregon-2", "--config", "cluster.toml"}), is_success());
  grown_cluster->start_node(added);
  wait_until("the peers refuse the node", [&] {
    return read_file(grown_cluster->get_log_file(added))
               .find("refused this node: node oregon-2 was removed") != std::string::npos;
  });
  EXPECT_THAT(run_on_cluster({"status", "--wait", "90s"}), is_success("healthy"));
}

TEST_F(MembershipTest, RestoreOfAGrownClusterIgnoresItsStoredTopology) {
  start_cluster();
  ASSERT_THAT(execute_at(kVirginia, make_deposit("virginia/alice", 100)), is_committed());
  ASSERT_THAT(run_on_cluster({"cluster", "add-node", "virginia"}), is_success());
  ASSERT_THAT(run_on_cluster({"backup", "--to", "archive"}), is_success());
  ASSERT_THAT(run_program({"restore", "--from", "archive", "--dir", "restored"}), is_success());
  const absl::Cleanup stop_cluster = [&] {
    run_program({"cluster", "down", "--force", "--dir", "restored"});
  };
  ASSERT_THAT(
      run_program({"cluster", "up", "--dir", "restored", "--workers", "1", "--round-trip-scale", "0.1"}),
      is_success());
  EXPECT_THAT(run_program({"get", "virginia/alice", "balance", "--dir", "restored"}), is_success("100"));
  EXPECT_THAT(run_program({"cluster", "add-node", "virginia", "--dir", "restored"}),
              is_success("virginia-2 serves"));
}

}  // namespace
}  // namespace tideline
