// The value of one key at a leader: the base, which all resolved writes have produced, and the unresolved
// writes above it in log order. Only this class changes them.
#pragma once

#include <memory>
#include <string>

#include "base/check.h"
#include "model/value.h"
#include "protocol/durability/tracker.h"
#include "protocol/execution/delta_sums.h"
#include "protocol/intrusive_list.h"
#include "protocol/records/records.h"

namespace tideline {

// What the writes of one transaction share. They are confirmed when `dependencies` is durable.
struct WriteSource : DurabilityWaiter {
  RecordId record = 0;
  Time installed_at;
};

struct KeyVersion : ListHook<KeyVersion> {
  WriteSource* source = nullptr;
  // For a delta, the amount.
  Value value;
  bool is_delta = false;
};

class VersionChain {
 public:
  using VersionList = IntrusiveList<KeyVersion, KeyVersion>;

  bool has_base() const { return has_base_; }
  // True if get_value needs nothing from the store.
  bool has_value() const { return has_base_ || last_exact_write_ != nullptr; }
  // Returns the value before the trailing deltas, which are those after the last other write.
  const Value& get_exact_value() const {
    return last_exact_write_ != nullptr ? last_exact_write_->value : base_;
  }
  Value get_value() const {
    TIDELINE_CHECK(has_value());
    if (delta_count_ == 0) return get_exact_value();
    // Deltas resolve in any order, so the base may have wrapped around. The total has not.
    return Value::make_integer(
        static_cast<int64_t>(get_exact_value().integer + deltas_.positive + deltas_.negative));
  }

  const VersionList& get_unresolved_writes() const { return writes_; }
  // Returns the last unresolved write that is not a delta, or null.
  const KeyVersion* get_last_exact_write() const { return last_exact_write_; }
  // Returns the oldest trailing delta, or null.
  const KeyVersion* get_first_trailing_delta() const;
  const DeltaSums& get_trailing_sums() const { return deltas_; }
  bool has_trailing_deltas() const { return delta_count_ > 0; }
  void merge_trailing_dependencies(const DurabilityTracker& tracker, DependencyVector& dependencies);

  // Copies `value`.
  void set_base(const Value& value);
  // Like set_base, for the value that the store has.
  void load_base(const Value& value) {
    set_base(value);
    is_base_loaded_ = true;
  }
  // Frees the base, unless a write has replaced it since load_base. Returns true if it did.
  bool unload_base();
  void append_write(KeyVersion& write);
  // A key's writes reach the store in log order. Only a delta may pass, and only other deltas.
  bool can_resolve(const KeyVersion& write) const;
  // Returns the oldest write that a new one could not pass, or null.
  const KeyVersion* find_blocking_write(bool is_delta) const {
    return writes_.empty() || (is_delta && last_exact_write_ == nullptr) ? nullptr : &writes_.front();
  }
  // Moves `write` into the base, and returns the new base. The base keeps the bytes of `write` until
  // release_write.
  const Value& resolve_write(KeyVersion& write);
  // Frees the copy that set_base has made of the resolved `write`. The base keeps the bytes of `write` until
  // release_write.
  void share_base(const KeyVersion& write) {
    base_ = write.value;
    base_write_ = &write;
    base_bytes_.reset();
  }
  // Copies the base if it has the bytes of the resolved `write`, which is about to be destroyed.
  void release_write(const KeyVersion& write) {
    if (base_write_ == &write) set_base(write.value);
  }
  void roll_back_write(KeyVersion& write);

 private:
  // The merged dependencies of the trailing deltas up to `last_record`.
  struct DeltaSummary {
    DependencyVector dependencies;
    RecordId last_record = 0;
  };

  bool is_trailing(const KeyVersion& delta) const {
    return last_exact_write_ == nullptr || last_exact_write_->source->record < delta.source->record;
  }
  // Accounts for `write`, which follows all that have been counted.
  void count_write(const KeyVersion& write);
  void recount_writes();

  // Its bytes belong to base_write_ or to base_bytes_.
  Value base_;
  const KeyVersion* base_write_ = nullptr;
  VersionList writes_;
  const KeyVersion* last_exact_write_ = nullptr;
  uint32_t delta_count_ = 0;
  bool has_base_ = false;
  bool is_base_loaded_ = false;
  DeltaSums deltas_;
  std::unique_ptr<DeltaSummary> delta_summary_;
  std::unique_ptr<std::string> base_bytes_;
};

}  // namespace tideline
