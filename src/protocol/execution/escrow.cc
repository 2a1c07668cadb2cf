#include "protocol/execution/escrow.h"

namespace tideline {
namespace {

// Over every outcome of the undecided deltas, if the unconfirmed ones survive.
Interval get_expected_values(const Key& key) {
  const Int128 value = key.versions.get_value().integer;
  const Interval values{value, value};
  if (is_planted(PlantedBug::ignore_undecided_deltas)) return values;
  return key.locks == nullptr ? values : values.widen_interval(key.locks->get_undecided_sums());
}

// Over every outcome of the undecided and the unconfirmed deltas.
Interval get_possible_values(const Key& key) {
  if (is_planted(PlantedBug::escrow_without_dependency)) return get_expected_values(key);
  const DeltaSums& unconfirmed = key.versions.get_trailing_sums();
  return get_expected_values(key).widen_interval(
      {.positive = -unconfirmed.negative, .negative = -unconfirmed.positive});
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
  if (key.versions.get_exact_value().is_present()) return {};
  if (key.versions.has_trailing_deltas()) return {.depends_on_deltas = true};
  if (key.is_locked_against(LockMode::kRead)) return {.is_undecided = true};
  return {.reject_reason = RejectReason::kMissingKey};
}

EscrowResult test_holders(Key& key, int64_t amount) {
  if (key.locks == nullptr || key.locks->permits_amount(get_possible_values(key), amount)) return {};
  return {.is_undecided = !key.locks->permits_amount(get_expected_values(key), amount),
          .depends_on_deltas = true};
}

bool fits_reservations(const Key& key, const Interval& allowed) {
  return key.locks == nullptr ||
         allowed.contains_interval(get_expected_values(key).widen_interval(key.locks->get_reserved_sums()));
}

}  // namespace tideline
