#pragma once

#include "base/object_memory.h"
#include "protocol/execution/overlay.h"
#include "protocol/records/effects.h"

namespace tideline {

// The locks of one prepared piece, which it holds until this object is destroyed.
class LockSet final : public DeferredKeys {
 public:
  // The locks must not conflict with any holder, and the bytes of `effects` must outlive this object.
  LockSet(Overlay& overlay, const EffectList& effects, std::optional<SoleUse> sole_use, uint64_t age,
          Time expected_release);
  ~LockSet() override;

  // Returns null unless the piece is still alone in its partition.
  const SoleUse* get_sole_use() const { return is_deferred() ? &*sole_use_ : nullptr; }
  uint64_t get_age() const { return age_; }
  Time get_expected_release() const { return expected_release_; }

 private:
  void create_keys() override;

  Overlay& overlay_;
  EffectList effects_;
  std::optional<SoleUse> sole_use_;
  uint64_t age_;
  Time expected_release_;
  // Its capacity is reserved, so the locks do not move.
  ArenaVector<Lock, LockSet> locks_;
};

// True if `item` is in [begin_item, end_item), where an empty end_item means no upper bound.
inline bool is_in_range(std::string_view item, std::string_view begin_item, std::string_view end_item) {
  return item >= begin_item && (end_item.empty() || item < end_item);
}

// True if an item that starts with `prefix` can be in [begin_item, end_item).
inline bool is_prefix_in_range(std::string_view prefix, std::string_view begin_item,
                               std::string_view end_item) {
  return begin_item.starts_with(prefix) || is_in_range(prefix, begin_item, end_item);
}

}  // namespace tideline
