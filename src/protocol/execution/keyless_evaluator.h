// The fast path of the Evaluator, for a small piece whose only partition has nothing in the overlay. No lock,
// unresolved write or waiter can affect such a piece, so it runs against the store and creates no key.
//
// It handles only a piece that passes. In every other case it declines, and the general evaluation decides.
#pragma once

#include <string>

#include "protocol/execution/piece.h"

namespace tideline {

class KeylessEvaluator {
 public:
  KeylessEvaluator(const Overlay& overlay, StoreReader& reader) : overlay_(overlay), reader_(reader) {}

  // True if run_operations may be tried.
  bool is_eligible(const PieceContent& content, const LockPlan& lock_plan) const;
  // Appends the effects and results that the general evaluation would, except those of the request id, and
  // sets `evaluation.exclusive_access`. Returns false, with partial output, if it declines.
  bool run_operations(const PieceContent& content, bool takes_locks, EffectWriter& effects,
                      std::string& results, Evaluation& evaluation);

 private:
  // These return false if they decline.
  bool run_add(const PieceOperation& add, bool takes_locks, EffectWriter& effects,
               DeltaResults& delta_results);
  bool run_read(const PieceOperation& read, std::string& results);

  const Overlay& overlay_;
  StoreReader& reader_;
  ByteBuffer entry_;
};

}  // namespace tideline
