#include "server/runtime/worker_assignment.h"

#include <gmock/gmock.h>

namespace tideline {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class WorkerAssignmentTest : public testing::Test {
 protected:
  // Each worker is busy for its entry of `percents` during one window.
  void run_window(const std::array<int, 4>& percents) {
    for (size_t index = 0; index < percents.size(); ++index) {
      assignment_.begin_iteration(assignment_.get_thread(index), index, now_);
      assignment_.end_iteration(index, now_ + WorkerAssignment::kUtilizationWindow * percents[index] / 100);
    }
    now_ += WorkerAssignment::kUtilizationWindow;
    assignment_.update_assignment(now_);
  }

  std::vector<size_t> get_threads() const {
    std::vector<size_t> threads(4);
    for (size_t index = 0; index < threads.size(); ++index) threads[index] = assignment_.get_thread(index);
    return threads;
  }

  Time now_{1h};
  WorkerAssignment assignment_{4, 3, now_};
};

TEST_F(WorkerAssignmentTest, ThreadCountFollowsTheLoadUpToTheCoreCount) {
  EXPECT_THAT(get_threads(), ElementsAre(0, 1, 2, 3));
  run_window({10, 10, 10, 10});
  EXPECT_THAT(get_threads(), ElementsAre(0, 0, 0, 0));
  run_window({24, 24, 24, 24});
  EXPECT_THAT(get_threads(), ElementsAre(0, 1, 0, 1));
  run_window({70, 70, 70, 70});
  EXPECT_THAT(get_threads(), ElementsAre(0, 1, 2, 0));
  run_window({24, 24, 24, 24});
  EXPECT_THAT(get_threads(), ElementsAre(0, 1, 0, 1));
}

TEST_F(WorkerAssignmentTest, SaturatedWorkerKeepsItsThreadAndAnotherTakesOverTheRest) {
  run_window({1, 1, 1, 1});
  run_window({95, 1, 1, 1});
  EXPECT_FALSE(assignment_.can_run(1, 2));
  assignment_.begin_iteration(0, 0, now_);
  EXPECT_FALSE(assignment_.can_run(1, 0));
  EXPECT_FALSE(assignment_.can_run(2, 2));
  ASSERT_TRUE(assignment_.can_run(1, 2));
  assignment_.begin_iteration(1, 2, now_);
  for (const size_t index : {0, 2}) assignment_.end_iteration(index, now_);
  run_window({95, 1, 1, 1});
  EXPECT_THAT(get_threads(), ElementsAre(0, 1, 1, 1));
}

TEST_F(WorkerAssignmentTest, LoadBetweenTheThresholdsKeepsTheThreadCount) {
  constexpr int kPercent = (WorkerAssignment::kGrowthPercent + WorkerAssignment::kShrinkPercent) / 4;
  run_window({kPercent, kPercent, kPercent, kPercent});
  EXPECT_EQ(assignment_.get_thread_count(), 3);
  run_window({20, 20, 20, 20});
  run_window({kPercent, kPercent, kPercent, kPercent});
  EXPECT_EQ(assignment_.get_thread_count(), 2);
}

TEST_F(WorkerAssignmentTest, LongIterationActivatesAThreadForTheOtherWorkers) {
  run_window({1, 1, 1, 1});
  assignment_.begin_iteration(0, 2, now_);
  EXPECT_FALSE(assignment_.update_assignment(now_ += WorkerAssignment::kMaxSharedIteration));
  EXPECT_FALSE(assignment_.can_run(1, 3));
  EXPECT_TRUE(assignment_.update_assignment(now_ += 1us));
  for (const size_t index : {0, 1, 3}) EXPECT_TRUE(assignment_.can_run(1, index));
  assignment_.begin_iteration(1, 3, now_);
  EXPECT_THAT(get_threads(), ElementsAre(0, 0, 0, 1));
  for (const size_t index : {2, 3}) assignment_.end_iteration(index, now_);
  EXPECT_TRUE(assignment_.update_assignment(now_));
  EXPECT_THAT(get_threads(), ElementsAre(0, 0, 0, 0));
}

TEST_F(WorkerAssignmentTest, IterationOfTenSecondsCausesNoFurtherReassignment) {
  run_window({1, 1, 1, 1});
  assignment_.begin_iteration(0, 2, now_);
  // The second window is fully busy, so the load needs two threads, and the iteration one more.
  for (int count = 0; count < 2; ++count)
    assignment_.update_assignment(now_ += WorkerAssignment::kUtilizationWindow);
  ASSERT_EQ(assignment_.get_thread_count(), 3);
  const std::vector<size_t> threads = get_threads();
  for (const Time end = now_ + 10s; now_ < end;) ASSERT_FALSE(assignment_.update_assignment(now_ += 10ms));
  EXPECT_FALSE(assignment_.update_assignment(now_ += 10s));
  EXPECT_EQ(get_threads(), threads);
  assignment_.end_iteration(2, now_);
  run_window({1, 1, 1, 1});
  EXPECT_THAT(get_threads(), ElementsAre(0, 0, 0, 0));
}

TEST_F(WorkerAssignmentTest, WithoutASpareCoreOnlyAnIterationOfOver30MillisecondsActivatesAThread) {
  run_window({70, 70, 70, 70});
  assignment_.begin_iteration(0, 0, now_);
  EXPECT_FALSE(assignment_.update_assignment(now_ += 30ms));
  EXPECT_TRUE(assignment_.update_assignment(now_ += 1us));
  EXPECT_EQ(assignment_.get_thread_count(), 4);
  EXPECT_TRUE(assignment_.can_run(3, 3));
}

}  // namespace
}  // namespace tideline
