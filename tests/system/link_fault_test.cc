// Slow and partly cut links.
#include <fmt/core.h>

#include <future>

#include "admin/status_format.h"
#include "system/system_fixture.h"

namespace tideline {
namespace {

using LinkFaultTest = SystemTest;

TEST_F(LinkFaultTest, StuckShardDelaysOnlyItsOwnWorkAndIsNamedByStatus) {
  constexpr ShardId kSlowShard = 0;
  start_cluster({.shard_count = 10, .isolated_shard = kSlowShard});
  const Topology& topology = cluster_->get_topology();
  const auto& replicas = topology.shards[kSlowShard].replicas;
  const LocalCluster::NodeSet slow_nodes(replicas.begin(), replicas.end());
  const auto find_account = [&](bool is_slow) {
    for (int number = 0;; ++number) {
      const std::string account = fmt::format("virginia/account{}", number);
      if ((find_shard(account) == kSlowShard) == is_slow) return account;
    }
  };

  cluster_->set_link_fault(slow_nodes, slow_nodes, {.extra_delay = std::chrono::seconds(2)});
  wait_until("status names the slow shard", [&] {
    return testing::Value(format_status_table(admin_->collect_status(), false),
                          testing::ContainsRegex("shard 0 (.leader .*. lags by|has no leader)"));
  });

  // With its replicas cut off from each other, the shard confirms nothing, so the order of events is certain.
  cluster_->set_link_fault(slow_nodes, slow_nodes, {.is_cut = true});
  auto waiting = std::async([&] {
    return execute_at(kVirginia, make_deposit(find_account(true), 1).add("tokyo/bob", "balance", 1));
  });
  const ShardId moved_shard = find_shard("oregon/carol");
  admin_->move_leader(moved_shard, topology.nodes[topology.shards[moved_shard].replicas[1]].name, kTimeout);
  for (int count = 0; count < 5; ++count) {
    EXPECT_THAT(execute_at(kVirginia, make_deposit(find_account(false), 1).add("tokyo/bob", "balance", 1)),
                is_committed());
    EXPECT_THAT(execute_at(kTokyo, make_deposit("oregon/carol", 1)), is_committed());
  }
  EXPECT_EQ(waiting.wait_for(std::chrono::seconds(0)), std::future_status::timeout);

  cluster_->heal_links();
  EXPECT_THAT(waiting.get(), is_committed());
  EXPECT_EQ(read_balance(kTokyo, "tokyo/bob"), 6);
  admin_->move_leader(moved_shard, topology.nodes[topology.shards[moved_shard].replicas[0]].name, kTimeout);
}

TEST_F(LinkFaultTest, MajorityConfirmsAcrossPartialPartitions) {
  start_cluster();
  int64_t balance = 0;
  const auto confirm_deposits = [&] {
    for (int count = 0; count < 5; ++count, ++balance) {
      ASSERT_THAT(execute_at(kFrankfurt, make_deposit("virginia/alice", 1)), is_committed());
    }
  };
  for (const auto& [from, to] : {std::pair(kVirginia, kOregon), std::pair(kOregon, kVirginia)}) {
    cluster_->set_link_fault({from}, {to}, {.is_cut = true}, LinkDirection::kOneWay);
    confirm_deposits();
    cluster_->set_link_fault({from}, {to}, {.is_cut = true});
    confirm_deposits();
    cluster_->heal_links();
  }
  EXPECT_EQ(read_balance(kOregon, "virginia/alice"), balance);
}

}  // namespace
}  // namespace tideline
