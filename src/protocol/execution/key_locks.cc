#include "protocol/execution/key_locks.h"

#include "base/check.h"

namespace tideline {

void KeyLocks::add_holder(Lock& lock) {
  // One piece may both read a stamped row and put one with the same prefix.
  for (const LockMode held : kLockModes) {
    const HolderList& holders = get_holders(held);
    TIDELINE_CHECK(!are_conflicting(lock.mode, held) || holders.empty() ||
                   holders.front().owner == lock.owner);
  }
  ModeState& state = get_state(lock.mode);
  if (state.holders.empty()) {
    state.last_expected_release = Time::min();
    permitted_values_ = lock.permitted_values;
  }
  state.last_expected_release = std::max(state.last_expected_release, lock.owner->expected_release);
  permitted_values_ = permitted_values_.intersect_interval(lock.permitted_values);
  undecided_.add_amount(lock.amount);
  state.holders.push_back(lock);
  if (!lock.range.is_empty()) locked_ranges_.insert_range(lock.range);
}

void KeyLocks::remove_holder(Lock& lock) {
  lock.unlink();
  if (!lock.range.is_empty()) locked_ranges_.erase_range(lock.range);
  undecided_.remove_amount(lock.amount);
  TIDELINE_CHECK(!get_holders(LockMode::kDelta).empty() ||
                 (undecided_.positive == 0 && undecided_.negative == 0));
}

bool KeyLocks::outranks_holders(const Priority& priority, LockMode mode) const {
  return std::ranges::all_of(kLockModes, [&](LockMode held) {
    return !are_conflicting(mode, held) || std::ranges::all_of(get_holders(held), [&](const Lock& holder) {
      return priority.outranks(holder.owner->priority);
    });
  });
}

Time KeyLocks::get_last_expected_release(LockMode mode) const {
  Time release = Time::min();
  for (const LockMode held : kLockModes) {
    if (are_conflicting(mode, held) && !get_holders(held).empty())
      release = std::max(release, get_state(held).last_expected_release);
  }
  return release;
}

Time KeyLocks::get_first_expected_release(LockMode mode) const {
  Time release = Time::max();
  for (const LockMode held : kLockModes) {
    if (are_conflicting(mode, held) && !get_holders(held).empty())
      release = std::min(release, get_holders(held).front().owner->expected_release);
  }
  return release;
}

bool KeyLocks::permits_amount(const Interval& values, int64_t amount) {
  const HolderList& holders = get_holders(LockMode::kDelta);
  const auto is_permitted = [&] {
    return amount < 0 ? values.low + amount >= permitted_values_.low
                      : values.high + amount <= permitted_values_.high;
  };
  if (holders.empty() || amount == 0 || is_permitted()) return true;
  // The cached interval may be that of holders that have left.
  permitted_values_ = holders.front().permitted_values;
  for (const Lock& holder : holders)
    permitted_values_ = permitted_values_.intersect_interval(holder.permitted_values);
  return is_permitted();
}

bool KeyLocks::record_change() {
  const bool has_waiters =
      !change_waiters_.empty() ||
      std::ranges::any_of(modes_, [](const ModeState& state) { return !state.waiters.empty(); });
  return has_waiters && !std::exchange(has_change_, true);
}

void KeyLocks::take_waiters(WaiterList& ready) {
  has_change_ = false;
  ready.splice(ready.end(), change_waiters_);
  for (const LockMode mode : kLockModes) {
    if (!is_locked_against(mode)) ready.splice(ready.end(), get_state(mode).waiters);
  }
}

}  // namespace tideline
