// The reads of a shard that gives no results do not close a stream's window.
#include "server/frontend/send_window.h"

#include "server/test_client.h"

namespace tideline {
namespace {

using namespace std::chrono_literals;

constexpr ShardId kStalledShard = 3;

void add_reads(SendWindow& window, ShardId origin, int count, Time now) {
  for (int index = 0; index < count; ++index) {
    window.add_send(10, /*has_results=*/true);
    window.begin_result_wait(origin, now);
  }
}

TEST(SendWindowTest, ExpectsNoResultsOfStalledShardUntilItsNextResult) {
  SendWindow window({1000, 4000}, /*initial_result_bytes=*/1000);
  const Time start;
  add_reads(window, kStalledShard, 4, start);
  window.mark_stalled_shards(start + 499ms);
  EXPECT_TRUE(window.is_full());
  window.mark_stalled_shards(start + 500ms);
  EXPECT_FALSE(window.is_full());

  // Aborts are no progress, also if they end all sends of the shard.
  for (int index = 0; index < 4; ++index) {
    window.end_result_wait(kStalledShard, /*is_executed=*/false, start + 1s);
    window.remove_send(10, /*has_results=*/true);
  }
  add_reads(window, kStalledShard, 100, start + 1s);
  EXPECT_FALSE(window.is_full());

  window.end_result_wait(kStalledShard, /*is_executed=*/true, start + 2s);
  window.mark_stalled_shards(start + 2s);
  EXPECT_TRUE(window.is_full());
}

TEST(SendWindowTest, RepeatedAbortsDoNotPostponeStall) {
  SendWindow window({1000, 4000}, /*initial_result_bytes=*/4000);
  const Time start;
  add_reads(window, kStalledShard, 1, start);
  window.end_result_wait(kStalledShard, /*is_executed=*/false, start + 300ms);
  window.remove_send(10, /*has_results=*/true);
  add_reads(window, kStalledShard, 1, start + 300ms);
  window.mark_stalled_shards(start + 500ms);
  EXPECT_FALSE(window.is_full());
}

TEST(SendWindowTest, StillPacesOtherShards) {
  SendWindow window({1000, 4000}, /*initial_result_bytes=*/1000);
  const Time start;
  add_reads(window, kStalledShard, 4, start);
  window.mark_stalled_shards(start + 1s);
  add_reads(window, 0, 3, start + 1s);
  EXPECT_FALSE(window.is_full());
  add_reads(window, 0, 1, start + 1s);
  EXPECT_TRUE(window.is_full());
}

TEST(SendWindowTest, NodeReadsStreamPastReadsThatDoNotStart) {
  TestCluster cluster({.limits = {.drain_timeout = Duration(0)}});
  // No send starts, and none times out.
  cluster.get_config().protocol.queue_limits = {
      .cost_per_iteration = 0, .burst_delay = 10 * kTestTimeout, .timeout = 10 * kTestTimeout};
  cluster.get_config().protocol.send_timeout = 10 * kTestTimeout;
  cluster.start_all_nodes();
  TestStream stream(cluster.connect_to_node(0));
  stream.write_batch(make_batch(300, [](uint64_t tag) { return make_get("a/1", tag); }));
  EXPECT_TRUE(wait_until([&] { return cluster.get_status(0).counters().at("sends") == 300; }));
  stream.cancel_call();
}

}  // namespace
}  // namespace tideline
