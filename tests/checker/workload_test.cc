// Runs the workload against the serial model, through a network that delays, loses and aborts sends.
#include "checker/workload.h"

#include <gtest/gtest.h>

#include <functional>

#include "checker/check.h"
#include "checker/model_store.h"

namespace tideline::checker {
namespace {

using std::chrono::milliseconds;

Topology make_topology() {
  return {.sites = {{"a"}, {"b"}, {"c"}},
          .nodes = {{"a0", 0}, {"b0", 1}, {"c0", 2}},
          .shards = {{{0, 1, 2}}, {{1, 2, 0}}, {{2, 0, 1}}},
          .routes = {{"a/", {0}}, {"b/", {1}}, {"c/", {2}}}};
}

class ModelRun {
 public:
  ModelRun(uint64_t seed, Defect defect)
      : random_(seed),
        workload_(make_topology(), {.seed = seed, .sends_snapshot_reads = false}),
        store_(seed, defect),
        max_delay_(milliseconds(1 << random_.draw_integer(0, 6))) {}

  CheckResult run_and_check(int request_count) {
    for (int tick = 0; !workload_.is_finished(); ++tick, now_ += milliseconds(1)) {
      if (tick < request_count) deliver_send(workload_.start_request(now_));
      if (tick == request_count) workload_.begin_final_phase(now_);
      while (const auto send = workload_.take_due_send(now_)) deliver_send(*send);
      while (!events_.empty() && events_.begin()->first <= now_) events_.extract(events_.begin()).mapped()();
    }
    return check_history(workload_.get_history());
  }

 private:
  void schedule_event(std::function<void()> event) {
    const Duration max_delay = random_.draw_chance(1) ? milliseconds(5000) : max_delay_;
    events_.emplace(now_ + random_.draw_duration({}, max_delay), std::move(event));
  }

  void deliver_send(const OutgoingSend& send) {
    if (random_.draw_chance(2)) return;
    schedule_event([this, send] {
      const Answer answer = random_.draw_chance(10) ? Answer{true, {Outcome::kAborted}}
                                                    : store_.execute_transaction(send.transaction);
      if (answer.verdict.outcome == Outcome::kCommitted) {
        workload_.record_answer(send.index, {false, answer.verdict}, now_);
      }
      if (random_.draw_chance(3)) return workload_.record_lost_send(send.index, now_);
      schedule_event([this, index = send.index, answer] { workload_.record_answer(index, answer, now_); });
    });
  }

  Random random_;
  Workload workload_;
  ModelStore store_;
  Duration max_delay_;
  Time now_;
  std::multimap<Time, std::function<void()>> events_;
};

TEST(WorkloadTest, SerialExecutionsAreValid) {
  CheckStatistics total;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    const CheckResult result = ModelRun(seed, Defect::kNone).run_and_check(1000);
    ASSERT_TRUE(result.is_valid()) << "seed " << seed << "\n" << format_violations(result);
    for (const auto field : {&CheckStatistics::committed_count, &CheckStatistics::rejected_count,
                             &CheckStatistics::duplicate_count, &CheckStatistics::id_conflict_count,
                             &CheckStatistics::look_up_count, &CheckStatistics::partition_count}) {
      EXPECT_GT(result.statistics.*field, 0U) << "seed " << seed;
      total.*field += result.statistics.*field;
    }
    total.inconclusive_partition_count += result.statistics.inconclusive_partition_count;
  }
  EXPECT_GT(total.committed_count, 2 * total.rejected_count);
  EXPECT_EQ(total.inconclusive_partition_count, 0U);
}

TEST(WorkloadTest, SeedDeterminesTheRun) {
  const auto run_seed = [](uint64_t seed) {
    return format_statistics(ModelRun(seed, Defect::kNone).run_and_check(1000).statistics);
  };
  EXPECT_EQ(run_seed(7), run_seed(7));
  EXPECT_NE(run_seed(7), run_seed(8));
}

class DefectTest : public testing::TestWithParam<Defect> {};

TEST_P(DefectTest, IsDetectedByManySeeds) {
  constexpr int kSeedCount = 30;
  int detected_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    detected_count += ModelRun(seed, GetParam()).run_and_check(1000).is_valid() ? 0 : 1;
  }
  RecordProperty("detected_count", detected_count);
  EXPECT_GE(detected_count, kSeedCount / 3);
}

INSTANTIATE_TEST_SUITE_P(Defects, DefectTest,
                         testing::Values(Defect::kIgnoreRequestId, Defect::kAbortAfterCommit,
                                         Defect::kLoseCommit, Defect::kPartialCommit, Defect::kStaleRead,
                                         Defect::kIgnoreBounds, Defect::kSpuriousRejection,
                                         Defect::kLoseDelete, Defect::kOldStamp));

}  // namespace
}  // namespace tideline::checker
