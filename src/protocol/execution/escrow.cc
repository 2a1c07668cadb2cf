#include "protocol/execution/escrow.h"

namespace tideline {
namespace {

Interval widen_interval(const Interval& values, const DeltaSums& sums) {
  return {values.low + sums.negative, values.high + sums.positive};
}

// Over every outcome of the undecided deltas, if the unconfirmed ones survive.
Interval get_expected_values(const Key& key) {
  const Int128 value = key.get_value().integer;
  if (key.lock_state == nullptr || is_planted(PlantedBug::ignore_undecided_deltas)) return {value, value};
  return widen_interval({value, value}, key.lock_state->undecided);
}

// Over every outcome of the undecided and the unconfirmed deltas.
Interval get_possible_values(const Key& key) {
  if (is_planted(PlantedBug::escrow_without_dependency)) return get_expected_values(key);
  return widen_interval(get_expected_values(key),
                        {.positive = -key.deltas.negative, .negative = -key.deltas.positive});
}

}  // namespace

Interval get_allowed_values(const Operation& add, Int128 offset) {
  const Int128 total = offset + add.amount;
  return {(add.has_min ? add.min : INT64_MIN) - total, (add.has_max ? add.max : INT64_MAX) - total};
}

RejectReason find_violation(const Operation& add, const Interval& allowed, const Interval& values) {
  if (values.high < allowed.low) return add.has_min ? RejectReason::kBelowMin : RejectReason::kOverflow;
  if (values.low > allowed.high) return add.has_max ? RejectReason::kAboveMax : RejectReason::kOverflow;
  return RejectReason::kNone;
}

EscrowResult test_bounds(const Key& key, const Operation& add, const Interval& allowed) {
  for (const bool depends_on_deltas : {false, true}) {
    const Interval values = depends_on_deltas ? get_expected_values(key) : get_possible_values(key);
    const RejectReason reason = find_violation(add, allowed, values);
    if (reason != RejectReason::kNone || allowed.contains_interval(values))
      return {false, depends_on_deltas, reason};
  }
  return {.is_undecided = true};
}

EscrowResult test_existence(const Key& key) {
  if (key.get_exact_value().is_present()) return {};
  if (key.delta_count > 0) return {.depends_on_deltas = true};
  if (key.is_locked_against(LockMode::kRead)) return {.is_undecided = true};
  return {.reject_reason = RejectReason::kMissingKey};
}

EscrowResult test_holders(Key& key, int64_t amount) {
  if (key.lock_state == nullptr || key.lock_state->holders.empty() || amount == 0) return {};
  LockState& state = *key.lock_state;
  const auto fits = [&](const Interval& values) {
    return amount < 0 ? values.low + amount >= state.floor : values.high + amount <= state.ceiling;
  };
  if (fits(get_possible_values(key))) return {};
  // The cached limits may be those of holders that have left.
  state.floor = state.holders.front().floor;
  state.ceiling = state.holders.front().ceiling;
  for (const Lock& holder : state.holders) {
    state.floor = std::max(state.floor, holder.floor);
    state.ceiling = std::min(state.ceiling, holder.ceiling);
  }
  if (fits(get_possible_values(key))) return {};
  return {.is_undecided = !fits(get_expected_values(key)), .depends_on_deltas = true};
}

bool fits_reservations(const Key& key, const Interval& allowed) {
  return key.lock_state == nullptr ||
         allowed.contains_interval(widen_interval(get_expected_values(key), key.lock_state->reserved));
}

}  // namespace tideline
