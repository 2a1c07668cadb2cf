// Tests adds against every value that a key can take, so that they neither wait for nor depend on each other.
#pragma once

#include "model/answer.h"
#include "model/transaction.h"
#include "protocol/execution/overlay.h"

namespace tideline {

struct EscrowResult {
  // The result turns on undecided deltas, so the add must wait.
  bool is_undecided = false;
  // The result holds only if the key's unconfirmed deltas survive.
  bool depends_on_deltas = false;
  // kNone if the add passes.
  RejectReason reject_reason = RejectReason::kNone;
};

// Returns the values before the piece for which `add` passes, after earlier adds that total `offset`.
Interval get_allowed_values(const Operation& add, Int128 offset);
// Returns why `add` fails for all of `values`, or kNone if it passes for some.
RejectReason find_violation(const Operation& add, const Interval& allowed, const Interval& values);

// The following take a key with an integer or absent value.
EscrowResult test_bounds(const Key& key, const Operation& add, const Interval& allowed);
EscrowResult test_existence(const Key& key);
// Tests that `amount` breaks the bounds of no undecided add. The result is never a rejection.
EscrowResult test_holders(Key& key, int64_t amount);
// True if `allowed` also holds after the key's reserved amounts.
bool fits_reservations(const Key& key, const Interval& allowed);

// Only a lock needs `allowed_values`, those of the key before `amount`.
inline Effect make_add_effect(std::string_view partition, std::string_view item, int64_t amount,
                              const Interval& allowed_values) {
  return {.kind = EffectKind::kAdd,
          .partition = partition,
          .item = item,
          .amount = amount,
          .min_before = static_cast<int64_t>(allowed_values.low),
          .max_before = static_cast<int64_t>(allowed_values.high)};
}

}  // namespace tideline
