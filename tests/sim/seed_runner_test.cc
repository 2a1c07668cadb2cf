#include "sim/program/seed_runner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/check.h"

namespace tideline::sim {
namespace {

using ::testing::HasSubstr;

bool has_seed(Environment& environment, uint64_t seed) {
  return Random(environment.random).draw_bits() == Random(seed).draw_bits();
}

TEST(SeedRunner, ReportsAViolationAndAnAbortAndRunsTheOtherSeeds) {
  ::testing::internal::CaptureStdout();
  const SeedTotals totals = run_seeds({.seed_count = 10, .job_count = 2, .replay_prefix = "simulator"},
                                      [](Environment& environment) {
                                        require_condition(!has_seed(environment, 3), "planned violation");
                                        TIDELINE_CHECK(!has_seed(environment, 5));
                                        return RunStatistics{.fault_count = 2};
                                      });
  const std::string output = ::testing::internal::GetCapturedStdout();
  EXPECT_THAT(output, HasSubstr("seed 3 failed: planned violation\nreplay: simulator --seed 3 --trace\n"));
  EXPECT_THAT(output, HasSubstr("replay: simulator --seed 5 --trace\n"));
  EXPECT_EQ(totals.failed_count, 2U);
  EXPECT_EQ(totals.passed_count, 8U);
  EXPECT_EQ(totals.statistics.fault_count, 16U);
}

TEST(SeedRunner, FailsASeedWhoseRunsDiffer) {
  int run_count = 0;
  const SeedTotals totals =
      run_seeds({.seed_count = 20, .replay_prefix = "simulator"}, [&](Environment& environment) {
        environment.add_to_fingerprint(std::to_string(++run_count));
        return RunStatistics{};
      });
  EXPECT_EQ(totals.failed_count, 1U);
}

TEST(RandomRuns, ReachTheRareProtocolPaths) {
  const Counters counters =
      run_seeds({.seed_count = 100, .job_count = 2}, run_random_simulation).statistics.counters;
  EXPECT_GT(counters.rollbacks, 0U);
  EXPECT_GT(counters.cascaded_writes, 0U);
  EXPECT_GT(counters.refusals, 0U);
  EXPECT_GT(counters.postponed_pieces, 0U);
  EXPECT_GT(counters.inquiries, 0U);
  EXPECT_GT(counters.handovers, 0U);
  EXPECT_GT(counters.log_reads, 0U);
  EXPECT_GT(counters.snapshots_installed, 0U);
  EXPECT_GT(counters.replicas_recovered, 0U);
}

}  // namespace
}  // namespace tideline::sim
