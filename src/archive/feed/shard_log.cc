#include "archive/feed/shard_log.h"

#include <algorithm>
#include <thread>

#include "archive/archive_error.h"
#include "archive/clock_text.h"
#include "archive/feed/log_search.h"
#include "archive/log/archive_source.h"
#include "protocol/split/child_checkpoint.h"

namespace tideline::archive {
namespace {

// Objects are listed by their last epochs and may overlap, so the one with an epoch need not be listed first.
constexpr size_t kPageSize = 64;
constexpr size_t kMaxOverlapCount = 1000;
// A reader that is this many epochs behind tries the archive, which spares the disks of the nodes.
constexpr EpochIndex kArchiveLag = 8192;
// An archiver serves the feed shortly before its first upload has ended.
constexpr Duration kFirstLogPollInterval = std::chrono::milliseconds(100);
constexpr int kMaxFirstLogPollCount = 10;

}  // namespace

ShardLog::ShardLog(const LogSources& sources, ArchiveReader& archive, ShardId shard)
    : archive_(archive),
      shard_(shard),
      replicas_(sources.client, shard, [site = sources.site](const ClusterConfig& config, NodeId node) {
        return config.nodes[node].site == site;
      }) {}

LogCursor ShardLog::read_start(const LogName& name) const {
  return {name.first_index - 1, archive_.read_log(name)->metadata};
}

LogCursor ShardLog::find_state(uint64_t clock) {
  LogCursor current_state = replicas_.read_nearest_state();
  if (current_state.get_logged_clock() <= clock) current_state = read_current_state();
  if (current_state.get_logged_clock() <= clock) return current_state;
  reads_archive_ = true;
  if (std::optional<LogCursor> first_state = replicas_.read_first_state();
      first_state && clock <= first_state->get_logged_clock())
    return *std::move(first_state);
  try {
    return find_archived_state(clock, current_state);
  } catch (const LogGapError&) {
    throw;
  } catch (const std::runtime_error&) {
    // A recent cursor must not need the archive, which may be unreachable.
    std::optional<LogCursor> checkpoint_state = replicas_.find_checkpoint_state(clock);
    if (!checkpoint_state) throw;
    reads_archive_ = false;
    return *std::move(checkpoint_state);
  }
}

LogCursor ShardLog::find_archived_state(uint64_t clock, const LogCursor& current_state) {
  std::optional<LogCursor> state;
  const auto list_logs = [this](EpochIndex min_last_index, size_t max_count) {
    return logs_ = archive_.list_logs(shard_, min_last_index, max_count);
  };
  const auto read_start_clock = [&](const LogName& name) {
    return state.emplace(read_start(name)).get_logged_clock();
  };
  if (find_start_log(clock, {current_state.get_last_epoch().index, current_state.get_logged_clock()},
                     archive_.list_bases(shard_), list_logs, read_start_clock))
    return std::move(state).value();
  LogCursor oldest_state = read_oldest_state();
  const uint64_t oldest_clock = oldest_state.get_logged_clock();
  if (oldest_clock <= clock) return oldest_state;
  throw_error<LogGapError>("the cursor is at {}, but the archive of shard {} starts at {}",
                           format_clock(clock), shard_, format_clock(oldest_clock));
}

uint64_t ShardLog::find_oldest_clock() {
  const LogCursor state = read_oldest_state();
  const bool is_complete = replicas_.find_parent() && state.get_last_epoch().index == kChildStart.index;
  return is_complete ? 0 : state.get_logged_clock();
}

LogCursor ShardLog::read_oldest_state() const {
  std::vector<LogName> logs = archive_.list_logs(shard_, 0, kPageSize);
  for (int count = 0; logs.empty() && count < kMaxFirstLogPollCount; ++count) {
    std::this_thread::sleep_for(kFirstLogPollInterval);
    logs = archive_.list_logs(shard_, 0, kPageSize);
  }
  if (logs.empty()) throw_error<UnavailableError>("the archive has no log of shard {} yet", shard_);
  return read_start(std::ranges::min(logs, {}, &LogName::first_index));
}

std::vector<Epoch> ShardLog::read_archived_epochs(const EpochIdentity& after) {
  const auto is_listed = [&] {
    return std::ranges::any_of(logs_, [&](const LogName& log) {
      return log.first_index <= after.index + 1 && log.last_index > after.index;
    });
  };
  if (!is_listed()) logs_ = archive_.list_logs(shard_, after.index + 1, kPageSize);
  if (!is_listed() && logs_.size() == kPageSize)
    logs_ = archive_.list_logs(shard_, after.index + 1, kMaxOverlapCount);
  try {
    return ArchiveSource([this](const LogName& name) { return *archive_.read_log(name); }, logs_)
        .read_epochs(after);
  } catch (const DamagedObjectError&) {
    // A prune may have removed the object.
    logs_.clear();
    throw;
  }
}

std::vector<Epoch> ShardLog::read_epochs(const EpochIdentity& after) {
  std::exception_ptr archive_error;
  const bool tries_archive = reads_archive_ || replicas_.get_applied_index() > after.index + kArchiveLag;
  reads_archive_ = false;
  if (tries_archive) {
    try {
      std::vector<Epoch> epochs = read_archived_epochs(after);
      reads_archive_ = !epochs.empty();
      if (reads_archive_) return epochs;
    } catch (const std::runtime_error&) {
      archive_error = std::current_exception();
    }
  }
  try {
    return replicas_.read_epochs(after);
  } catch (const LogGapError&) {
    reads_archive_ = true;
    if (!tries_archive) return {};
    if (archive_error) std::rethrow_exception(archive_error);
    // A spool may still have it.
    throw_error<UnavailableError>("neither the replicas nor the archive have epoch {} of shard {}",
                                  after.index + 1, shard_);
  }
}

}  // namespace tideline::archive
