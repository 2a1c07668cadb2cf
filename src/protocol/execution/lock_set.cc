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
    case EffectKind::kVersion1Add:
      return {KeySpace::kItem, LockMode::kDelta};
    case EffectKind::kStampedPut:
      return {KeySpace::kPrefix, LockMode::kDelta};
    case EffectKind::kRequest:
      break;
  }
  return {KeySpace::kRequest, LockMode::kWrite};
}

}  // namespace

LockSet::LockSet(Overlay& overlay, const EffectList& effects, std::optional<SoleUse> sole_use, uint64_t age,
                 Time expected_release)
    : overlay_(overlay),
      effects_(effects),
      sole_use_(std::move(sole_use)),
      age_(age),
      expected_release_(expected_release) {
  if (sole_use_.has_value()) {
    overlay.defer_keys(*this, sole_use_->partition_hash);
  } else {
    create_keys();
  }
}

void LockSet::create_keys() {
  locks_.reserve(effects_.count);
  TIDELINE_CHECK(visit_effects(effects_, [&](const Effect& effect, uint64_t partition_hash) {
    const auto [space, mode] = get_lock_type(effect.kind);
    if (mode == LockMode::kRead && is_planted(PlantedBug::skip_read_locks)) return;
    Lock& lock = locks_.emplace_back();
    lock.key = Overlay::get_key(overlay_.get_partition(effect.partition, partition_hash), space,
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
    state.undecided.add_amount(lock.amount);
  }));
}

LockSet::~LockSet() {
  for (Lock& lock : locks_) {
    LockState& state = *lock.key->lock_state;
    lock.unlink();
    --state.counts[static_cast<size_t>(lock.mode)];
    state.undecided.remove_amount(lock.amount);
    overlay_.notify_waiters(*lock.key);
  }
}

}  // namespace tideline
