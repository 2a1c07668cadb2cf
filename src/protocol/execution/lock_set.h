#pragma once

#include "base/object_memory.h"
#include "protocol/execution/overlay.h"
#include "protocol/records/effects.h"

namespace tideline {

// The locks of one prepared piece, which it holds until this object is destroyed.
class LockSet final : public DeferredKeys {
 public:
  // The locks must not conflict with any holder, and the bytes of `effects` must outlive this object.
  LockSet(Overlay& overlay, const EffectList& effects,
          std::optional<ExclusivePartitionAccess> exclusive_access, const LockOwner& owner);
  ~LockSet() override;

  // Returns null unless the piece is still alone in its partition.
  const ExclusivePartitionAccess* get_exclusive_access() const {
    return is_deferred() ? &*exclusive_access_ : nullptr;
  }

 private:
  struct HeldLock {
    KeyRef key;
    Lock lock;
  };

  void create_keys() override;

  Overlay& overlay_;
  EffectList effects_;
  std::optional<ExclusivePartitionAccess> exclusive_access_;
  LockOwner owner_;
  // Its capacity is reserved, so the locks do not move.
  ArenaVector<HeldLock, LockSet> locks_;
};

}  // namespace tideline
