#include "protocol/execution/lock_set.h"

#include "base/check.h"

namespace tideline {
namespace {

std::pair<KeySpace, LockMode> get_lock_type(EffectKind kind) {
  switch (kind) {
    case EffectKind::kRead:
      return {KeySpace::kItem, LockMode::kRead};
    case EffectKind::kReadPrefix:
      return {KeySpace::kPrefix, LockMode::kRead};
    case EffectKind::kReadRange:
      return {KeySpace::kRanges, LockMode::kRead};
    case EffectKind::kReadRequest:
      return {KeySpace::kRequest, LockMode::kRead};
    case EffectKind::kPut:
      return {KeySpace::kItem, LockMode::kWrite};
    case EffectKind::kAdd:
      return {KeySpace::kItem, LockMode::kDelta};
    case EffectKind::kStampedPut:
      return {KeySpace::kPrefix, LockMode::kDelta};
    case EffectKind::kShadowRequest:
      return {KeySpace::kShadowRequest, LockMode::kWrite};
    case EffectKind::kRequest:
    case EffectKind::kCopiedRequest:
      break;
  }
  return {KeySpace::kRequest, LockMode::kWrite};
}

}  // namespace

LockSet::LockSet(Overlay& overlay, const EffectList& effects, const std::optional<KeyDeferral>& key_deferral,
                 const LockOwner& owner)
    : overlay_(overlay), effects_(effects), owner_(owner) {
  if (key_deferral.has_value()) {
    overlay.get_deferred_keys().add_user(*this, *key_deferral);
  } else {
    create_keys();
  }
}

void LockSet::create_keys() {
  locks_.reserve(effects_.count);
  const bool is_valid = visit_effects(effects_, [&](const Effect& effect, uint64_t partition_hash) {
    const auto [space, mode] = get_lock_type(effect.kind);
    if (mode == LockMode::kRead && is_planted(PlantedBug::skip_read_locks)) return;
    KeyRef key =
        Overlay::find_or_create_key(overlay_.find_or_create_partition(effect.partition, partition_hash),
                                    space, space == KeySpace::kRanges ? "" : effect.item);
    KeyLocks& key_locks = key->find_or_create_locks();
    locks_.push_back(
        {std::move(key),
         {.owner = &owner_,
          .mode = mode,
          .amount = effect.amount,
          .permitted_values = get_permitted_values(effect),
          .range = space == KeySpace::kRanges ? ItemRange::make_range(effect.item, effect.end_item)
                                              : ItemRange()}});
    key_locks.add_holder(locks_.back().lock);
  });
  TIDELINE_CHECK(is_valid);
}

LockSet::~LockSet() {
  for (auto& [key, lock] : locks_) {
    key->locks->remove_holder(lock);
    overlay_.notify_waiters(*key);
  }
}

}  // namespace tideline
