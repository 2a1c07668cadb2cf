// Kills nodes at each stage of a split, under the checker's load.
#include <fmt/core.h>

#include <future>

#include "admin/admin_credentials.h"
#include "admin/topology_client.h"
#include "system/command_fixture.h"

namespace tideline {
namespace {

enum class Victim : uint8_t { kLeader, kFollower, kAllNodes };

constexpr int kAccountCount = 16;

class SplitFaultTest : public CommandTest, public testing::WithParamInterface<Victim> {
 protected:
  // Returns how many of the deposits are duplicates.
  int send_deposits() {
    int duplicate_count = 0;
    for (int number = 0; number < kAccountCount; ++number) {
      const std::string account = fmt::format("oregon/account-{}", number);
      const client::Result result = execute_at(kFrankfurt, make_deposit(account, 7), account);
      EXPECT_THAT(result, is_committed());
      EXPECT_EQ(read_balance(kSingapore, account), 7);
      duplicate_count += result.is_duplicate ? 1 : 0;
    }
    return duplicate_count;
  }

  // Splits shard 1, and restarts the victim once `path` exists in the data directory of its last node.
  void split_with_restart(ShardId child, const std::string& path) {
    LocalCluster::NodeSet victims = {GetParam() == Victim::kFollower ? kTokyo : kOregon};
    if (GetParam() == Victim::kAllNodes) victims = {kVirginia, kFrankfurt, kTokyo, kSingapore, kOregon};
    const std::filesystem::path directory = cluster_->get_config().nodes[victims.back()].data_directory;
    std::future<std::string> output = std::async(std::launch::async, [this] {
      return run_on_cluster({"split-shard", "1", "--timeout", "90s"});
    });
    wait_until(path, [&] { return exists(directory / path); });
    cluster_->kill_nodes(victims, InFlightData::kDrop);
    heal_cluster();
    EXPECT_THAT(output.get(), is_success(fmt::format("shard {} has taken half of shard 1", child)));
  }
};

TEST_P(SplitFaultTest, EachSplitHappensOnceAndKeepsRowsAndRequestIds) {
  start_cluster({.worker_threads = 2, .round_trip_scale = 0.3});
  write_bulk_data(kOregon, "oregon/bulk", 2 << 20);
  send_deposits();
  split_with_restart(5, "data/shard-5");
  split_with_restart(6, "data/shard-6/manifest");
  split_with_restart(7, "data/shard-7.checkpointed");
  EXPECT_EQ(admin_->wait_until_healthy(kTimeout).shards.size(), 8);
  EXPECT_EQ(send_deposits(), kAccountCount);
}

INSTANTIATE_TEST_SUITE_P(Victims, SplitFaultTest,
                         testing::Values(Victim::kLeader, Victim::kFollower, Victim::kAllNodes));

using SplitCommandTest = CommandTest;

TEST_F(SplitCommandTest, RefusesBadArgumentsAndMovesAPartitionWithItsRequestIds) {
  start_cluster({.round_trip_scale = 0.2});
  ASSERT_THAT(execute_at(kOregon, make_deposit("oregon/shop", 7), "deposit"), is_committed());
  EXPECT_THAT(run_on_cluster({"split-shard", "0", "65536"}), is_failure("shard 65536 does not exist"));
  EXPECT_THAT(run_on_cluster({"split-shard", "0", "--all"}), is_failure("Exactly 1 option"));
  EXPECT_THAT(run_on_cluster({"split-shard", "--partition", std::string(5000, 'p')}),
              is_failure("has 5000 bytes"));
  for (int repetition = 0; repetition < 2; ++repetition)
    EXPECT_THAT(run_on_cluster({"split-shard", "--partition", "oregon/shop"}),
                is_success("shard 5 has only"));
  EXPECT_THAT(run_on_cluster({"split-shard", "5"}), is_failure("cannot be split"));
  EXPECT_THAT(run_on_cluster({"move-replica", "5", "oregon", "singapore", "--timeout", "90s"}),
              is_success("shard 5 is on singapore-1"));
  EXPECT_THAT(run_on_cluster({"split-shard", "--all"}), is_success("shard 10 has taken half of shard 4"));
  EXPECT_TRUE(execute_at(kVirginia, make_deposit("oregon/shop", 7), "deposit").is_duplicate);
  EXPECT_EQ(read_balance(kSingapore, "oregon/shop"), 7);
}

TEST_F(SplitCommandTest, RepeatFinishesAnInterruptedCommand) {
  start_cluster({.round_trip_scale = 0.2});
  // The command ends after its first request.
  TopologyClient(cluster_->get_config(), make_admin_credentials({}, "")).split_shard(0, kTimeout);
  EXPECT_THAT(
      admin_->wait_until_healthy(kTimeout).list_warnings(),
      testing::Contains(testing::HasSubstr("`tideline split-shard` of shard 0 that has not finished")));
  EXPECT_THAT(run_on_cluster({"split-shard", "--all"}),
              is_success("shard 5 has taken half of shard 0, as an earlier command requested"));
  EXPECT_EQ(admin_->wait_until_healthy(kTimeout).shards.size(), 10);
  EXPECT_THAT(run_on_cluster({"split-shard", "0"}), is_success("shard 10 has taken half of shard 0\n"));
}

TEST_F(SplitCommandTest, DoesNotStartWhileAnotherShardIsDown) {
  start_cluster({.round_trip_scale = 0.2});
  cluster_->kill_nodes({kTokyo, kSingapore});
  EXPECT_THAT(run_on_cluster({"split-shard", "0", "--timeout", "1s"}),
              is_failure("shard 0 was not split, because"));
  EXPECT_THAT(run_on_cluster({"split-shard", "--partition", "virginia/shop", "--timeout", "1s"}),
              is_failure("shard 0 was not split, because"));
  heal_cluster();
  EXPECT_EQ(admin_->wait_until_settled(kTimeout).shards.size(), 5);
}

}  // namespace
}  // namespace tideline
