// What a piece does if it runs now.
#pragma once

#include <optional>
#include <vector>

#include "model/answer.h"
#include "protocol/execution/overlay.h"
#include "protocol/records/effects.h"
#include "protocol/request_id/finding.h"

namespace tideline {

// An evaluator keeps buffers up to this size for its next evaluation.
constexpr size_t kMaxRetainedBufferBytes = size_t{256} << 10;

// Sets amounts aside for a piece that has a provisional answer but has not run (KeyLocks::reserve_amount).
class Reservation {
 public:
  Reservation() = default;
  Reservation(Reservation&&) = default;
  Reservation& operator=(Reservation&& other) noexcept {
    amounts_.swap(other.amounts_);
    return *this;
  }
  ~Reservation() {
    for (const auto& [key, amount] : amounts_) key->locks->release_amount(amount);
  }

  void reserve_amount(Key& key, int64_t amount) {
    key.find_or_create_locks().reserve_amount(amount);
    amounts_.emplace_back(KeyRef(key), amount);
  }

 private:
  std::vector<std::pair<KeyRef, int64_t>> amounts_;
};

struct Evaluation {
  enum class Status : uint8_t {
    // `verdict` says whether the piece passed or was rejected.
    kExecuted,
    // `verdict` comes from the row of the request id, or from its absence in a look-up. The only possible
    // effect is that of has_empty_id_partition.
    kStored,
    // The piece must wait for a read of `blocker` from the store.
    kLoading,
    // The piece must wait for the holders of `blocker` that conflict with `blocked_mode`.
    kLocked,
    // The piece must wait until enough deltas of `blocker` are decided to determine a bound.
    kUndecided,
    // The piece must wait for a write of `blocker` that it should not build on.
    kUnconfirmed,
    // The piece must wait until the leader has logged ExpiryCheck::requested_scope.
    kAwaitingScope,
    // The piece reads the time, which the leader does not know. It must abort.
    kTimeUnknown,
  };

  bool is_blocked() const { return status != Status::kExecuted && status != Status::kStored; }
  bool has_passed() const { return status == Status::kExecuted && verdict.outcome == Outcome::kCommitted; }
  // Makes `amounts` count against later provisional answers.
  Reservation reserve_amounts() const {
    Reservation reservation;
    for (const auto& [key, amount] : amounts) reservation.reserve_amount(*key, amount);
    return reservation;
  }

  Status status = Status::kExecuted;
  Key* blocker = nullptr;
  LockMode blocked_mode = LockMode::kWrite;
  // With kLocked: the piece would pass but for read locks, and its results and amounts are set.
  bool waits_only_for_readers = false;
  // With kStored: that of the row which answers.
  Finding finding = Finding::kNone;
  // See is_conflict_conclusive.
  bool has_conclusive_conflict = false;
  // The send's id_partition is on this shard, and has no row. The first EffectKind::kRequest names that row.
  bool has_empty_id_partition = false;

  Verdict verdict;
  // Of the unconfirmed writes that the piece observed.
  DependencyVector dependencies;
  EffectList effects;
  // The size of the values that appends have built, and the index of the last append that ran.
  size_t appended_byte_count = 0;
  uint16_t last_append = 0;
  // The net delta of each key that is in the overlay, and whether their bounds also hold after all reserved
  // amounts.
  std::vector<std::pair<Key*, int64_t>> amounts;
  bool fits_reservations = true;
  // One of its writes could not resolve before an earlier write of the same key.
  bool has_blocked_writes = false;
  // Only for a piece that has passed.
  std::optional<KeyDeferral> key_deferral;
};

}  // namespace tideline
