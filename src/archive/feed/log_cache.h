// The log objects that the feed has read last. Consumers at nearby cursors share them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <functional>
#include <list>
#include <mutex>

#include "archive/format/objects.h"

namespace tideline::archive {

// Thread-safe.
class LogCache {
 public:
  explicit LogCache(size_t max_bytes) : max_bytes_(max_bytes) {}

  // Calls `load_log` unless the object is cached, or another thread is loading it and succeeds.
  std::shared_ptr<const LogObject> read_log(const LogName& name, const std::function<LogObject()>& load_log);
  void clear_entries();

 private:
  struct Entry {
    std::string name;
    std::shared_ptr<const LogObject> log;
    size_t memory_bytes = 0;
  };

  std::shared_ptr<const LogObject> find_log(const std::string& name);
  void add_entry(Entry entry);

  const size_t max_bytes_;
  // An object is loaded under the one that the hash of its name selects.
  std::array<std::mutex, 4096> load_mutexes_;
  std::mutex mutex_;
  // The most recently used one is first.
  std::list<Entry> entries_;
  absl::flat_hash_map<std::string, std::list<Entry>::iterator> entries_by_name_;
  size_t memory_bytes_ = 0;
};

}  // namespace tideline::archive
