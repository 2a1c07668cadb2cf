// The last epochs that a replica has applied, so that a reader who keeps up causes no disk reads.
#pragma once

#include <deque>
#include <vector>

#include "ports/log.h"

namespace tideline {

// It is empty unless it has had a reader recently, and never waits for one.
class AppliedEpochCache {
 public:
  static constexpr Duration kRetention = std::chrono::seconds(2);

  // Caches up to `max_bytes` of the epochs that are applied within kRetention from `now`.
  void record_demand(Time now, size_t max_bytes) {
    demand_deadline_ = now + kRetention;
    max_bytes_ = max_bytes;
  }

  void add_epoch(const Epoch& epoch, Time now) {
    // A snapshot skips epochs.
    while (!entries_.empty() && (now > demand_deadline_ || entries_.back().epoch.index + 1 != epoch.index))
      evict_epoch();
    if (now > demand_deadline_) return;
    entries_.push_back({epoch, now + kRetention});
    byte_count_ += get_memory_bytes(epoch);
    while (!entries_.empty() && (byte_count_ > max_bytes_ || entries_.front().expiry < now)) evict_epoch();
  }

  // Returns the epochs from `first_index` to the one that reaches `max_bytes`, or none if it is not cached.
  std::vector<Epoch> read_epochs(EpochIndex first_index, size_t max_bytes) const {
    std::vector<Epoch> epochs;
    if (entries_.empty() || first_index < entries_.front().epoch.index) return epochs;
    size_t byte_count = 0;
    for (size_t offset = first_index - entries_.front().epoch.index;
         offset < entries_.size() && byte_count < max_bytes; ++offset) {
      byte_count += epochs.emplace_back(entries_[offset].epoch).payload->size();
    }
    return epochs;
  }

 private:
  struct Entry {
    Epoch epoch;
    Time expiry;
  };

  static size_t get_memory_bytes(const Epoch& epoch) {
    return sizeof(Entry) + sizeof(std::string) + epoch.payload->capacity();
  }

  void evict_epoch() {
    byte_count_ -= get_memory_bytes(entries_.front().epoch);
    entries_.pop_front();
  }

  std::deque<Entry> entries_;
  size_t byte_count_ = 0;
  size_t max_bytes_ = 0;
  Time demand_deadline_ = Time::min();
};

}  // namespace tideline
