// Kills a node at each stage of the move of a leader's copy, under the checker's load.
#include <fmt/core.h>

#include "system/command_fixture.h"

namespace tideline {
namespace {

enum class Victim : uint8_t { kSource, kTarget, kAllNodes };

constexpr ShardId kMovedShard = 1;
constexpr NodeId kSource = kOregon;
constexpr NodeId kTarget = kSingapore;

class MoveFaultTest : public CommandTest, public testing::WithParamInterface<Victim> {
 protected:
  std::filesystem::path get_store_directory(NodeId node) const {
    return std::filesystem::path(cluster_->get_config().nodes[node].data_directory) /
           fmt::format("data/shard-{}", kMovedShard);
  }

  bool has_slot(NodeId node) const {
    return std::ranges::any_of(get_node_status(node).replicas(), [](const v1::ReplicaStatus& replica) {
      return replica.shard() == kMovedShard && !replica.is_learner() && replica.applied_index() > 0;
    });
  }

  // `is_reached` stays true once the move has reached the stage.
  void restart_victim_at(std::string_view stage, const std::function<bool()>& is_reached) {
    wait_until(stage, is_reached);
    const LocalCluster::NodeSet victims =
        GetParam() == Victim::kAllNodes
            ? cluster_->find_nodes("all")
            : LocalCluster::NodeSet{GetParam() == Victim::kSource ? kSource : kTarget};
    cluster_->kill_nodes(victims, InFlightData::kDrop);
    for (const NodeId node : victims) cluster_->start_node(node);
  }
};

TEST_P(MoveFaultTest, MoveCompletesAndLeavesNoFiles) {
  start_cluster({.worker_threads = 1, .log_retention_bytes = 1 << 20, .round_trip_scale = 0.3});
  write_bulk_data(kSource, "oregon/bulk", 24 << 20);
  ASSERT_THAT(execute_at(kSource, make_deposit("oregon/alice", 7), "deposit"), is_committed());
  ASSERT_THAT(run_on_cluster({"move-replica", "1", "oregon-1", "singapore-1", "--no-wait"}), is_success());

  const std::filesystem::path target_directory = get_store_directory(kTarget);
  const auto has_manifest = [&] { return exists(target_directory / "manifest"); };
  restart_victim_at("the target has a directory", [&] { return exists(target_directory); });
  restart_victim_at("the snapshot arrives",
                    [&] { return exists(target_directory / "incoming") || has_manifest(); });
  restart_victim_at("the snapshot is installed", has_manifest);
  restart_victim_at("the target votes", [&] { return has_slot(kTarget); });
  const auto is_source_deleted = [&] { return !exists(get_store_directory(kSource)); };
  restart_victim_at("the source deletes its replica", [&] {
    return read_log(kSource).find("deleted its replica") != std::string::npos || is_source_deleted();
  });

  wait_until("the source has no files", is_source_deleted);
  EXPECT_EQ(admin_->wait_until_settled(kTimeout).shards[kMovedShard].replicas.size(), kReplicaCount);
  EXPECT_TRUE(execute_at(kSource, make_deposit("oregon/alice", 7), "deposit").is_duplicate);
  EXPECT_EQ(read_balance(kTarget, "oregon/alice"), 7);
}

INSTANTIATE_TEST_SUITE_P(Victims, MoveFaultTest,
                         testing::Values(Victim::kSource, Victim::kTarget, Victim::kAllNodes));

}  // namespace
}  // namespace tideline
