// The tasks and sends that wait for one worker. Their memory stays bounded while the worker hangs.
#pragma once

#include <functional>
#include <vector>

#include "server/runtime/send_batch.h"

namespace tideline {

class Worker;

// A task of any kind but kUnique supersedes the earlier ones of its kind.
enum class TaskKind : uint8_t { kUnique, kLinks, kDiskUsage, kQuery };

// Not thread-safe.
struct WorkerInputs {
  using Task = std::function<void(Worker&)>;
  struct QueuedTask {
    TaskKind kind = TaskKind::kUnique;
    Task task;
  };

  // Only a stalled worker has this many tasks or batches waiting.
  static constexpr size_t kStalledInputCount = 256;

  void add_task(TaskKind kind, Task task) {
    if (kind != TaskKind::kUnique && tasks.size() >= kStalledInputCount)
      std::erase_if(tasks, [&](const QueuedTask& queued) { return queued.kind == kind; });
    tasks.push_back({kind, std::move(task)});
  }
  // The front end limits the bytes of its sends, but not the capacity of their batches.
  void add_sends(SendBatch batch) {
    if (send_batches.size() >= kStalledInputCount) {
      ByteBuffer sends;
      sends.append_bytes(batch.sends.get_view());
      batch.sends = std::move(sends);
    }
    send_batches.push_back(std::move(batch));
  }

  std::vector<QueuedTask> tasks;
  std::vector<SendBatch> send_batches;
};

}  // namespace tideline
