// A map from consecutive ids to values, most of which are erased soon and in about the order of their ids.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/prefetch.h"
#include "base/ring_queue.h"

namespace tideline {

template <typename T>
class RecordWindow {
 public:
  // `id` is greater than all earlier ones.
  void insert_record(uint64_t id, T value) { emplace_record(id, std::move(value)); }
  // Like insert_record. `arguments` must not refer to a value of the window.
  template <typename... Arguments>
  void emplace_record(uint64_t id, Arguments&&... arguments) {
    if (id != first_id_ + window_.size()) [[unlikely]] {
      while (!window_.empty()) retire_first();
      first_id_ = id;
    }
    window_.emplace_back(std::in_place, std::forward<Arguments>(arguments)...);
    ++size_;
    // The next slots were last used a round trip ago.
    prefetch_object(&window_.back() + kPrefetchDistance);
    // A few long-lived values must not keep the window from moving.
    while (window_.size() > kMinRetiringSize + 8 * (size_ - sparse_records_.size())) retire_first();
  }
  T* find_record(uint64_t id) { return const_cast<T*>(std::as_const(*this).find_record(id)); }
  const T* find_record(uint64_t id) const {
    if (id >= first_id_)
      return id - first_id_ < window_.size() && window_[id - first_id_] ? &*window_[id - first_id_] : nullptr;
    return find_sparse_record(id);
  }
  // Returns false if there is no such id.
  bool erase_record(uint64_t id) {
    if (id < first_id_) [[unlikely]]
      return erase_sparse_record(id);
    if (find_record(id) == nullptr) return false;
    --size_;
    window_[id - first_id_].reset();
    if (id != first_id_) return true;
    for (; !window_.empty() && !window_.front(); ++first_id_) {
      prefetch_memory(&window_[2 * kPrefetchDistance]);
      window_.pop_front();
    }
    return true;
  }
  void prefetch_record(uint64_t id) const {
    if (id - first_id_ < window_.size()) prefetch_object(&window_[id - first_id_]);
  }
  // Calls `visit` with each id from `min_id` on and its value, in order.
  void visit_all(const auto& visit, uint64_t min_id = 0) const {
    for (auto entry = sparse_records_.lower_bound(min_id); entry != sparse_records_.end(); ++entry)
      visit(entry->first, entry->second);
    for (size_t offset = std::max(min_id, first_id_) - first_id_; offset < window_.size(); ++offset) {
      if (const std::optional<T>& value = window_[offset]) visit(first_id_ + offset, *value);
    }
  }
  size_t get_size() const { return size_; }

 private:
  static constexpr size_t kMinRetiringSize = 64;
  static constexpr size_t kPrefetchDistance = 4;

  [[gnu::noinline]] const T* find_sparse_record(uint64_t id) const {
    const auto entry = sparse_records_.find(id);
    return entry == sparse_records_.end() ? nullptr : &entry->second;
  }
  [[gnu::noinline]] bool erase_sparse_record(uint64_t id) {
    const size_t erased_count = sparse_records_.erase(id);
    size_ -= erased_count;
    return erased_count > 0;
  }
  [[gnu::noinline]] void retire_first() {
    if (std::optional<T>& value = window_.front()) sparse_records_.emplace(first_id_, std::move(*value));
    window_.pop_front();
    ++first_id_;
  }

  absl::btree_map<uint64_t, T> sparse_records_;
  uint64_t first_id_ = 0;
  RingQueue<std::optional<T>> window_;
  size_t size_ = 0;
};

}  // namespace tideline
