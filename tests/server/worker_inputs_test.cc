#include "server/runtime/worker_inputs.h"

#include <gtest/gtest.h>

#include <memory>

namespace tideline {
namespace {

TEST(WorkerInputsTest, StalledWorkerKeepsUniqueTasksAndTheLatestOfEachOtherKind) {
  WorkerInputs inputs;
  const auto add_task = [&](TaskKind kind) {
    const auto capture = std::make_shared<int>();
    inputs.add_task(kind, [capture](Worker& /*worker*/) {});
    return std::weak_ptr(capture);
  };
  const std::weak_ptr<int> unique_task = add_task(TaskKind::kUnique);
  const std::weak_ptr<int> disk_task = add_task(TaskKind::kDiskUsage);
  for (int count = 0; count < 10'000; ++count) ASSERT_FALSE(add_task(TaskKind::kLinks).expired());
  EXPECT_LE(inputs.tasks.size(), WorkerInputs::kStalledInputCount);
  EXPECT_FALSE(unique_task.expired());
  EXPECT_FALSE(disk_task.expired());
}

TEST(WorkerInputsTest, StalledWorkerKeepsItsSendsWithoutTheSpareCapacityOfTheirBatches) {
  WorkerInputs inputs;
  for (size_t index = 0; index < 2 * WorkerInputs::kStalledInputCount; ++index) {
    SendBatch batch{.cancelled_slots = {7}};
    const char* const buffer = batch.sends.reserve_tail(16 << 10);
    batch.sends.append_bytes(std::to_string(index));
    inputs.add_sends(std::move(batch));
    const SendBatch& queued = inputs.send_batches.back();
    EXPECT_EQ(queued.sends.get_view(), std::to_string(index));
    EXPECT_EQ(queued.cancelled_slots.size(), 1U);
    EXPECT_EQ(queued.sends.get_view().data() == buffer, index < WorkerInputs::kStalledInputCount);
  }
}

}  // namespace
}  // namespace tideline
