// Moves, drains, balancing and repair, through the commands and under the checker's load.
#include <fmt/core.h>

#include "system/command_fixture.h"

namespace tideline {
namespace {

using testing::ElementsAre;

const std::vector<std::string> kSites = {"virginia", "oregon", "frankfurt", "tokyo", "singapore"};

class PlacementTest : public CommandTest {
 protected:
  // Checks that the deposits of all earlier calls are duplicates, and adds one for each site.
  void resend_deposits(NodeId gateway) {
    for (const std::string& site : kSites) {
      for (int number = 0; number <= deposit_count_; ++number) {
        const client::Result result =
            execute_at(gateway, make_deposit(site + "/alice", 1), fmt::format("{}-{}", site, number));
        ASSERT_THAT(result, is_committed());
        EXPECT_TRUE(result.is_duplicate || number == deposit_count_);
      }
      EXPECT_EQ(read_balance(gateway, site + "/alice"), deposit_count_ + 1);
    }
    ++deposit_count_;
  }

  std::vector<std::string> list_copies(ShardId shard) {
    std::vector<std::string> names;
    const ClusterStatus status = admin_->collect_status();
    for (const ReplicaReport& replica : status.shards.at(shard).replicas) names.push_back(replica.node_name);
    return names;
  }

  bool has_three_complete_copies_of_each_shard() {
    const ClusterStatus status = admin_->collect_status();
    const auto is_complete = [](const ReplicaReport& replica) {
      return !replica.status.is_recovering() && !replica.status.is_unverified();
    };
    return !status.has_moving_shard() && std::ranges::all_of(status.shards, [&](const ShardReport& shard) {
      return std::ranges::count_if(shard.replicas, is_complete) == kReplicaCount;
    });
  }

  int deposit_count_ = 0;
};

TEST_F(PlacementTest, FiveNodesGrowToTenAndShrinkAgain) {
  start_cluster({.shard_count = 10, .worker_threads = 1, .round_trip_scale = 0.2});
  resend_deposits(kVirginia);
  for (const std::string& site : kSites)
    ASSERT_THAT(run_on_cluster({"cluster", "add-node", site}), is_success());
  ASSERT_THAT(run_on_cluster({"status", "--wait", "90s", "--settled"}), is_success());
  for (const NodeReport& node : admin_->wait_until_healthy(kTimeout).nodes) {
    const auto& replicas = node.status.value().replicas();
    EXPECT_THAT(replicas.size(), testing::AllOf(testing::Ge(2), testing::Le(4))) << node.name;
    EXPECT_EQ(std::ranges::count(replicas, v1::ReplicaStatus::LEADER, &v1::ReplicaStatus::role), 1)
        << node.name;
  }
  resend_deposits(kOregon);
  EXPECT_THAT(run_on_cluster({"compare-replicas"}), is_success("10 of 10"));

  EXPECT_THAT(run_on_cluster({"remove-node", "tokyo-2"}), is_failure("run `tideline drain-node` first"));
  for (const std::string& site : kSites)
    ASSERT_THAT(run_on_cluster({"drain-node", site + "-2", "--no-wait"}), is_success("is draining"));
  for (const std::string& site : kSites)
    ASSERT_THAT(run_on_cluster({"remove-node", site + "-2", "--timeout", "90s"}), is_success());
  resend_deposits(kTokyo);
  EXPECT_EQ(admin_->wait_until_healthy(kTimeout).nodes.size(), 5);
}

TEST_F(PlacementTest, MovedShardSurvivesRestartsAndAnEmptyDisk) {
  start_cluster({.use_tls = true, .round_trip_scale = 0.2});
  write_bulk_data(kVirginia, "virginia/bulk", 8 << 20);
  resend_deposits(kVirginia);
  EXPECT_THAT(run_on_cluster({"move-replica", "0", "oregon-1", "frankfurt"}), is_failure("without 3 sites"));
  ASSERT_THAT(run_on_cluster({"move-replica", "0", "virginia-1", "tokyo-1", "--timeout", "90s"}),
              is_success("shard 0 is on tokyo-1, oregon-1, frankfurt-1"));
  ASSERT_THAT(run_on_cluster({"move-replica", "0", "oregon", "singapore", "--lead", "--timeout", "90s"}),
              is_success("shard 0 is on singapore-1, tokyo-1, frankfurt-1"));
  EXPECT_EQ(admin_->wait_until_healthy(kTimeout).shards[0].leader, "singapore-1");
  wait_until("the old copies are deleted", [&] {
    return testing::Value(list_copies(0), ElementsAre("frankfurt-1", "tokyo-1", "singapore-1"));
  });
  resend_deposits(kVirginia);

  cluster_->kill_nodes(cluster_->find_nodes("all"));
  heal_cluster();
  cluster_->wipe_disk(kTokyo);
  heal_cluster();
  EXPECT_THAT(list_copies(0), ElementsAre("frankfurt-1", "tokyo-1", "singapore-1"));
  resend_deposits(kTokyo);
  EXPECT_THAT(run_on_cluster({"move-leader", "0", "virginia-1"}), is_failure("has no replica of shard 0"));
  EXPECT_THAT(run_on_cluster({"move-leader", "0", "tokyo-1"}), is_success());
  EXPECT_THAT(run_on_cluster({"move-leader", "0", "singapore-1"}), is_success());
}

TEST_F(PlacementTest, DestroyedSiteIsRepairedAndASecondLossIsSurvived) {
  start_cluster({.repair_delay = std::chrono::seconds(3), .round_trip_scale = 0.2});
  resend_deposits(kVirginia);
  // It has the controller too.
  cluster_->kill_node(kVirginia, InFlightData::kDrop);
  std::filesystem::remove_all(cluster_->get_config().nodes[kVirginia].data_directory);
  wait_until("the copies are replaced", [&] { return has_three_complete_copies_of_each_shard(); });
  EXPECT_THAT(run_on_cluster({"status"}), is_failure("it has no copies"));

  cluster_->kill_node(kOregon, InFlightData::kDrop);
  resend_deposits(kFrankfurt);
  wait_for_confirmations();
  wait_until("the copies are replaced again", [&] { return has_three_complete_copies_of_each_shard(); });
  resend_deposits(kTokyo);

  // Both sites get their shards back.
  cluster_->wipe_disk(kVirginia);
  heal_cluster();
  wait_until("the copies have returned", [&] {
    return testing::Value(list_copies(0), ElementsAre("virginia-1", "oregon-1", "frankfurt-1"));
  });
  admin_->wait_until_settled(kTimeout);
  resend_deposits(kVirginia);
}

TEST_F(PlacementTest, OnlyNodeOfASiteIsDrainedAndRemoved) {
  start_cluster({.round_trip_scale = 0.2});
  EXPECT_GT(load_->finish_and_check(kTimeout).committed_count, 0U);
  load_.reset();
  resend_deposits(kSingapore);
  ASSERT_THAT(run_on_cluster({"drain-node", "singapore-1", "--timeout", "90s"}), is_success("is drained"));
  EXPECT_THAT(run_on_cluster({"status", "--wait", "90s"}), is_success("singapore-1 is drained"));
  cluster_->remove_node(kSingapore, kTimeout);
  ASSERT_THAT(run_on_cluster({"drain-node", "tokyo-1", "--no-wait"}), is_success());
  EXPECT_THAT(run_on_cluster({"drain-node", "oregon-1"}), is_failure("would be left without 3 sites"));
  ASSERT_THAT(run_on_cluster({"drain-node", "tokyo-1", "--cancel"}), is_success());
  ASSERT_THAT(run_on_cluster({"cluster", "add-node", "singapore"}), is_success("singapore-2 serves"));
  wait_until("singapore leads its shard again",
             [&] { return admin_->collect_status().shards[kSingapore].leader == "singapore-2"; });
  admin_->wait_until_settled(kTimeout);
  resend_deposits(kOregon);
}

}  // namespace
}  // namespace tideline
