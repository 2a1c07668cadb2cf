#include "archive/backup/backup.h"

#include <spdlog/spdlog.h>

#include <deque>

#include "archive/archive_error.h"
#include "archive/backup/base_upload.h"
#include "archive/backup/log_copier.h"
#include "archive/clock_text.h"
#include "archive/format/catalog.h"
#include "archive/progress.h"
#include "archive/tasks.h"
#include "config/units.h"

namespace tideline::archive {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(50);
constexpr Duration kWarningDelay = std::chrono::seconds(2);
// Nothing is restorable before the end, so the objects may be long.
constexpr Duration kLogInterval = std::chrono::minutes(1);

class Backup {
 public:
  Backup(ReplicaClient& client, Archive& archive, Duration timeout)
      : client_(client), archive_(archive), timeout_(timeout), shards_(client.get_topology().shards.size()) {}

  uint64_t run_backup() {
    run_in_parallel(shards_.size(), kRequestThreadCount,
                    [&](size_t shard) { start_log(static_cast<ShardId>(shard)); });
    const uint64_t clock = upload_bases();
    Progress progress("copying the log", shards_.size(), "shards");
    run_in_parallel(shards_.size(), kRequestThreadCount, [&](size_t shard) {
      finish_log(static_cast<ShardId>(shard), clock);
      progress.finish_item();
    });
    Catalog::from_archive(archive_).select_bases(clock);
    archive_.write_payload(format_clock_name(kBackupPrefix, clock), "");
    return clock;
  }

 private:
  struct ShardState {
    std::optional<LogCopier> copier;
    BaseRequest base_request;
    BaseName base;
  };

  template <typename Function>
  std::invoke_result_t<Function> retry_while_unavailable(const Function& function) {
    std::optional<Time> failure_time;
    while (true) {
      try {
        return function();
      } catch (const UnavailableError& error) {
        failure_time = failure_time.value_or(read_monotonic_clock());
        const Duration elapsed_time = read_monotonic_clock() - *failure_time;
        if (elapsed_time >= timeout_)
          throw_error("timeout after {}: {}", format_duration(timeout_), error.what());
        if (elapsed_time >= kWarningDelay && !has_warned_.exchange(true))
          spdlog::warn("waiting for up to {}: {}", format_duration(timeout_), error.what());
      }
      std::this_thread::sleep_for(kRetryDelay);
    }
  }

  // It precedes the bases, because it shows that the cluster continues the archive's history.
  void start_log(ShardId shard) {
    BaseRequest& request = shards_[shard].base_request;
    request.shard = shard;
    request.previous_base = archive_.read_last_base(shard);
    request.nodes = order_base_sources(client_, shard, request.previous_base);
    LogCopier& copier = shards_[shard].copier.emplace(
        ReplicaSource(client_, shard, request.nodes), std::vector<const Archive*>{&archive_}, archive_,
        kLogInterval, [this](const LogObject& log) { archive_.write_log(log); });
    while (copier.get_applied_index() == 0) retry_while_unavailable([&] { copier.copy_epochs(); });
    request.min_index = copier.get_applied_index();
  }

  // Returns the clock of the backup.
  uint64_t upload_bases() {
    // The bases may take longer than the nodes keep their logs.
    const TaskLoop log_loop(shards_.size(), kRequestThreadCount, [&](size_t shard, const std::stop_token&) {
      try {
        return shards_[shard].copier->copy_epochs();
      } catch (const std::runtime_error&) {
        // finish_log reports a failure that persists.
        return LogCopier::kPollInterval;
      }
    });
    Progress progress("copying tables", shards_.size(), "shards");
    run_in_parallel(shards_.size(), kTableThreadCount, [&](size_t shard) {
      BaseRequest request = std::move(shards_[shard].base_request);
      request.on_progress = [&](uint64_t byte_count) { progress.add_bytes(byte_count); };
      shards_[shard].base = retry_while_unavailable([&] { return upload_base(client_, archive_, request); });
      progress.finish_item();
    });
    uint64_t clock = client_.read_fresh_clock(timeout_);
    for (const ShardState& shard : shards_) clock = std::max(clock, shard.base.clock + 1);
    return clock;
  }

  void finish_log(ShardId shard, uint64_t clock) {
    LogCopier& copier = *shards_[shard].copier;
    Time progress_time = read_monotonic_clock();
    for (uint64_t resolved_clock = copier.compute_resolved_clock(); resolved_clock < clock;) {
      const Duration delay = retry_while_unavailable([&] { return copier.copy_epochs(); });
      const uint64_t previous_clock = std::exchange(resolved_clock, copier.compute_resolved_clock());
      if (resolved_clock > previous_clock) progress_time = read_monotonic_clock();
      if (read_monotonic_clock() - progress_time > timeout_) {
        throw_error("timeout after {}: shard {} has confirmed its transactions only up to {}",
                    format_duration(timeout_), shard, format_clock(resolved_clock));
      }
      if (resolved_clock < clock) std::this_thread::sleep_for(std::min(delay, kRetryDelay));
    }
    copier.flush_epochs();
  }

  ReplicaClient& client_;
  Archive& archive_;
  const Duration timeout_;
  std::deque<ShardState> shards_;
  std::atomic<bool> has_warned_ = false;
};

}  // namespace

uint64_t back_up_cluster(ReplicaClient& client, Archive& archive, Duration timeout) {
  return Backup(client, archive, timeout).run_backup();
}

}  // namespace tideline::archive
