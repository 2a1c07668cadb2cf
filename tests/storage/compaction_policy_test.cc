#include "storage/store/compaction_policy.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>

namespace tideline {
namespace {

struct Amplification {
  double rewrite_count = 0;
  size_t max_run_count = 0;
};

// Flushes `flush_count` runs of equal size, and performs every compaction that is due.
Amplification simulate_flushes(int flush_count, bool is_time_ordered,
                               const TieringRule& rule = get_tiering_rule(kItemFamily, 0)) {
  constexpr uint64_t kFlushBytes = 10 << 20;
  std::deque<std::string> keys = {""};
  std::vector<RunSummary> runs;
  Amplification result;
  for (int flush = 0; flush < flush_count; ++flush) {
    const std::string_view first_key = is_time_ordered ? keys.back() : keys.front();
    runs.insert(runs.begin(), {kFlushBytes, first_key, keys.emplace_back(fmt::format("{:09}", flush))});
    result.max_run_count = std::max(result.max_run_count, runs.size());
    for (RunWindow window; (window = pick_compaction(runs, rule)).run_count > 0;) {
      RunSummary& merged = runs[window.first_index];
      for (size_t count = 1; count < window.run_count; ++count) {
        merged.size += runs[window.first_index + 1].size;
        merged.first_key = runs[window.first_index + 1].first_key;
        runs.erase(runs.begin() + static_cast<ptrdiff_t>(window.first_index) + 1);
      }
      result.rewrite_count += static_cast<double>(merged.size) / kFlushBytes / flush_count;
    }
  }
  return result;
}

TEST(CompactionPolicyTest, RewritesAndRunsGrowLogarithmically) {
  const Amplification result = simulate_flushes(10'000, /*is_time_ordered=*/false);
  EXPECT_LT(result.rewrite_count, 4.5);
  EXPECT_LT(result.max_run_count, 32U);
}

TEST(CompactionPolicyTest, StampedRowsAreRewrittenLessOftenThanOtherItems) {
  for (const size_t jitter : {0, 6, 22}) {
    const Amplification follower =
        simulate_flushes(1500, /*is_time_ordered=*/false, get_tiering_rule(kStampedFamily, jitter));
    EXPECT_LE(follower.rewrite_count, 1);
    EXPECT_LT(follower.max_run_count, 100U);
    const Amplification leader =
        simulate_flushes(1500, /*is_time_ordered=*/false, get_serving_stamped_rule(jitter));
    EXPECT_LT(leader.rewrite_count, 2.1);
    EXPECT_LT(leader.max_run_count, 45U);
  }
}

TEST(CompactionPolicyTest, RunsBeyondTheMinimumAreOverdue) {
  const RunSummary run{10 << 20, "a", "z"};
  EXPECT_EQ(pick_compaction(std::vector(8, run), get_tiering_rule(kItemFamily, 0)).overdue_run_count, 0U);
  EXPECT_EQ(pick_compaction(std::vector(128, run), get_tiering_rule(kItemFamily, 0)).overdue_run_count, 120U);
}

TEST(CompactionPolicyTest, TimeOrderedRunsAreRewrittenLessOften) {
  EXPECT_EQ(simulate_flushes(40, /*is_time_ordered=*/true).rewrite_count, 0);
  const Amplification result = simulate_flushes(10'000, /*is_time_ordered=*/true);
  EXPECT_LT(result.rewrite_count, 3);
  EXPECT_LT(result.max_run_count, 100U);
}

}  // namespace
}  // namespace tideline
