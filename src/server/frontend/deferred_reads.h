// The reads that a stream has received and may not start yet. It keeps reading its other requests meanwhile.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <string>

#include "server/frontend/read_pacer.h"

namespace tideline {

class DeferredReads {
 public:
  // `bytes` is a serialized v1::Transaction.
  void add_read(ReadGroupId id, std::string_view bytes) {
    const auto [entry, is_new] = groups_by_id_.try_emplace(id);
    if (is_new) entry->second = groups_.insert(groups_.end(), {id, {}});
    entry->second->reads.emplace_back(bytes);
    byte_count_ += bytes.size() + kReadOverheadBytes;
  }

  // Offers the groups their turns, until `max_count` reads are taken or no group takes one. `take_read` gets
  // a group's id and oldest read, and returns true if it takes it. Returns the count of taken reads.
  size_t take_reads(size_t max_count, const auto& take_read) {
    size_t count = 0;
    for (auto next = groups_.begin(); next != groups_.end() && count < max_count;) {
      const auto group = next++;
      if (!take_read(group->id, std::string_view(group->reads.front()))) continue;
      ++count;
      byte_count_ -= group->reads.front().size() + kReadOverheadBytes;
      group->reads.pop_front();
      if (group->reads.empty()) {
        groups_by_id_.erase(group->id);
        groups_.erase(group);
      } else if (next == groups_.end()) {
        next = group;
      } else {
        groups_.splice(groups_.end(), groups_, group);
      }
    }
    return count;
  }

  bool is_empty() const { return groups_.empty(); }
  // The count of groups is limited, because take_reads visits each.
  bool is_full(size_t max_bytes) const {
    return byte_count_ >= max_bytes || groups_.size() >= kMaxGroupCount;
  }
  size_t get_byte_count() const { return byte_count_; }

 private:
  static constexpr size_t kReadOverheadBytes = 64;
  static constexpr size_t kMaxGroupCount = 4096;

  struct Group {
    ReadGroupId id = 0;
    std::list<std::string> reads;
  };

  // The group that was served last is at the end.
  std::list<Group> groups_;
  absl::flat_hash_map<ReadGroupId, std::list<Group>::iterator> groups_by_id_;
  size_t byte_count_ = 0;
};

}  // namespace tideline
