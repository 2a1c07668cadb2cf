#include "archive/backup/gap_repair.h"

#include <spdlog/spdlog.h>

#include "archive/archive_error.h"
#include "archive/backup/log_copier.h"
#include "archive/format/catalog.h"

namespace tideline::archive {
namespace {

// Only their size ends the objects of a repair.
constexpr Duration kLogInterval = std::chrono::hours(1);

// Copies the epochs after `start`, up to at least `last_index`, or until the replicas lack one.
// `follows_gap` is true if the archive's log lacks the epoch of `start`.
void copy_range(const ReplicaSource& source, Archive& archive, const LogCursor& start, bool follows_gap,
                EpochIndex last_index, const std::stop_token& stop_token) {
  const auto find_cursor = [&](EpochIndex index) {
    if (index > 0) throw_error<LogGapError>("the replicas no longer have epoch {}", index + 1);
    return start;
  };
  const EpochIndex start_index = start.get_last_epoch().index;
  LogCopier copier(source, find_cursor, archive, kLogInterval, [&](LogObject log) {
    log.follows_gap = follows_gap && log.name.first_index == start_index + 1;
    archive.write_log(log);
  });
  try {
    for (EpochIndex index = start_index; index < last_index;) {
      if (stop_token.stop_requested()) throw_error("the archiver is stopping");
      copier.copy_epochs();
      const EpochIndex previous_index =
          std::exchange(index, copier.get_cursor().value().get_last_epoch().index);
      if (index == previous_index)
        throw_error<UnavailableError>("no replica of shard {} has applied epoch {}", source.get_shard(),
                                      index + 1);
    }
  } catch (const LogGapError&) {
    return;
  }
  copier.flush_epochs();
  spdlog::warn("copied the epochs {} to {} of shard {}, which the archive lacked", start_index + 1,
               last_index, source.get_shard());
}

}  // namespace

void repair_gaps(const ReplicaSource& source, Archive& archive, const std::stop_token& stop_token) {
  const ShardId shard = source.get_shard();
  // The newest base may have been taken within a gap.
  const std::vector<BaseName> bases = archive.list_bases(shard);
  const std::vector<LogName> logs =
      archive.list_logs(shard, bases.size() < 2 ? 0 : bases[bases.size() - 2].index);
  const std::vector<LogName> ranges = merge_logs(logs);
  for (size_t index = 1; index < ranges.size(); ++index) {
    const auto last_log = std::ranges::find(logs, ranges[index - 1].last_index, &LogName::last_index);
    if (const std::optional<LogCursor> start = read_log_end(archive, *last_log))
      copy_range(source, archive, *start, /*follows_gap=*/false, ranges[index].first_index - 1, stop_token);
  }

  const std::optional<BaseObject> base = archive.read_last_base(shard);
  if (!base) return;
  const std::vector<LogName> later_ranges = merge_logs(archive.list_logs(shard, base->name.index + 1));
  if (!later_ranges.empty() && later_ranges[0].first_index > base->name.index + 1)
    copy_range(source, archive, {base->manifest.index, base->manifest.metadata}, /*follows_gap=*/true,
               later_ranges[0].first_index - 1, stop_token);
}

}  // namespace tideline::archive
