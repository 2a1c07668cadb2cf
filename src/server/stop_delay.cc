#include "server/stop_delay.h"

#include "protocol/timeouts.h"
#include "server/logging.h"

namespace tideline {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(100);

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
  const Time deadline = read_monotonic_clock() + max_delay;
  size_t shard_count = count_dependent_shards(runtime);
  if (shard_count == 0) return;
  log_event("stop delayed until other replicas have caught up",
            {{"shard_count", shard_count}, {"max_delay_ms", max_delay / std::chrono::milliseconds(1)}});
  while (shard_count > 0 && read_monotonic_clock() < deadline && !wait_for_cancellation(kPollInterval))
    shard_count = count_dependent_shards(runtime);
  if (shard_count > 0) log_event("stopping although shards need this node", {{"shard_count", shard_count}});
}

}  // namespace tideline
