// Keeps an interactive transaction from starving. Its reads take no locks, so on a hot key younger
// transactions could change what it has read before each of its commits. A read of a late attempt therefore
// leaves an intent on its keys, and younger writers wait until the reader commits or the intent expires.
// Intents affect fairness only.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "protocol/execution/piece.h"

namespace tideline {

class WriteIntents {
 public:
  struct Intent {
    KeyRef key;
    uint64_t start_timestamp = 0;
    // Further reads of its transaction renew `expiry`, but not this.
    Time first_expiry;
    Time expiry;

    // Returns when a writer stops waiting. `writer_deadline` is one lifetime of an intent after its start.
    Time get_wait_end(Time writer_deadline) const {
      return std::min(expiry, std::max(first_expiry, writer_deadline));
    }
  };

  explicit WriteIntents(Overlay& overlay) : overlay_(overlay) {}

  // Returns an intent of an older transaction on a key that `piece` writes, or null. It omits those that the
  // piece has waited long enough for.
  const Intent* find_older_intent(const Piece& piece, Time writer_deadline, Time now) const;
  bool is_empty() const { return intents_.empty(); }
  // `piece` is about to run. Its reads leave intents until `expiry` if it asks for them, and its writes end
  // those on their keys.
  void record_piece(const Piece& piece, Time expiry) {
    if (piece.lock_plan.intends_to_write || !intents_.empty()) update_intents(piece, expiry);
  }
  void remove_expired_intents(Time now);

 private:
  void update_intents(const Piece& piece, Time expiry);
  void remove_intent(const Key* key);

  Overlay& overlay_;
  // Only the oldest intent of each key. That of a scan is on the partition's range key, and covers the whole
  // partition.
  absl::flat_hash_map<const Key*, Intent> intents_;
  // In about ascending order. An entry's intent may have been replaced or removed.
  std::deque<std::pair<Time, const Key*>> expiries_;
};

}  // namespace tideline
