#include "archive/feed/log_cache.h"

namespace tideline::archive {
namespace {

// Estimates of the allocations beside the payloads.
constexpr size_t kEntryOverheadBytes = 512;
constexpr size_t kEpochOverheadBytes = 128;

}  // namespace

std::shared_ptr<const LogObject> LogCache::read_log(const LogName& name,
                                                    const std::function<LogObject()>& load_log) {
  const std::string key = name.format_name();
  if (std::shared_ptr<const LogObject> log = find_log(key)) return log;
  const std::lock_guard load_lock(load_mutexes_[std::hash<std::string>()(key) % load_mutexes_.size()]);
  if (std::shared_ptr<const LogObject> log = find_log(key)) return log;
  auto log = std::make_shared<const LogObject>(load_log());
  size_t memory_bytes = kEntryOverheadBytes + log->metadata.size();
  for (const Epoch& epoch : log->epochs) memory_bytes += kEpochOverheadBytes + epoch.payload->size();
  add_entry({key, log, memory_bytes});
  return log;
}

std::shared_ptr<const LogObject> LogCache::find_log(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_by_name_.find(name);
  if (entry == entries_by_name_.end()) return nullptr;
  entries_.splice(entries_.begin(), entries_, entry->second);
  return entries_.front().log;
}

void LogCache::add_entry(Entry entry) {
  // They are freed after the lock is released.
  std::list<Entry> evicted_entries;
  const std::lock_guard lock(mutex_);
  memory_bytes_ += entry.memory_bytes;
  entries_.push_front(std::move(entry));
  entries_by_name_[entries_.front().name] = entries_.begin();
  while (memory_bytes_ > max_bytes_) {
    memory_bytes_ -= entries_.back().memory_bytes;
    entries_by_name_.erase(entries_.back().name);
    evicted_entries.splice(evicted_entries.end(), entries_, std::prev(entries_.end()));
  }
}

void LogCache::clear_entries() {
  const std::lock_guard lock(mutex_);
  entries_by_name_.clear();
  entries_.clear();
  memory_bytes_ = 0;
}

}  // namespace tideline::archive
