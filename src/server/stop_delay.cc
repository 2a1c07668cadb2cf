#include "server/stop_delay.h"

#include <utility>

#include "protocol/timeouts.h"
#include "server/logging.h"

namespace tideline {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(50);
// Every stop waits about a round trip for the peers to acknowledge its request.
constexpr Duration kMinLoggedDelay = std::chrono::seconds(1);

// A node with an unresponsive worker needs its restart, so no shard counts then.
size_t count_dependent_shards(NodeRuntime& runtime) {
  const auto workers = runtime.collect_worker_statuses(Timeouts(runtime.get_config().protocol).worker_stall);
  if (!workers.ok()) return 0;
  size_t shard_count = 0;
  for (const WorkerStatus& worker : *workers) shard_count += worker.needed_replica_count;
  return shard_count;
}

}  // namespace

void delay_stop_while_needed(NodeRuntime& runtime, absl::FunctionRef<bool(Duration)> wait_for_cancellation) {
  const Duration max_delay = runtime.get_options().limits.max_stop_delay;
  const Time start_time = read_monotonic_clock();
  for (size_t index = 0; index < runtime.get_worker_count(); ++index)
    runtime.get_worker(index).post_task([](Worker& worker) { worker.request_stop(); });
  size_t shard_count = count_dependent_shards(runtime);
  bool is_logged = false;
  while (shard_count > 0 && read_monotonic_clock() < start_time + max_delay) {
    if (read_monotonic_clock() >= start_time + kMinLoggedDelay && !std::exchange(is_logged, true)) {
      log_event("stop delayed until other replicas have caught up",
                {{"shard_count", shard_count}, {"max_delay_ms", max_delay / std::chrono::milliseconds(1)}});
    }
    if (wait_for_cancellation(kPollInterval)) break;
    shard_count = count_dependent_shards(runtime);
  }
  if (shard_count > 0) log_event("stopping although shards need this node", {{"shard_count", shard_count}});
}

}  // namespace tideline
