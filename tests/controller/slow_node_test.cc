// A node that lacks CPU time gives its copies to the other nodes of its site.
#include <gmock/gmock.h>

#include "controller/model_cluster.h"
#include "controller/wake_delay_meter.h"

namespace tideline {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kMebibyte = 1 << 20;
constexpr uint32_t kSlowDelayUs = 2000;

class SlowNodeTest : public testing::Test {
 protected:
  // Tokyo has four nodes, each with 4 leaders and about 12 copies.
  SlowNodeTest() {
    for (int count = 0; count < 3; ++count) nodes_.push_back(cluster_.add_node("tokyo"));
    for (ShardId shard = 0; shard < 80; ++shard) cluster_.log_rates[shard] = kMebibyte;
    cluster_.run_for(2min);
    cluster_.changes.clear();
  }

  size_t count_copies(int index) const { return cluster_.topology.count_replicas(nodes_[index]); }
  void make_slow(int index, Duration duration, uint32_t delay_us = kSlowDelayUs) {
    cluster_.wake_delays_us[nodes_[index]] = delay_us;
    cluster_.run_for(duration);
    cluster_.wake_delays_us.erase(nodes_[index]);
  }

  ModelCluster cluster_{80};
  std::vector<NodeId> nodes_{cluster_.get_node("tokyo-1")};
};

TEST_F(SlowNodeTest, MovesABusyLeaderSoonAndNothingElse) {
  ShardId shard = 0;
  while (cluster_.topology.shards[shard].replicas[0] != nodes_[0]) ++shard;
  cluster_.log_rates[shard] = 2 * kMebibyte;
  make_slow(0, 25s);
  EXPECT_NE(cluster_.topology.shards[shard].replicas[0], nodes_[0]);
  EXPECT_EQ(cluster_.count_changes("(slow_node)"), 1);
}

TEST_F(SlowNodeTest, GetsNoCopiesBackFromANewController) {
  make_slow(0, 80s);
  cluster_.restart_controller();
  make_slow(0, 1min);
  EXPECT_EQ(cluster_.count_changes("to tokyo-1"), 0);
}

TEST_F(SlowNodeTest, MovesEachCopyOfALastinglySlowNodeOnce) {
  const size_t copy_count = count_copies(0);
  make_slow(0, 80s);
  EXPECT_EQ(count_copies(0), 0);
  EXPECT_EQ(cluster_.count_changes("(slow_node)"), copy_count);
  EXPECT_EQ(cluster_.count_changes("(balance)"), 0);
  EXPECT_THAT(cluster_.get_status().queued_moves, testing::IsEmpty());
}

TEST_F(SlowNodeTest, ReturnsTheCopiesAfterABackoffThatDoubles) {
  for (const Duration backoff : {4min, 8min, 16min}) {
    make_slow(0, 80s);
    cluster_.run_for(backoff - 5s);
    EXPECT_EQ(count_copies(0), 0);
    cluster_.run_for(1min);
    EXPECT_EQ(cluster_.count_leaders(nodes_[0]), 4);
  }
}

TEST_F(SlowNodeTest, IgnoresShortBursts) {
  for (int count = 0; count < 20; ++count) {
    make_slow(0, 12s);
    cluster_.run_for(15s);
  }
  EXPECT_THAT(cluster_.changes, testing::IsEmpty());
}

TEST_F(SlowNodeTest, IgnoresASiteThatIsIdleOrSlowThroughout) {
  for (const NodeId node : nodes_) cluster_.wake_delays_us[node] = kSlowDelayUs * (node == nodes_[0] ? 2 : 1);
  cluster_.run_for(1min);
  cluster_.wake_delays_us.clear();
  cluster_.log_rates.clear();
  make_slow(0, 1min);
  EXPECT_THAT(cluster_.changes, testing::IsEmpty());
}

TEST_F(SlowNodeTest, MovesALargeCopyOnlyAfterAsLongAsTheMoveTakes) {
  for (ShardId shard = 0; shard < 80; ++shard) cluster_.stored_bytes[shard] = 6400 * kMebibyte;
  make_slow(0, 95s);
  EXPECT_EQ(cluster_.count_changes("(slow_node)"), 0);
  make_slow(0, 40s);
  EXPECT_EQ(count_copies(0), 0);
}

TEST_F(SlowNodeTest, AvoidsASecondNodeOnlyIfItIsVerySlowAndNeverAThird) {
  make_slow(0, 70s);
  make_slow(1, 70s);
  EXPECT_GT(count_copies(1), 0);
  make_slow(1, 75s, 2 * kSlowDelayUs);
  make_slow(2, 75s, 2 * kSlowDelayUs);
  EXPECT_EQ(count_copies(0), 0);
  EXPECT_EQ(count_copies(1), 0);
  EXPECT_EQ(cluster_.count_leaders(nodes_[2]), 8);
}

TEST_F(SlowNodeTest, StillRepairsToASlowNodeIfNoOtherCanTakeTheCopies) {
  make_slow(0, 80s);
  for (int index = 1; index < 4; ++index) cluster_.topology.nodes[nodes_[index]].is_draining = true;
  cluster_.run_for(2min);
  EXPECT_EQ(cluster_.count_leaders(nodes_[0]), 16);
}

TEST(WakeDelayMeter, FollowsRepeatedDelaysButNotOneLongPause) {
  WakeDelayMeter meter;
  meter.record_sample(1min);
  EXPECT_LT(meter.get_average(), 2ms);
  for (int count = 0; count < 500; ++count) meter.record_sample(count % 2 == 0 ? 0ms : 10ms);
  EXPECT_GT(meter.get_average(), 4ms);
  EXPECT_LT(meter.get_average(), 6ms);
}

}  // namespace
}  // namespace tideline
