// Cuts the live log of one shard into log objects.
#pragma once

#include <functional>

#include "archive/format/archive.h"
#include "archive/log/replica_source.h"

namespace tideline::archive {

class LogCopier {
 public:
  // Well below AppliedEpochCache::kRetention, so that the nodes answer from memory.
  static constexpr Duration kPollInterval = std::chrono::milliseconds(500);

  // It continues after the last object in the first of `archives` that has one, or else at the start of a
  // child's log. If there is neither, or if the replicas no longer have the next epoch, it starts at their
  // current state. It writes the splits to `split_archive` before the objects that have them. If a write
  // throws, a later call repeats it.
  LogCopier(ReplicaSource source, std::vector<const Archive*> archives, Archive& split_archive,
            Duration log_interval, std::function<void(const LogObject&)> write_log)
      : source_(std::move(source)),
        archives_(std::move(archives)),
        split_archive_(split_archive),
        log_interval_(log_interval),
        write_log_(std::move(write_log)) {}

  // Reads one batch of epochs, and writes an object if it is due. Returns the delay before the next call.
  Duration copy_epochs();
  // Writes the epochs that have been read.
  void flush_epochs();

  EpochIndex get_applied_index() const { return source_.get_applied_index(); }
  // Returns the first epoch of a gap that has arisen since the last call.
  std::optional<EpochIndex> take_gap_index() { return std::exchange(gap_index_, std::nullopt); }
  // Covers the epochs that have been read.
  uint64_t compute_resolved_clock() const { return cursor_ ? cursor_->compute_resolved_clock() : 0; }

 private:
  // Moves the cursor forward, to where the replicas are expected to continue.
  void reposition_cursor();
  // Returns the end of the archived log, if it is readable and after `index`.
  std::optional<LogCursor> read_archived_end(EpochIndex index) const;

  ReplicaSource source_;
  const std::vector<const Archive*> archives_;
  Archive& split_archive_;
  const Duration log_interval_;
  const std::function<void(const LogObject&)> write_log_;
  // At the end of open_log_.
  std::optional<LogCursor> cursor_;
  LogObject open_log_;
  size_t open_bytes_ = 0;
  Time flush_time_;
  std::optional<EpochIndex> gap_index_;
};

}  // namespace tideline::archive
