// Cuts the live log of one shard into log objects.
#pragma once

#include <functional>

#include "archive/format/archive.h"
#include "archive/log/replica_source.h"

namespace tideline::archive {

// Returns the cursor at the end of the object `name`, or none if that is damaged.
std::optional<LogCursor> read_log_end(const Archive& archive, const LogName& name);
// The same for the last object of `shard`, if that ends after the epoch `index`.
std::optional<LogCursor> read_last_log_end(const Archive& archive, ShardId shard, EpochIndex index);

class LogCopier {
 public:
  // Well below AppliedEpochCache::kRetention, so that the nodes answer from memory.
  static constexpr Duration kPollInterval = std::chrono::milliseconds(500);

  // Returns a cursor after the epoch `index`, up to which the log has been saved, or none.
  using CursorFinder = std::function<std::optional<LogCursor>(EpochIndex index)>;

  // It continues at the result of `find_cursor`, or else at the start of a child's log. If there is neither,
  // or if the replicas no longer have the next epoch, it starts at their current state. It writes the splits
  // to `split_archive` before the objects that have them. If a write throws, a later call repeats it.
  LogCopier(ReplicaSource source, CursorFinder find_cursor, Archive& split_archive, Duration log_interval,
            std::function<void(const LogObject&)> write_log)
      : source_(std::move(source)),
        find_cursor_(std::move(find_cursor)),
        split_archive_(split_archive),
        log_interval_(log_interval),
        write_log_(std::move(write_log)) {}
  ~LogCopier() { set_open_bytes(0); }
  LogCopier(const LogCopier&) = delete;
  LogCopier& operator=(const LogCopier&) = delete;

  // Reads one batch of epochs, and writes an object if it is due. Returns the delay before the next call.
  Duration copy_epochs();
  // Writes the epochs that have been read.
  void flush_epochs();
  // Writes them, and forgets its position.
  void stop_copying();

  EpochIndex get_applied_index() const { return source_.get_applied_index(); }
  // Returns the state after the epochs that have been read.
  const std::optional<LogCursor>& get_cursor() const { return cursor_; }
  // Returns the last epoch before those that are not written yet, or 0 without a cursor.
  EpochIndex get_written_index() const;
  // True if the cursor has skipped epochs, and none has followed. No object then shows its resolved clock.
  bool is_at_gap() const { return open_log_.follows_gap && open_log_.epochs.empty(); }
  // Returns the children of the splits below `clock` that have been read.
  std::vector<ShardId> list_children(uint64_t clock) const;
  // Returns the first epoch of a gap that has arisen since the last call.
  std::optional<EpochIndex> take_gap_index() { return std::exchange(gap_index_, std::nullopt); }
  // Covers the epochs that have been read.
  uint64_t compute_resolved_clock() const { return cursor_ ? cursor_->compute_resolved_clock() : 0; }

 private:
  // Moves the cursor forward, to where the replicas are expected to continue.
  void reposition_cursor();
  bool is_object_full() const;
  void set_open_bytes(size_t byte_count);

  ReplicaSource source_;
  const CursorFinder find_cursor_;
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
