#pragma once

#include "base/object_memory.h"
#include "protocol/execution/overlay.h"
#include "protocol/records/effects.h"

namespace tideline {

// Returns the values of its key that the bounds of `add` permit while its own amount is undecided.
inline Interval get_permitted_values(const Effect& add) {
  return {Int128{add.min_before} + std::min<int64_t>(add.amount, 0),
          Int128{add.max_before} + std::max<int64_t>(add.amount, 0)};
}

// The locks of one prepared piece, which it holds until this object is destroyed.
class LockSet final : public DeferredKeys {
 public:
  // The locks must not conflict with any holder, and the bytes of `effects` must outlive this object.
  LockSet(Overlay& overlay, const EffectList& effects, const std::optional<KeyDeferral>& key_deferral,
          const LockOwner& owner);
  ~LockSet() override;

  // Returns null unless the keys are still deferred.
  const KeyDeferral* get_key_deferral() const { return is_deferred() ? &deferral : nullptr; }
  Contents get_contents() const override { return {State::kLocked, effects_}; }

 private:
  struct HeldLock {
    KeyRef key;
    Lock lock;
  };

  void create_keys() override;

  Overlay& overlay_;
  EffectList effects_;
  LockOwner owner_;
  // Its capacity is reserved, so the locks do not move.
  ArenaVector<HeldLock, LockSet> locks_;
};

}  // namespace tideline
