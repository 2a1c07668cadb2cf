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
    case EffectKind::kPut:
      return {KeySpace::kItem, LockMode::kWrite};
    case EffectKind::kAdd:
      return {KeySpace::kItem, LockMode::kDelta};
    case EffectKind::kStampedPut:
      return {KeySpace::kPrefix, LockMode::kDelta};
    case EffectKind::kRequest:
      break;
  }
  return {KeySpace::kRequest, LockMode::kWrite};
}

}  // namespace

LockSet::LockSet(Overlay& overlay, const EffectList& effects, uint64_t age, Time expected_release)
    : overlay_(overlay), age_(age), expected_release_(expected_release), locks_(effects.count) {
  Lock* next_lock = locks_.data();
  TIDELINE_CHECK(visit_effects(effects, [&](const Effect& effect, uint64_t partition_hash) {
    const auto [space, mode] = get_lock_type(effect.kind);
    if (mode == LockMode::kRead && is_planted(PlantedBug::skip_read_locks)) return;
    Lock& lock = *next_lock++;
    lock.key = overlay.get_key(effect.partition, partition_hash, space,
                               space == KeySpace::kRanges ? "" : effect.item);
    lock.set = this;
    lock.mode = mode;
    lock.amount = effect.amount;
    // The interval of the key includes this lock's own amount, which its bounds do not.
    lock.floor = Int128{effect.min_before} + std::min<int64_t>(effect.amount, 0);
    lock.ceiling = Int128{effect.max_before} + std::max<int64_t>(effect.amount, 0);
    lock.begin_item = effect.item;
    lock.end_item = effect.end_item;

    LockState& state = lock.key->get_lock_state();
    state.floor = state.holders.empty() ? lock.floor : std::max(state.floor, lock.floor);
    state.ceiling = state.holders.empty() ? lock.ceiling : std::min(state.ceiling, lock.ceiling);
    state.holders.push_back(lock);
    ++state.counts[static_cast<size_t>(mode)];
    state.undecided.add(lock.amount);
  }));
}

void LockSet::prefetch_keys() const {
  for (const Lock& lock : locks_) prefetch_object(lock.key.get());
  for (const Lock& lock : locks_) {
    if (lock.key.get() == nullptr) break;
    prefetch_object(lock.key->partition);
    prefetch_object(lock.key->lock_state.get());
  }
}

LockSet::~LockSet() {
  for (Lock& lock : locks_) {
    if (lock.key.get() == nullptr) break;
    LockState& state = *lock.key->lock_state;
    lock.unlink();
    --state.counts[static_cast<size_t>(lock.mode)];
    state.undecided.remove(lock.amount);
    overlay_.notify_waiters(*lock.key);
  }
}

}  // namespace tideline
