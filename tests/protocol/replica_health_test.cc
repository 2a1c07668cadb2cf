#include "protocol/replication/replica_health.h"

#include <gtest/gtest.h>

namespace tideline {
namespace {

using std::chrono::seconds;

class ReplicaHealthTest : public testing::Test {
 protected:
  // Records one impaired heartbeat, and returns the seconds until the replica is fit again.
  int measure_backoff(bool is_leader) {
    health_.record_impairment(Impairment::kLogStalled, is_leader, now_);
    int second_count = 0;
    for (; !health_.is_handover_eligible(now_); ++second_count)
      health_.record_impairment(Impairment::kNone, false, now_ += seconds(1));
    return second_count;
  }

  ReplicaHealth health_;
  Time now_;
};

TEST_F(ReplicaHealthTest, BackoffBeginsWithTheLastImpairedHeartbeat) {
  EXPECT_TRUE(health_.is_handover_eligible(now_));
  for (int count = 0; count < 10; ++count)
    health_.record_impairment(Impairment::kReadsStalled, true, now_ += seconds(1));
  EXPECT_EQ(health_.get_impairment(), Impairment::kReadsStalled);
  EXPECT_FALSE(health_.is_handover_eligible(now_ + seconds(100)));
  EXPECT_EQ(measure_backoff(true), 4);
}

TEST_F(ReplicaHealthTest, BackoffDoublesUpToItsLimitWhileALeaderFailsAgain) {
  for (const int expected : {4, 8, 16, 32, 64, 64}) EXPECT_EQ(measure_backoff(true), expected);
  now_ += seconds(64);
  EXPECT_EQ(measure_backoff(true), 4);
}

TEST_F(ReplicaHealthTest, BackoffOfAFollowerDoesNotDouble) {
  for (int count = 0; count < 3; ++count) EXPECT_EQ(measure_backoff(false), 4);
}

}  // namespace
}  // namespace tideline
