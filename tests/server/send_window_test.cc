// The reads of a shard that gives no results do not close a stream's window.
#include "server/frontend/deferred_reads.h"
#include "server/frontend/read_pacer.h"
#include "server/test_client.h"

namespace tideline {
namespace {

using namespace std::chrono_literals;

using Decision = ReadPacer::Decision;

constexpr ReadGroupId kHealthyGroup = 0;
constexpr ReadGroupId kStalledGroup = 3;

// A stream whose window is full with four reads, until it has seen results.
class ReadPacerTest : public testing::Test {
 protected:
  // Starts reads until one is not started, or `max_count` are. Returns their count.
  int start_reads(ReadGroupId id, Duration time, int max_count = 10'000) {
    int count = 0;
    for (; count < max_count && pacer_.decide_read(id) == Decision::kStart; ++count) {
      window_.add_send(1, /*has_results=*/true);
      pacer_.add_read(id, Time() + time);
    }
    return count;
  }
  void finish_read(ReadGroupId id, Duration time, Cause cause = Cause::kNone,
                   ReadPacer::ReadState state = {}) {
    pacer_.remove_read(id, state, cause, Time() + time);
    window_.remove_send(1, /*has_results=*/true);
  }

  SendWindow window_{{1000, 40'000}, /*initial_result_bytes=*/10'000};
  ReadPacer pacer_{window_};
};

TEST_F(ReadPacerTest, ExpectsNoResultsOfStalledGroupUntilItsNextResult) {
  ASSERT_EQ(start_reads(kStalledGroup, 0ms), 4);
  pacer_.mark_stalled_groups(Time() + 499ms);
  EXPECT_EQ(pacer_.decide_read(kStalledGroup), Decision::kDefer);
  pacer_.mark_stalled_groups(Time() + 500ms);
  EXPECT_EQ(pacer_.decide_read(kStalledGroup), Decision::kStart);

  // Aborts are no progress, also if they end all reads of the group.
  for (int index = 0; index < 4; ++index) finish_read(kStalledGroup, 1s, Cause::kNoLeader);
  EXPECT_EQ(start_reads(kStalledGroup, 1s, 100), 100);
  EXPECT_FALSE(pacer_.is_pacing());

  finish_read(kStalledGroup, 2s);
  pacer_.mark_stalled_groups(Time() + 2s);
  EXPECT_EQ(pacer_.decide_read(kStalledGroup), Decision::kDefer);
}

TEST_F(ReadPacerTest, RepeatedAbortsDoNotPostponeStall) {
  start_reads(kStalledGroup, 0ms, 1);
  finish_read(kStalledGroup, 300ms, Cause::kNoLeader);
  ASSERT_EQ(start_reads(kStalledGroup, 300ms), 4);
  pacer_.mark_stalled_groups(Time() + 500ms);
  EXPECT_EQ(pacer_.decide_read(kStalledGroup), Decision::kStart);
}

TEST_F(ReadPacerTest, StillPacesOtherGroups) {
  start_reads(kStalledGroup, 0ms);
  pacer_.mark_stalled_groups(Time() + 1s);
  EXPECT_EQ(start_reads(kHealthyGroup, 1s), 4);
}

TEST_F(ReadPacerTest, OtherGroupsUseTheReserveBeforeTheStallIsKnown) {
  ASSERT_EQ(start_reads(kStalledGroup, 0ms), 4);
  EXPECT_EQ(start_reads(kHealthyGroup, 0ms), 1);
  finish_read(kHealthyGroup, 10ms);
  // The reserve is four times the window.
  EXPECT_EQ(start_reads(kHealthyGroup, 10ms), 12);
}

TEST_F(ReadPacerTest, UnconfirmedResultsPaceOnlyTheirOwnGroup) {
  ASSERT_EQ(start_reads(kStalledGroup, 0ms), 4);
  for (int index = 0; index < 3; ++index)
    pacer_.record_provisional_answer(kStalledGroup, {}, /*retains_results=*/true);
  finish_read(kStalledGroup, 0ms, Cause::kResultMemory);
  EXPECT_EQ(pacer_.decide_read(kHealthyGroup), Decision::kDefer);
  pacer_.mark_stalled_groups(Time() + 500ms);
  EXPECT_EQ(pacer_.decide_read(kHealthyGroup), Decision::kStart);
  EXPECT_EQ(pacer_.decide_read(kStalledGroup), Decision::kDefer);
  finish_read(kStalledGroup, 1s, Cause::kNone, {.has_answer = true, .has_retained_results = true});
  EXPECT_EQ(pacer_.decide_read(kStalledGroup), Decision::kStart);
}

TEST_F(ReadPacerTest, StalledReadsLeaveAnEighthOfTheSendLimit) {
  start_reads(kStalledGroup, 0ms);
  pacer_.mark_stalled_groups(Time() + 1s);
  EXPECT_EQ(start_reads(kStalledGroup, 1s), 875 - 4);
  EXPECT_EQ(pacer_.decide_read(kStalledGroup), Decision::kRefuse);
  EXPECT_EQ(pacer_.decide_read(kHealthyGroup), Decision::kStart);
  EXPECT_FALSE(window_.is_at_limit());
}

TEST(DeferredReadsTest, GroupsTakeTurnsAcrossCalls) {
  DeferredReads reads;
  for (const std::string_view read : {"a1", "a2", "a3", "b1", "c1", "c2"}) reads.add_read(read[0], read);
  std::string order;
  const auto take_unblocked_read = [&](ReadGroupId id, std::string_view read) {
    if (id != 'b') order += read;
    return id != 'b';
  };
  EXPECT_EQ(reads.take_reads(1, take_unblocked_read), 1);
  EXPECT_EQ(reads.take_reads(10, take_unblocked_read), 4);
  EXPECT_EQ(order, "a1c1a2c2a3");
  EXPECT_EQ(reads.take_reads(10, [](ReadGroupId /*id*/, std::string_view read) { return read == "b1"; }), 1);
  EXPECT_TRUE(reads.is_empty());
  EXPECT_EQ(reads.get_byte_count(), 0);
}

// The node answers an invalid request as soon as it takes it from the stream.
TEST(SendWindowTest, RequestBehindReadsThatFillTheWindowDoesNotWaitForThem) {
  TestCluster cluster;
  cluster.start_all_nodes();
  TestStream stream(cluster.connect_to_node(0));
  constexpr int kReadCount = 1000;
  stream.write_batch(
      make_batch(kReadCount + 1, [](uint64_t tag) { return make_get(tag < kReadCount ? "a/1" : "", tag); }));
  ASSERT_TRUE(stream.finish_call().ok());
  ASSERT_EQ(stream.answers.size(), kReadCount + 1);
  EXPECT_EQ(stream.answers[kReadCount].back().outcome(), v1::INVALID);
  EXPECT_EQ(stream.first_answer_tag, kReadCount);
}

TEST(SendWindowTest, NodeReadsStreamPastReadsThatDoNotStart) {
  TestCluster cluster({.limits = {.drain_timeout = Duration(0)}});
  // The first start needs a send of its own.
  cluster.start_all_nodes();
  cluster.stop_all_nodes();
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
