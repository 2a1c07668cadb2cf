#include "admission/fair_queue.h"

#include <gmock/gmock.h>

#include <map>

namespace tideline {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using testing::Pair;

class FairQueueTest : public testing::Test, private SendConsumer {
 protected:
  void push_sends(int count, const FlowId& flow, uint32_t cost, const std::string& message) {
    for (int index = 0; index < count; ++index) queue_.push_send(flow, cost, message, now_);
  }
  // Runs one iteration, and then advances the time by `duration`.
  void run_iteration(Duration duration = 1ms) {
    queue_.start_sends();
    queue_.finish_iteration(now_);
    now_ += duration;
  }
  int count_started(const std::string& message) const {
    return static_cast<int>(std::ranges::count(started_, message));
  }

  void expect_overload_to_end_before_pause() {
    push_sends(3, {}, 1200, "burst");
    run_iteration(101ms);
    run_iteration();
    push_sends(1, {}, 1200, "late");
    for (int count = 0; count < 8; ++count) run_iteration();
    push_sends(2, {}, 1200, "before pause");
    run_iteration(20ms);
    push_sends(1, {}, 1200, "after pause");
    EXPECT_THAT(refused_, ElementsAre(Pair("late", Cause::kWorkerQueue)));
  }

  Time now_{1h};
  FairQueue queue_{{.cost_per_iteration = 1200, .max_bytes = 1 << 20}, *this};
  std::map<ShardId, Cause> blocking_causes_;
  std::vector<std::string> started_;
  std::vector<std::pair<std::string, Cause>> refused_;

 private:
  Cause try_start_send(ShardId shard, std::string_view message) override {
    if (blocking_causes_[shard] == Cause::kNone) started_.emplace_back(message);
    return blocking_causes_[shard];
  }
  void refuse_send(std::string_view message, Cause cause) override { refused_.emplace_back(message, cause); }
};

TEST_F(FairQueueTest, ClientsGetEqualCostRatherThanEqualCounts) {
  push_sends(100, {.client = 1}, 100, "large");
  push_sends(1000, {.client = 2}, 1, "small");
  run_iteration();
  EXPECT_NEAR(count_started("large"), 6, 1);
  EXPECT_NEAR(count_started("small"), 600, 100);
}

TEST_F(FairQueueTest, WaitingFlowSurvivesAMoveOfItsHome) {
  push_sends(2, {.is_taken_over = false}, 1, "before");
  push_sends(2, {.is_taken_over = true}, 1, "after");
  run_iteration();
  EXPECT_THAT(started_, ElementsAre("before", "before", "after", "after"));
}

TEST_F(FairQueueTest, SmallSendPassesTheBacklogOfAnotherClient) {
  push_sends(50, {.client = 1}, 20'000, "large");
  run_iteration();
  push_sends(1, {.client = 2}, 3, "small");
  run_iteration();
  EXPECT_THAT(started_, ElementsAre("large", "small"));
  // A large send is postponed only once.
  push_sends(1, {.client = 2}, 3, "small");
  run_iteration();
  EXPECT_THAT(started_, ElementsAre("large", "small", "small", "large"));
}

TEST_F(FairQueueTest, ShareOfAGatewayDoesNotGrowWithItsClientsOrShards) {
  for (ClientId client = 0; client < 4; ++client) {
    for (ShardId shard = 0; shard < 3; ++shard) push_sends(200, {1, client, shard}, 1, "forwarded");
  }
  push_sends(2000, {.gateway = 0}, 1, "local");
  run_iteration();
  EXPECT_NEAR(count_started("local"), 600, 20);
  EXPECT_NEAR(count_started("forwarded"), 600, 20);
}

TEST_F(FairQueueTest, ShardsThatWereTakenOverShareAnEighthOfABusyWorker) {
  for (NodeId gateway = 0; gateway < 3; ++gateway) {
    for (ClientId client = 0; client < 4; ++client)
      push_sends(200, {gateway, client, 1, true}, 1, "taken over");
  }
  push_sends(1100, {.gateway = 0, .client = 4}, 1, "home");
  run_iteration();
  EXPECT_NEAR(count_started("home"), 1050, 20);
  EXPECT_NEAR(count_started("taken over"), 150, 20);
  // They get all that the home shards leave.
  run_iteration();
  EXPECT_EQ(count_started("home"), 1100);
  EXPECT_EQ(count_started("taken over"), 1300);
}

TEST_F(FairQueueTest, BurstPassesButAnOverloadKeepsTheQueueShort) {
  push_sends(3, {}, 1200, "burst");
  run_iteration(101ms);
  // The worker's own pause does not count.
  push_sends(1, {}, 1200, "after pause");
  run_iteration();
  push_sends(1, {}, 1200, "late");
  push_sends(1, {.client = 2}, 1, "other client");
  for (int count = 0; count < 2; ++count) run_iteration();
  push_sends(2, {}, 1200, "empty queue");
  run_iteration(6ms);
  push_sends(1, {}, 1200, "overload");
  now_ += 51ms;
  push_sends(1, {}, 1200, "after overload");
  EXPECT_THAT(refused_,
              ElementsAre(Pair("late", Cause::kWorkerQueue), Pair("overload", Cause::kWorkerQueue)));
}

TEST_F(FairQueueTest, SpareTimeEndsAnOverloadSoThatAPauseCausesNoRefusal) {
  expect_overload_to_end_before_pause();
}

TEST_F(FairQueueTest, BacklogOfAShardThatWasTakenOverDoesNotRenewTheOverloadOfAHomeShard) {
  push_sends(100, {.client = 1, .shard = 1, .is_taken_over = true}, 1200, "taken over");
  expect_overload_to_end_before_pause();
}

TEST_F(FairQueueTest, BurstIsWorkedOffWhileTheQueueShrinks) {
  // The worker starts 1,200 units per millisecond. The burst takes it 400 ms, and the later sends half its
  // time.
  push_sends(400, {}, 1200, "burst");
  for (int count = 0; count < 1000; ++count) {
    push_sends(1, {}, 600, "later");
    run_iteration();
  }
  EXPECT_THAT(refused_, IsEmpty());
  EXPECT_EQ(queue_.get_send_count(), 0);
}

TEST_F(FairQueueTest, GrowingQueueIsABacklogOnlyAfterAnOutage) {
  const auto offer_triple_capacity = [&](int iteration_count) {
    for (int count = 0; count < iteration_count; ++count) {
      push_sends(3, {}, 1200, "send");
      run_iteration();
    }
  };
  queue_.expect_backlog(now_);
  offer_triple_capacity(1400);
  EXPECT_THAT(refused_, IsEmpty());
  offer_triple_capacity(200);
  EXPECT_THAT(refused_, Not(IsEmpty()));
  // The overload outlasts backlog_period, and then has a short queue.
  offer_triple_capacity(4000);
  EXPECT_LT(queue_.get_send_count(), 20);
}

TEST_F(FairQueueTest, OverloadWithLongIterationsKeepsAShortQueueAndSpendsEveryBudget) {
  // Each iteration exceeds overload_delay, and 2.3 budgets arrive during it.
  const auto offer_sends = [&] {
    push_sends(23, {}, 120, "send");
    run_iteration(8ms);
  };
  for (int count = 0; count < 100; ++count) offer_sends();
  started_.clear();
  for (int count = 0; count < 200; ++count) {
    offer_sends();
    ASSERT_LE(queue_.get_send_count(), 23) << "after iteration " << count;
  }
  EXPECT_EQ(count_started("send"), 200 * 10);
}

TEST_F(FairQueueTest, SecondIterationPerTickStillCountsAsSpareTime) {
  push_sends(3, {}, 1200, "burst");
  run_iteration(101ms);
  run_iteration();
  push_sends(1, {}, 1200, "late");
  run_iteration();
  for (int tick = 0; tick < 5; ++tick) {
    push_sends(3, {}, 600, "tick");
    for (int count = 0; count < 2; ++count) run_iteration();
    if (tick == 0) run_iteration();
  }
  push_sends(2, {}, 1200, "before pause");
  run_iteration(20ms);
  push_sends(1, {}, 1200, "after pause");
  EXPECT_THAT(refused_, ElementsAre(Pair("late", Cause::kWorkerQueue)));
}

TEST_F(FairQueueTest, BlockedShardDelaysNoOtherAndNamesItsCause) {
  blocking_causes_[0] = Cause::kStoreBacklog;
  push_sends(1, {.shard = 0}, 1, "waiting");
  push_sends(1, {.shard = 1}, 1, "other shard");
  run_iteration(200ms);
  EXPECT_THAT(started_, ElementsAre("other shard"));
  EXPECT_THAT(refused_, IsEmpty());
  run_iteration();
  push_sends(1, {.shard = 0}, 1, "late");
  run_iteration(2s);
  run_iteration();
  EXPECT_THAT(refused_,
              ElementsAre(Pair("late", Cause::kStoreBacklog), Pair("waiting", Cause::kStoreBacklog)));
  EXPECT_TRUE(queue_.can_bypass());
}

TEST_F(FairQueueTest, FullQueueRefusesLargeSendsButNotAnotherClientsSmallOne) {
  const std::string large(1 << 20, 'x');
  push_sends(2, {.client = 1}, 1, large);
  push_sends(1, {.client = 2}, 1, large);
  push_sends(1, {.client = 3}, 1, "small");
  EXPECT_EQ(queue_.get_send_count(), 2);
  EXPECT_THAT(refused_, testing::Each(Pair(testing::SizeIs(large.size()), Cause::kRequestMemory)));
}

TEST_F(FairQueueTest, CancelsOnlyTheChosenSendsOfOneGateway) {
  for (const char* message : {"first", "cancelled", "last"}) push_sends(1, {.gateway = 1}, 1, message);
  push_sends(1, {.gateway = 2}, 100, "cancelled");
  queue_.cancel_sends(1, [](std::string_view message) { return message == "cancelled"; });
  run_iteration();
  EXPECT_THAT(refused_, ElementsAre(Pair("cancelled", Cause::kCancelled)));
  EXPECT_THAT(started_, ElementsAre("first", "last", "cancelled"));
}

}  // namespace
}  // namespace tideline
