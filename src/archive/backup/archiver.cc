#include "archive/backup/archiver.h"

#include <spdlog/spdlog.h>

#include "archive/archive_error.h"
#include "archive/backup/shard_archiver.h"
#include "archive/maintenance/prune.h"
#include "archive/tasks.h"
#include "base/clock.h"
#include "server/logging.h"

namespace tideline::archive {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(500);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(30);
constexpr Duration kWarningInterval = std::chrono::seconds(10);
constexpr Duration kDrainTimeout = std::chrono::seconds(5);
constexpr Duration kMinPruneInterval = std::chrono::seconds(1);

// Returns a loop that retries `task` after an exception, with a delay that doubles up to `max_retry_delay`.
// It logs one failure per kWarningInterval.
TaskLoop start_loop(const std::string& activity, size_t task_count, size_t thread_count,
                    Duration max_retry_delay, const TaskLoop::Task& task) {
  const auto next_warning_time = std::make_shared<std::atomic<Time>>();
  const auto retry_delays = std::make_shared<std::vector<Duration>>(task_count);
  const auto run_task = [=](size_t index, const std::stop_token& stop_token) {
    const Duration previous_delay = std::exchange((*retry_delays)[index], Duration(0));
    try {
      return task(index, stop_token);
    } catch (const std::runtime_error& error) {
      const Time now = read_monotonic_clock();
      Time due_time = *next_warning_time;
      if (!stop_token.stop_requested() && now >= due_time &&
          next_warning_time->compare_exchange_strong(due_time, now + kWarningInterval))
        spdlog::warn("cannot {}, and will retry: {}", activity, error.what());
      return (*retry_delays)[index] = std::max(std::min(2 * previous_delay, max_retry_delay), kRetryDelay);
    }
  };
  return {task_count, thread_count, run_task};
}

// Archives every transaction that is confirmed by now, as far as the cluster still answers. Returns false if
// a shard has no base.
bool drain_logs(const ReplicaClient& client, std::deque<ShardArchiver>& shards) {
  uint64_t clock = 0;
  try {
    clock = client.read_fresh_clock(kDrainTimeout);
  } catch (const UnavailableError& error) {
    spdlog::warn("stopping without the last transactions: {}", error.what());
  }
  const Time deadline = read_monotonic_clock() + kDrainTimeout;
  std::atomic<bool> has_all_bases = true;
  run_in_parallel(shards.size(), kRequestThreadCount, [&](size_t index) {
    if (!shards[index].drain_log(clock, deadline))
      spdlog::warn("stopping without the last transactions of shard {}", shards[index].get_shard());
    // A child starts from the base of its parent.
    if (shards[index].get_shard() < client.get_topology().get_bucket_count() &&
        !shards[index].has_archived_base())
      has_all_bases = false;
  });
  return has_all_bases;
}

void flush_logs_to_spool(std::deque<ShardArchiver>& shards) {
  run_in_parallel(shards.size(), kRequestThreadCount, [&](size_t index) {
    try {
      shards[index].flush_log();
    } catch (const std::runtime_error& error) {
      spdlog::warn("will read the last epochs of shard {} again: {}", shards[index].get_shard(),
                   error.what());
    }
  });
}

}  // namespace

bool run_archiver(ReplicaClient& client, Archive& archive, Spool& spool, const ArchiverOptions& options,
                  const std::function<StopReason()>& wait_for_stop) {
  const Topology& topology = client.get_topology();
  std::deque<ShardArchiver> shards;
  for (ShardId shard = 0; shard < topology.shards.size(); ++shard) {
    const auto has_replica = [&](NodeId node) { return topology.find_replica_index(shard, node) >= 0; };
    if (std::ranges::any_of(options.nodes, has_replica) || spool.find_oldest_log(shard))
      shards.emplace_back(options, client, archive, spool, shard);
  }
  // The archive and the feed then have every transaction after the event.
  run_in_parallel(shards.size(), kRequestThreadCount, [&](size_t index) {
    try {
      shards[index].spool_log();
    } catch (const std::runtime_error&) {
      // The loop repeats and reports it.
    }
  });
  log_event("archiving", {{"url", archive.get_location().url}, {"shard_count", shards.size()}});

  const auto spool_log = [&](size_t index, const std::stop_token&) { return shards[index].spool_log(); };
  const auto upload_log = [&](size_t index, const std::stop_token&) { return shards[index].upload_log(); };
  const auto renew_base = [&](size_t index, const std::stop_token& stop_token) {
    return shards[index].renew_base(stop_token);
  };
  const auto prune_objects = [&](size_t, const std::stop_token& stop_token) {
    const PruneResult result =
        prune_archive(archive, {.keep_period = options.keep_period, .stop_token = stop_token});
    if (result.removed_object_count > 0) log_event("pruned", {{"object_count", result.removed_object_count}});
    // Objects become obsolete one base at a time.
    return std::max(options.base_interval, kMinPruneInterval);
  };
  StopReason reason{};
  {
    const TaskLoop spool_loop =
        start_loop("copy the log", shards.size(), kRequestThreadCount, kRetryDelay, spool_log);
    const TaskLoop upload_loop =
        start_loop("upload the log", shards.size(), kRequestThreadCount, kRetryDelay, upload_log);
    const Duration max_retry_delay = std::min(options.base_interval, kMaxRetryDelay);
    const TaskLoop base_loop =
        start_loop("upload a base", shards.size(), kTableThreadCount, max_retry_delay, renew_base);
    // A prune lists the whole archive, so only the archivers of one shard do it.
    const size_t prune_task_count = !shards.empty() && shards.front().get_shard() == 0 ? 1 : 0;
    const TaskLoop prune_loop =
        start_loop("prune", prune_task_count, 1, options.base_interval, prune_objects);
    reason = wait_for_stop();
  }
  if (reason == StopReason::kNewTopology) {
    flush_logs_to_spool(shards);
    return true;
  }
  const bool has_all_bases = drain_logs(client, shards);
  log_event("stopped");
  return has_all_bases;
}

}  // namespace tideline::archive
