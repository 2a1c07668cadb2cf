#include "archive/backup/log_copier.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <atomic>

#include "archive/archive_error.h"
#include "base/clock.h"
#include "protocol/split/child_checkpoint.h"

namespace tideline::archive {
namespace {

// Each write or upload of an object has two more copies of it.
constexpr size_t kMaxObjectBytes = size_t{4} << 20;
// An archiver that is behind fills an object for every shard. Above this total, a copier writes its object
// once that has an equal share.
constexpr size_t kMaxTotalOpenBytes = size_t{96} << 20;

// Of all copiers of the process.
std::atomic<size_t> total_open_bytes = 0;

// Returns the time until the shard's next multiple of `period`. Shards have different phases, so that their
// requests and syncs do not come in bursts.
Duration get_delay_to_tick(ShardId shard, Duration period) {
  const Duration phase = period * (int{shard} * 618 % 1000) / 1000;
  return period - (read_monotonic_clock().time_since_epoch() + phase) % period;
}

}  // namespace

std::optional<LogCursor> read_log_end(const Archive& archive, const LogName& name) {
  try {
    const LogObject log = archive.read_log(name);
    LogCursor cursor(name.first_index - 1, log.metadata);
    for (const Epoch& epoch : log.epochs) cursor.apply_epoch(epoch);
    return cursor;
  } catch (const DamagedObjectError& error) {
    // Old damage must not prevent new backups.
    spdlog::warn("{}", error.what());
    return std::nullopt;
  }
}

std::optional<LogCursor> read_last_log_end(const Archive& archive, ShardId shard, EpochIndex index) {
  const std::optional<LogName> name = archive.find_last_log(shard);
  return name && name->last_index > index ? read_log_end(archive, *name) : std::nullopt;
}

Duration LogCopier::copy_epochs() {
  // After a failure, this bounds the memory, and saves the last epochs of a cluster that is gone.
  if (is_object_full() || read_monotonic_clock() >= flush_time_ + 2 * kPollInterval) flush_epochs();
  if (!cursor_) reposition_cursor();

  std::vector<Epoch> epochs;
  try {
    epochs = source_.read_epochs(cursor_->get_last_epoch());
  } catch (const LogGapError&) {
    flush_epochs();
    reposition_cursor();
    return Duration(0);
  }

  absl::Cleanup discard_cursor = [this] {
    cursor_.reset();
    open_log_.epochs.clear();
    set_open_bytes(0);
  };
  for (Epoch& epoch : epochs) {
    if (open_log_.epochs.empty()) open_log_.metadata = cursor_->encode_metadata();
    cursor_->apply_epoch(epoch);
    set_open_bytes(open_bytes_ + epoch.payload->size());
    open_log_.epochs.push_back(std::move(epoch));
  }
  std::move(discard_cursor).Cancel();

  if (is_object_full() || read_monotonic_clock() >= flush_time_) flush_epochs();
  if (!epochs.empty() && cursor_->get_last_epoch().index < source_.get_applied_index()) return Duration(0);
  return get_delay_to_tick(source_.get_shard(), std::min(kPollInterval, log_interval_));
}

bool LogCopier::is_object_full() const {
  return open_bytes_ >= kMaxObjectBytes || (total_open_bytes >= kMaxTotalOpenBytes &&
                                            open_bytes_ >= kMaxTotalOpenBytes / source_.get_shard_count());
}

void LogCopier::set_open_bytes(size_t byte_count) {
  total_open_bytes += byte_count - std::exchange(open_bytes_, byte_count);
}

void LogCopier::flush_epochs() {
  if (open_log_.epochs.empty()) return;
  open_log_.name = {source_.get_shard(), open_log_.epochs.front().index, open_log_.epochs.back().index,
                    compute_resolved_clock()};
  for (const SplitRecord& split : cursor_.value().get_ownership().splits)
    split_archive_.write_split({split.child, source_.get_shard(), split.clock});
  write_log_(open_log_);
  open_log_ = {};
  set_open_bytes(0);
  flush_time_ = read_monotonic_clock() + get_delay_to_tick(source_.get_shard(), log_interval_);
}

void LogCopier::reposition_cursor() {
  const EpochIndex index = cursor_ ? cursor_->get_last_epoch().index : 0;
  const std::optional<ShardId> parent = index == 0 ? source_.find_parent() : std::nullopt;
  std::optional<LogCursor> archived_end = find_cursor_(index);
  if (parent && !archived_end) {
    archived_end = source_.read_first_state();
    split_archive_.write_split({source_.get_shard(), *parent, archived_end.value().get_logged_clock()});
  }
  const bool is_archived = archived_end.has_value();
  cursor_ = is_archived ? *std::move(archived_end) : source_.read_current_state();
  open_log_.follows_gap = !is_archived;
  // The first archiver of a cluster may start long after a split.
  if (!is_archived && index > kChildStart.index) gap_index_ = index + 1;
}

void LogCopier::stop_copying() {
  flush_epochs();
  cursor_.reset();
}

EpochIndex LogCopier::get_written_index() const {
  return cursor_ ? cursor_->get_last_epoch().index - open_log_.epochs.size() : 0;
}

std::vector<ShardId> LogCopier::list_children(uint64_t clock) const {
  std::vector<ShardId> children;
  if (!cursor_) return children;
  for (const SplitRecord& split : cursor_->get_ownership().splits) {
    if (split.clock < clock) children.push_back(split.child);
  }
  return children;
}

}  // namespace tideline::archive
