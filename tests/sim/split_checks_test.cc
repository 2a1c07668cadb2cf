// The simulator's checks can fail on the shards of a split.
#include <gtest/gtest.h>

#include "model/shard_split.h"
#include "protocol/records/epoch_builder.h"
#include "protocol/replication/applier.h"
#include "protocol/split/child_checkpoint.h"
#include "sim/cluster/cluster_spec.h"
#include "sim/devices/ownership_check.h"
#include "sim/devices/replication_monitor.h"
#include "sim/runtime/environment.h"

namespace tideline::sim {
namespace {

constexpr ShardId kParent = 0;
constexpr ShardId kChild = 1;
constexpr ShardId kSibling = 2;
constexpr uint64_t kSplitClock = 100;

Topology make_split_topology() {
  Topology topology = make_cluster_spec(3, 1, 1).topology;
  EXPECT_TRUE(split_partition(topology, "child").ok());
  EXPECT_TRUE(split_partition(topology, "sibling").ok());
  return topology;
}

class SplitChecks : public ::testing::Test {
 protected:
  void SetUp() override {
    EpochBuilder builder({kParent, 1, 1}, {});
    builder.append_record(SplitRecord{kChild, topology_.splits.compute_inherited_partitions(kChild),
                                      kSplitClock, 1, Membership::make_initial({0, 1, 2})});
    ASSERT_TRUE(parent_state_.apply_epoch(
        builder.seal_epoch(0), [](const RowKey&, const Value&, const RowVersion&) {}, [] {}));
  }
  Checkpoint make_parent_checkpoint() const {
    const std::string log_state(parent_state_.encode_state());
    return {1, encode(CheckpointMetadata{.terms = {{{1, 1}}, {1}}, .log_state = log_state})};
  }
  void sync_request(ShardId shard, std::string_view request_id) {
    ByteBuffer records;
    append_encoded(records, request_id);
    const Epoch epoch{2, 2, std::make_shared<const std::string>(EpochEncoder().encode_epoch({}, records))};
    for (const NodeId node : {0, 1}) monitor_.record_synced_epoch(node, shard, epoch);
  }

  const Topology topology_ = make_split_topology();
  const RowKey child_key_{RowKind::kItem, "child", "item", hash_bytes("child")};
  LogState parent_state_;
  ReplicationMonitor monitor_{topology_};
  OwnershipCheck parent_check_{topology_, 0, kParent};
};

TEST_F(SplitChecks, ParentUsesThePartitionsOfItsChildOnlyUntilTheSplit) {
  EXPECT_THROW(OwnershipCheck(topology_, 0, kSibling).check_access(child_key_), Violation);
  parent_check_.check_access(child_key_);
  parent_check_.record_write(child_key_, kSplitClock - 1);
  parent_check_.record_checkpoint(make_parent_checkpoint());
  EXPECT_THROW(parent_check_.check_access(child_key_), Violation);
}

TEST_F(SplitChecks, CheckpointRevealsAWriteAfterTheSplit) {
  parent_check_.record_write(child_key_, kSplitClock + 1);
  EXPECT_THROW(parent_check_.record_checkpoint(make_parent_checkpoint()), Violation);
}

TEST_F(SplitChecks, RequestMustBeOnTheShardThatServedItsPartition) {
  sync_request(kParent, "on-parent");
  sync_request(kSibling, "on-sibling");
  EXPECT_FALSE(monitor_.is_request_durable("child", "on-sibling"));
  EXPECT_TRUE(monitor_.is_request_durable("child", "on-parent", monitor_.find_serving_shard("child")));
  monitor_.record_fork(kChild, make_child_checkpoint(parent_state_));
  EXPECT_FALSE(monitor_.is_request_durable("child", "on-parent", monitor_.find_serving_shard("child")));
}

TEST_F(SplitChecks, EmptyReplicaOfAChildNeedsARelease) {
  monitor_.record_fork(kChild, make_child_checkpoint(parent_state_));
  EXPECT_THROW(monitor_.check_release(0, kChild, {}, kChildStart), Violation);
}

}  // namespace
}  // namespace tideline::sim
