#include "archive/backup/backup.h"

#include <spdlog/spdlog.h>

#include <deque>

#include "archive/archive_error.h"
#include "archive/backup/base_upload.h"
#include "archive/backup/gap_repair.h"
#include "archive/backup/log_copier.h"
#include "archive/clock_text.h"
#include "archive/format/base_checks.h"
#include "archive/progress.h"
#include "archive/tasks.h"
#include "config/units.h"

namespace tideline::archive {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(50);
constexpr Duration kWarningDelay = std::chrono::seconds(2);
// Nothing is restorable before the end, so the objects may be long.
constexpr Duration kLogInterval = std::chrono::minutes(1);
constexpr int kMaxBaseAttemptCount = 3;

class Backup {
 public:
  Backup(ReplicaClient& client, Archive& archive, Duration timeout)
      : client_(client), archive_(archive), timeout_(timeout) {}

  uint64_t run_backup() {
    const TaskLoop topology_loop(1, 1, [&, is_first_run = true](size_t, const std::stop_token&) mutable {
      try {
        if (!std::exchange(is_first_run, false)) client_.refresh_topology();
      } catch (const std::runtime_error& error) {
        spdlog::warn("cannot follow the topology: {}", error.what());
      }
      return ReplicaClient::kTopologyPollInterval;
    });
    retry_while_unavailable([&] { archive_.open_archive(); });
    uint64_t clock = 0;
    // A further round copies only the children of splits that the last one has found in the logs.
    for (size_t shard_count = client_.get_shard_count(); shard_count > shards_.size();) {
      const size_t first_shard = shards_.size();
      shards_.resize(shard_count);
      run_in_parallel(shard_count - first_shard, kRequestThreadCount,
                      [&](size_t index) { start_log(static_cast<ShardId>(first_shard + index)); });
      // A replica that is behind can serve a base whose following epochs no replica has.
      for (int attempt = 0; attempt < kMaxBaseAttemptCount && !list_shards_without_base().empty();
           ++attempt) {
        clock = upload_bases(list_shards_without_base());
        Progress progress("copying the log", shards_.size(), "shards");
        run_in_parallel(shards_.size(), kRequestThreadCount, [&](size_t shard) {
          finish_log(static_cast<ShardId>(shard), clock);
          progress.finish_item();
        });
      }
      for (const ShardState& shard : shards_) {
        for (const ShardId child : shard.copier->list_children(clock))
          shard_count = std::max<size_t>(shard_count, child + 1);
      }
    }
    Catalog catalog = Catalog::from_archive(archive_, read_log_summary(archive_));
    select_readable_bases(archive_, catalog, clock);
    archive_.write_payload(format_clock_name(kBackupPrefix, clock), "");
    return clock;
  }

 private:
  struct ShardState {
    std::optional<LogCopier> copier;
    BaseRequest base_request;
    BaseName base;
    // The last epoch of the last gap that `copier` has left.
    EpochIndex gap_end_index = 0;
  };

  // Includes those whose base precedes a gap.
  std::vector<ShardId> list_shards_without_base() const {
    std::vector<ShardId> shards;
    for (ShardId shard = 0; shard < shards_.size(); ++shard) {
      if (shards_[shard].base.index < std::max<EpochIndex>(shards_[shard].gap_end_index, 1))
        shards.push_back(shard);
    }
    return shards;
  }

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
    retry_while_unavailable([&] {
      if (shard >= client_.get_shard_count())
        throw_error<UnavailableError>("no node has answered with a topology that has shard {}", shard);
    });
    BaseRequest& request = shards_[shard].base_request;
    request.shard = shard;
    request.previous_base = archive_.read_last_base(shard);
    const ReplicaSource source(client_, shard, match_source_node(request.previous_base));
    LogCopier& copier = shards_[shard].copier.emplace(
        source, [this, shard](EpochIndex index) { return read_last_log_end(archive_, shard, index); },
        archive_, kLogInterval,
        [this, shard](const LogObject& log) {
          archive_.write_log(log);
          if (log.follows_gap) shards_[shard].gap_end_index = log.name.first_index - 1;
        });
    while (copier.get_applied_index() == 0) retry_while_unavailable([&] { copier.copy_epochs(); });
    request.min_index = copier.get_applied_index();
    retry_while_unavailable([&] { repair_gaps(source, archive_); });
  }

  // Returns the clock of the backup.
  uint64_t upload_bases(const std::vector<ShardId>& shard_ids) {
    for (ShardState& shard : shards_)
      shard.base_request.min_index = std::max(shard.base_request.min_index, shard.gap_end_index);
    // The bases may take longer than the nodes keep their logs.
    const TaskLoop log_loop(shards_.size(), kRequestThreadCount, [&](size_t shard, const std::stop_token&) {
      try {
        return shards_[shard].copier->copy_epochs();
      } catch (const std::runtime_error&) {
        // finish_log reports a failure that persists.
        return LogCopier::kPollInterval;
      }
    });
    Progress progress("copying tables", shard_ids.size(), "shards");
    run_in_parallel(shard_ids.size(), kTableThreadCount, [&](size_t index) {
      ShardState& shard = shards_[shard_ids[index]];
      BaseRequest request = shard.base_request;
      request.on_progress = [&](uint64_t byte_count) { progress.add_bytes(byte_count); };
      shard.base = retry_while_unavailable([&] {
        request.nodes = client_.list_replicas(request.shard, match_source_node(request.previous_base));
        return upload_base(client_, archive_, request);
      });
      progress.finish_item();
    });
    uint64_t clock = client_.read_fresh_clock(timeout_);
    for (const ShardState& shard : shards_) clock = std::max(clock, shard.base.clock + 1);
    return clock;
  }

  void finish_log(ShardId shard, uint64_t clock) {
    LogCopier& copier = *shards_[shard].copier;
    Time progress_time = read_monotonic_clock();
    for (uint64_t resolved_clock = copier.compute_resolved_clock();
         resolved_clock < clock || copier.is_at_gap();) {
      const Duration delay = retry_while_unavailable([&] { return copier.copy_epochs(); });
      const uint64_t previous_clock = std::exchange(resolved_clock, copier.compute_resolved_clock());
      if (resolved_clock > previous_clock) progress_time = read_monotonic_clock();
      if (read_monotonic_clock() - progress_time > timeout_) {
        throw_error("timeout after {}: shard {} has confirmed its transactions only up to {}",
                    format_duration(timeout_), shard, format_clock(resolved_clock));
      }
      if (resolved_clock < clock || copier.is_at_gap())
        std::this_thread::sleep_for(std::min(delay, kRetryDelay));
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
