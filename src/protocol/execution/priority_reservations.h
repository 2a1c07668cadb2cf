// Orders the interactive transactions that compete for a key. An intent (write_intents.h) delays every
// writer, so it is too short for a slow transaction, and a key has only one. A read with an intent therefore
// also leaves a claim. It lasts longer and through failed commits, but delays only the much younger writers
// that check the key's value, as the commits of interactive transactions do. Claims affect fairness only.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>

#include "protocol/execution/piece.h"

namespace tideline {

class PriorityReservations {
 public:
  struct Blocker {
    Key* key = nullptr;
    Time expiry;
  };

  explicit PriorityReservations(Overlay& overlay) : overlay_(overlay) {}

  // Returns a claim that `piece` must wait for. It is older than the piece by more than `lifetime`.
  std::optional<Blocker> find_blocker(const Piece& piece, Time now, Duration lifetime) const;
  // `piece` has been evaluated. It renews the claims of its transaction, and creates them if it intends to
  // write.
  void renew_claims(const Piece& piece, Time now, Duration lifetime);
  // The writes of a transaction with `start_timestamp` are decided. That ends its claims on their keys.
  void record_commit(const EffectList& effects, uint64_t start_timestamp);
  void remove_expired_claims(Time now);
  bool is_empty() const { return keys_.empty(); }

 private:
  struct Claim {
    Time expiry;
    // It delays nobody after this time, unless a write of the key makes its transaction start again.
    Time max_expiry;
    // ClaimedKey::write_count when max_expiry was set.
    uint64_t write_count = 0;
    // A hash of the bounds of the first read. A scan with other bounds continues an attempt.
    size_t first_read_hash = 0;
  };
  struct ClaimedKey {
    KeyRef key;
    // By Priority::start_timestamp.
    absl::btree_map<uint64_t, Claim> claims;
    uint64_t write_count = 0;
  };
  struct Expiry {
    Time time;
    const Key* key = nullptr;
    uint64_t start_timestamp = 0;
  };

  Overlay& overlay_;
  // The claim of a scan is on the partition's range key.
  absl::flat_hash_map<const Key*, ClaimedKey> keys_;
  // In about ascending order. An entry's claim may have been renewed or removed.
  std::deque<Expiry> expiries_;
};

}  // namespace tideline
