#include "server/runtime/worker_assignment.h"

#include <gmock/gmock.h>

namespace tideline {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::UnorderedElementsAre;

class WorkerAssignmentTest : public testing::Test {
 protected:
  // Each worker is busy for its entry of `percents` during one window.
  void run_window(const std::array<int, 4>& percents) {
    for (size_t index = 0; index < percents.size(); ++index) {
      assignment_.begin_iteration(index, now_);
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
  WorkerAssignment assignment_{4, now_};
};

TEST_F(WorkerAssignmentTest, ThreadCountFollowsTheLoad) {
  EXPECT_THAT(get_threads(), ElementsAre(0, 1, 2, 3));
  run_window({10, 10, 10, 10});
  EXPECT_THAT(get_threads(), ElementsAre(0, 0, 0, 0));
  run_window({24, 24, 24, 24});
  EXPECT_THAT(get_threads(), ElementsAre(0, 1, 0, 1));
  run_window({50, 50, 50, 50});
  EXPECT_THAT(get_threads(), ElementsAre(0, 1, 2, 3));
  run_window({24, 24, 24, 24});
  EXPECT_THAT(get_threads(), ElementsAre(0, 1, 0, 1));
}

TEST_F(WorkerAssignmentTest, SaturatedWorkerHasItsOwnThread) {
  run_window({1, 1, 1, 1});
  run_window({95, 1, 1, 1});
  EXPECT_THAT(get_threads(), ElementsAre(0, 1, 2, 3));
}

TEST_F(WorkerAssignmentTest, LoadBetweenTheThresholdsKeepsTheThreadCount) {
  constexpr int kPercent = (WorkerAssignment::kGrowthPercent + WorkerAssignment::kShrinkPercent) / 4;
  run_window({kPercent, kPercent, kPercent, kPercent});
  EXPECT_EQ(assignment_.get_thread_count(), 4);
  run_window({20, 20, 20, 20});
  run_window({kPercent, kPercent, kPercent, kPercent});
  EXPECT_EQ(assignment_.get_thread_count(), 2);
}

TEST_F(WorkerAssignmentTest, LongIterationKeepsItsThreadAndTheOtherWorkersLeave) {
  run_window({1, 1, 1, 1});
  assignment_.begin_iteration(2, now_);
  EXPECT_FALSE(assignment_.update_assignment(now_ += WorkerAssignment::kMaxSharedIteration));
  EXPECT_TRUE(assignment_.update_assignment(now_ += 1us));
  EXPECT_EQ(assignment_.get_thread(2), 0);
  EXPECT_THAT(get_threads(), UnorderedElementsAre(0, 1, 2, 3));
  EXPECT_FALSE(assignment_.update_assignment(now_ += 10s));
  assignment_.end_iteration(2, now_);
  assignment_.update_assignment(now_);
  run_window({1, 1, 1, 1});
  EXPECT_THAT(get_threads(), ElementsAre(0, 0, 0, 0));
}

}  // namespace
}  // namespace tideline
