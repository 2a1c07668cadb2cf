// A local directory in which log objects wait for their upload, so that an outage of the archive loses none.
#pragma once

#include <deque>
#include <mutex>

#include "archive/format/archive.h"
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

  // Fails if another process uses `directory`.
  Spool(const Path& directory, uint64_t max_bytes, const Archive& archive, const Topology& topology);

  // Its splits stay, and are uploaded before each log object.
  Archive& get_objects() { return objects_; }
  // Throws if the spool is full.
  void push_log(const LogObject& log);
  std::optional<Entry> find_oldest_log(ShardId shard) const;
  void remove_oldest_log(ShardId shard);

 private:
  void add_entry(const LogName& name);

  const uint64_t max_bytes_;
  Archive objects_;
  FileSystem file_system_;
  File lock_file_;
  mutable std::mutex mutex_;
  // Indexed by ShardId, also for the children of future splits. Oldest first.
  std::vector<std::deque<Entry>> queues_;
  std::atomic<uint64_t> byte_count_ = 0;
};

}  // namespace tideline::archive
