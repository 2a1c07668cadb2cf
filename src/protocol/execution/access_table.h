// What the piece that is being evaluated does with each of its keys.
#pragma once

#include <string>
#include <vector>

#include "protocol/execution/overlay.h"

namespace tideline {

struct Access {
  Key* key = nullptr;
  LockMode mode = LockMode::kRead;
  // Its lock has been tested.
  bool is_acquired = false;
  // If has_value, `value` is the value as the piece sees it now.
  bool has_value = false;
  // `value` began as the key's value, and not as that of a write of the piece.
  bool has_read_value = false;
  // A write has run. In LockMode::kWrite, guards may have skipped them all.
  bool is_written = false;
  Value value;
  std::string* appended_bytes = nullptr;
  // In LockMode::kDelta: the number and the total of the adds so far, and the values that they allow.
  uint32_t add_count = 0;
  bool has_computed_add = false;
  int64_t amount = 0;
  Interval allowed_values;
};

// It needs no hashing, because each key remembers its index.
class AccessTable {
 public:
  Access* find_access(const Key& key) {
    const bool is_listed = key.access_index < accesses_.size() && accesses_[key.access_index].key == &key;
    return is_listed ? &accesses_[key.access_index] : nullptr;
  }
  // The result is valid until the next call.
  Access& find_or_create_access(Key& key, LockMode mode) {
    if (Access* access = find_access(key)) return *access;
    key.access_index = static_cast<uint32_t>(accesses_.size());
    return accesses_.emplace_back(Access{.key = &key, .mode = mode});
  }
  void clear() { accesses_.clear(); }
  auto begin() { return accesses_.begin(); }
  auto end() { return accesses_.end(); }

 private:
  std::vector<Access> accesses_;
};

}  // namespace tideline
