// A local directory in which log objects wait for their upload, so that an outage of the archive loses none.
#pragma once

#include <deque>
#include <mutex>

#include "archive/format/archive.h"
#include "archive/log/log_cursor.h"
#include "storage/io/file_system.h"

namespace tideline::archive {

// Thread-safe. It has the format and the key of its archive, and keeps its objects across restarts.
class Spool {
 public:
  struct Entry {
    LogName name;
    uint64_t size = 0;
    Time creation_time;
  };

  // Fails if another process uses `directory`, or if it has log of another cluster or key. Without log, it
  // forgets an earlier archive.
  Spool(const Path& directory, uint64_t max_bytes, const ArchiveLocation& archive,
        const std::string& cluster_id, const Topology& topology);

  // True if an archiver with this spool has found the archive. If that is absent now, its volume may be
  // unmounted, and a new one in its place must not get the log.
  bool has_found_archive() const { return has_found_archive_; }
  // Binds the spool to the cluster of `incarnation`, and must precede every push_log. Throws
  // ForeignArchiveError if it belongs to another one, and UnavailableError if neither it nor the caller knows
  // the incarnation.
  void record_incarnation(ClusterIncarnation incarnation);
  // It must precede every upload, and includes record_incarnation for that of the archive.
  void record_found_archive(ClusterIncarnation incarnation);

  // Its splits stay, and are uploaded before each log object.
  Archive& get_objects() { return *objects_; }
  // A position lets an archiver continue after a restart while the archive is unreachable.
  void write_position(ShardId shard, const LogCursor& cursor);
  // Returns none if there is no intact one.
  std::optional<LogCursor> read_position(ShardId shard) const;
  void remove_position(ShardId shard);
  // Throws if the spool is full.
  void push_log(const LogObject& log);
  std::optional<Entry> find_oldest_log(ShardId shard) const;
  void remove_oldest_log(ShardId shard);

 private:
  void add_entry(const LogName& name);

  const uint64_t max_bytes_;
  const Path directory_;
  const std::string archive_url_;
  FileSystem file_system_;
  std::optional<File> lock_file_;
  std::optional<Archive> objects_;
  std::atomic<bool> has_found_archive_ = false;
  std::mutex destination_mutex_;
  // Guarded by destination_mutex_.
  ClusterIncarnation incarnation_ = kUnknownIncarnation;
  mutable std::mutex mutex_;
  // Indexed by ShardId, also for the children of future splits. Oldest first.
  std::vector<std::deque<Entry>> queues_;
  std::atomic<uint64_t> byte_count_ = 0;
};

}  // namespace tideline::archive
