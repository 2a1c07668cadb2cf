#include "storage/context/compaction_pacer.h"

#include <gtest/gtest.h>

namespace tideline {
namespace {

using namespace std::chrono_literals;

class CompactionPacerTest : public ::testing::Test {
 protected:
  CompactionPacerTest() { pacer_.reserve_bytes(0, start_); }
  // Returns the time from start_ until the writer of a second's worth of bytes may continue.
  auto reserve_one_second(CompactionPacer::Clock::duration elapsed = {}) {
    return pacer_.reserve_bytes(CompactionPacer::kBytesPerSecond, start_ + elapsed) - start_;
  }

  const CompactionPacer::Clock::time_point start_{1h};
  CompactionPacer pacer_;
};

TEST_F(CompactionPacerTest, AllCompactionsShareTheRate) {
  EXPECT_EQ(reserve_one_second(), 1s);
  EXPECT_EQ(reserve_one_second(), 2s);
}

TEST_F(CompactionPacerTest, RateFollowsTheOverdueRuns) {
  pacer_.add_overdue_runs(3);
  EXPECT_EQ(reserve_one_second(), 250ms);
  pacer_.add_overdue_runs(-3);
  EXPECT_EQ(reserve_one_second(), 1250ms);
}

TEST_F(CompactionPacerTest, IdleTimePermitsNoBurst) {
  EXPECT_EQ(reserve_one_second(100s), 100s);
  EXPECT_EQ(reserve_one_second(100s), 101s);
}

}  // namespace
}  // namespace tideline
