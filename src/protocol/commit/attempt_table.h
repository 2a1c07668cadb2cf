#pragma once

#include <memory>

#include "base/pointer_table.h"
#include "protocol/records/attempt.h"

namespace tideline {

// Owns objects of type T, and finds them by the AttemptId that their get_attempt_id returns.
template <typename T>
class AttemptTable {
 public:
  size_t get_size() const { return table_.get_size(); }

  T* find_object(const AttemptId& id) const {
    return table_.find_object(hash_id(id), [&](const T& object) { return object.get_attempt_id() == id; });
  }
  void prefetch_entry(const AttemptId& id) const { table_.prefetch_entry(hash_id(id)); }
  // For prefetching: returns the object that find_object is likely to return, or null.
  const T* find_candidate(const AttemptId& id) const { return table_.find_candidate(hash_id(id)); }
  T& insert_object(std::unique_ptr<T> object) {
    T& inserted = *object;
    table_.insert_object(hash_id(inserted.get_attempt_id()), std::move(object));
    return inserted;
  }
  void erase_object(const T& object) { table_.extract_object(hash_id(object.get_attempt_id()), object); }

 private:
  static uint64_t hash_id(const AttemptId& id) {
    return id.sequence ^ uint64_t { id.origin_term } << 36 ^ uint64_t { id.origin } << 48;
  }

  PointerTable<std::unique_ptr<T>> table_;
};

}  // namespace tideline
