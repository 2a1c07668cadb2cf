#include "client/resend_pacer.h"

#include <gtest/gtest.h>

namespace tideline::client {
namespace {

using namespace std::chrono_literals;

constexpr size_t kResendBudget = 150'000;

class ResendPacerTest : public testing::Test {
 protected:
  // Records a refusal every millisecond for `duration`, and changes the backlog by `growth` with each.
  void record_refusals(ResendPacer& pacer, std::chrono::milliseconds duration, int growth) {
    for (int count = 0; count < duration.count(); ++count) {
      waiting_count_ += growth;
      if (has_confirmations_) pacer.record_confirmation();
      pacer.record_refusal(waiting_count_, waiting_count_ + 1000, now_ += 1ms);
      pacer.check_lateness(now_ - wait_duration_, now_ + 1h, now_);
    }
  }

  ResendPacer pacer_{kResendBudget};
  Clock::time_point now_ = Clock::time_point() + 1h;
  size_t waiting_count_ = 300;
  bool has_confirmations_ = true;
  // That of the oldest request.
  Clock::duration wait_duration_ = 2s;
};

TEST_F(ResendPacerTest, ResendsOncePerConfirmationAfterRefusalsEnd) {
  has_confirmations_ = false;
  record_refusals(pacer_, 100s, /*growth=*/0);
  EXPECT_TRUE(pacer_.permit_resend(255));
  for (int count = 0; count < 1024; ++count) pacer_.record_confirmation();
  EXPECT_FALSE(pacer_.permit_resend(2000));
  pacer_.record_confirmation();
  EXPECT_TRUE(pacer_.permit_resend(2000));
  EXPECT_FALSE(pacer_.permit_resend(2000));
}

TEST_F(ResendPacerTest, BacklogWithoutArrivalsDoublesItsSendsInEachRoundTrip) {
  has_confirmations_ = false;
  record_refusals(pacer_, 100s, /*growth=*/0);
  for (const size_t expected_count : {256, 512, 1024, 2048, 4096, 8192}) {
    size_t in_flight_count = 0;
    while (pacer_.permit_resend(in_flight_count)) ++in_flight_count;
    EXPECT_EQ(in_flight_count, expected_count);
    for (; in_flight_count > 0; --in_flight_count) pacer_.record_confirmation();
  }
  record_refusals(pacer_, 1s, /*growth=*/0);
  EXPECT_FALSE(pacer_.permit_resend(256));
}

TEST_F(ResendPacerTest, UnreadStreamPausesOnlyBesideRefusals) {
  EXPECT_FALSE(pacer_.should_pause_stream(10s, 1000, now_));
  record_refusals(pacer_, 1s, /*growth=*/1);
  EXPECT_FALSE(pacer_.should_pause_stream(500ms, 1000, now_));
  EXPECT_TRUE(pacer_.should_pause_stream(501ms, 1000, now_));
  record_refusals(pacer_, 3s, /*growth=*/1);
  EXPECT_FALSE(pacer_.should_pause_stream(100ms, 1000, now_));
  EXPECT_TRUE(pacer_.should_pause_stream(101ms, 1000, now_));
  EXPECT_FALSE(pacer_.should_pause_stream(10s, 256, now_));
  EXPECT_FALSE(pacer_.should_pause_stream(10s, 1000, now_ + 500ms));
}

TEST_F(ResendPacerTest, ResendsKeepUpWithFourPercentRefusals) {
  has_confirmations_ = false;
  int resend_count = 0;
  for (int index = 0; index < 100'000; ++index) {
    index % 25 == 0 ? record_refusals(pacer_, 1ms, /*growth=*/0) : pacer_.record_confirmation();
    resend_count += pacer_.permit_resend(ResendPacer::kMaxExemptRequestCount) ? 1 : 0;
  }
  EXPECT_GT(resend_count, 10 * 4000);
}

TEST_F(ResendPacerTest, BacklogThatGrowsForThreeSecondsEndsUntilRefusalsStop) {
  record_refusals(pacer_, 3001ms, /*growth=*/1);
  EXPECT_FALSE(pacer_.is_overloaded(now_));
  record_refusals(pacer_, 1ms, /*growth=*/1);
  EXPECT_TRUE(pacer_.is_overloaded(now_));

  waiting_count_ = 0;
  record_refusals(pacer_, 10s, /*growth=*/0);
  EXPECT_TRUE(pacer_.exceeds_budget(0, 257, now_ + 499ms));
  EXPECT_FALSE(pacer_.exceeds_budget(0, 256, now_));
  EXPECT_FALSE(pacer_.exceeds_budget(0, 257, now_ += 500ms));

  now_ += 3s;
  waiting_count_ = 10'000;
  record_refusals(pacer_, 3s, /*growth=*/1);
  EXPECT_FALSE(pacer_.is_overloaded(now_));
}

TEST_F(ResendPacerTest, OverloadThatPausesIsRenewedAfterHalfSecond) {
  record_refusals(pacer_, 4s, /*growth=*/1);
  now_ += 1s;
  wait_duration_ = {};
  record_refusals(pacer_, 501ms, /*growth=*/1);
  EXPECT_FALSE(pacer_.is_overloaded(now_));
  record_refusals(pacer_, 1ms, /*growth=*/1);
  EXPECT_TRUE(pacer_.is_overloaded(now_));
}

TEST_F(ResendPacerTest, BacklogOfOneSlowShardGrowsForTenSecondsBeforeItEnds) {
  // A tenth of the requests joins the backlog.
  const auto run_slow_shard = [&](std::chrono::milliseconds duration) {
    for (int count = 0; count < duration.count(); ++count) {
      for (int index = 0; index < 45; ++index) pacer_.record_confirmation();
      record_refusals(pacer_, 1ms, /*growth=*/5);
    }
  };
  run_slow_shard(10s);
  EXPECT_FALSE(pacer_.is_overloaded(now_));
  run_slow_shard(2s);
  EXPECT_TRUE(pacer_.is_overloaded(now_));
}

TEST_F(ResendPacerTest, GrowingBacklogWaitsUntilRequestIsTwoSecondsOld) {
  wait_duration_ = 1999ms;
  record_refusals(pacer_, 60s, /*growth=*/1);
  EXPECT_FALSE(pacer_.is_overloaded(now_));
  EXPECT_TRUE(pacer_.check_lateness(now_ - 2s, now_ + 1h, now_));
  EXPECT_TRUE(pacer_.check_lateness(now_, now_ + 1h, now_));
}

TEST_F(ResendPacerTest, RequestThatWaitsForItsStreamEndsOnlyInAnOverload) {
  wait_duration_ = {};
  record_refusals(pacer_, 4s, /*growth=*/1);
  EXPECT_FALSE(pacer_.check_queue_lateness(now_ - 1999ms, now_));
  EXPECT_TRUE(pacer_.check_queue_lateness(now_ - 2s, now_));
  EXPECT_TRUE(pacer_.check_queue_lateness(now_ - 50ms, now_));
  EXPECT_FALSE(pacer_.check_queue_lateness(now_ - 49ms, now_));
  EXPECT_FALSE(pacer_.check_queue_lateness(now_ - 10s, now_ + 500ms));
}

TEST_F(ResendPacerTest, BacklogAtHalfOfBudgetCountsAsGrowing) {
  waiting_count_ = kResendBudget / 2;
  record_refusals(pacer_, 4s, /*growth=*/0);
  EXPECT_TRUE(pacer_.is_overloaded(now_));
}

TEST_F(ResendPacerTest, BacklogThatIsConstantOrShrinksWaits) {
  record_refusals(pacer_, 1s, /*growth=*/70);
  record_refusals(pacer_, 60s, /*growth=*/0);
  record_refusals(pacer_, 60s, /*growth=*/-1);
  EXPECT_FALSE(pacer_.is_overloaded(now_));
}

TEST_F(ResendPacerTest, BacklogOfOutageWaits) {
  has_confirmations_ = false;
  record_refusals(pacer_, 60s, /*growth=*/10);
  EXPECT_FALSE(pacer_.is_overloaded(now_));
}

TEST_F(ResendPacerTest, SeparateBurstsDoNotAddUp) {
  for (int growth = 1; growth < 20; ++growth) {
    waiting_count_ = 0;
    record_refusals(pacer_, 1s, growth);
    EXPECT_FALSE(pacer_.is_overloaded(now_));
  }
}

TEST_F(ResendPacerTest, BulkLoaderWaitsInAnOverload) {
  ResendPacer pacer(SIZE_MAX);
  record_refusals(pacer, 60s, /*growth=*/1);
  EXPECT_FALSE(pacer.exceeds_budget(waiting_count_, waiting_count_, now_));
}

}  // namespace
}  // namespace tideline::client
