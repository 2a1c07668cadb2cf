// The fast path of the Evaluator, for a small piece whose only partition has no keys in the overlay. No
// waiter or exact write can affect such a piece, so it runs against the store and its deferred peers, and
// creates no key.
//
// It handles only a piece that passes. In every other case it declines, and the general evaluation decides.
#pragma once

#include <string>
#include <vector>

#include "protocol/execution/piece.h"

namespace tideline {

class KeylessEvaluator {
 public:
  KeylessEvaluator(Overlay& overlay, StoreReader& reader) : overlay_(overlay), reader_(reader) {}

  // True if run_operations may be tried next.
  bool is_eligible(const PieceContent& content, const LockPlan& lock_plan);
  // Appends the effects and results that the general evaluation would, except those of the request id, and
  // sets `evaluation.key_deferral`. Returns false, with partial output, if it declines.
  bool run_operations(const PieceContent& content, bool takes_locks, EffectWriter& effects,
                      std::string& results, Evaluation& evaluation);

 private:
  struct PeerAdd {
    std::string_view item;
    DeferredKeys::State state = DeferredKeys::State::kLocked;
    int64_t amount = 0;
    // The value that the resolved writes of `item` give.
    int64_t base = 0;
    Interval permitted_values;
  };

  // These return false if they decline.
  bool read_peer(DeferredKeys& peer, const PieceContent& content);
  bool run_add(const PieceOperation& add, bool takes_locks, EffectWriter& effects, KeyDeferral& deferral);
  bool run_read(const PieceOperation& read, std::string& results);

  Overlay& overlay_;
  StoreReader& reader_;
  ByteBuffer entry_;
  // These describe the piece that was last eligible.
  bool allows_peers_ = false;
  bool has_peers_ = false;
  std::vector<PeerAdd> peer_adds_;
};

}  // namespace tideline
