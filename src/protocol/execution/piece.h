// The operations of one transaction on one shard, from their arrival until they execute or abort.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "model/transaction.h"
#include "protocol/execution/overlay.h"
#include "protocol/execution/scan_loader.h"
#include "protocol/records/effects.h"

namespace tideline {

// Sets amounts aside for a piece that has a provisional answer but has not run (LockState::reserved).
class Reservation {
 public:
  Reservation() = default;
  Reservation(Reservation&&) = default;
  Reservation& operator=(Reservation&& other) noexcept {
    amounts_.swap(other.amounts_);
    return *this;
  }
  ~Reservation() {
    for (const auto& [key, amount] : amounts_) key->lock_state->reserved.remove_amount(amount);
  }

  void reserve_amount(Key& key, int64_t amount) {
    key.get_lock_state().reserved.add_amount(amount);
    amounts_.emplace_back(KeyRef(key), amount);
  }

 private:
  std::vector<std::pair<KeyRef, int64_t>> amounts_;
};

// What a piece does if it runs now. Evaluating a piece changes no data.
struct Evaluation {
  enum class Status : uint8_t {
    // `verdict` says whether the piece passed or was rejected.
    kExecuted,
    // `verdict` answers a resend or a look-up, and there are no effects.
    kStored,
    // The piece must wait for `blocker`: for a read, for conflicting locks, for enough undecided deltas to
    // determine a bound, or for a write that it must not build on.
    kLoading,
    kLocked,
    kUndecided,
    kUnconfirmed,
  };

  // Makes `amounts` count against later provisional answers.
  Reservation reserve_amounts() const {
    Reservation reservation;
    for (const auto& [key, amount] : amounts) reservation.reserve_amount(*key, amount);
    return reservation;
  }

  Status status = Status::kExecuted;
  Key* blocker = nullptr;
  LockMode blocked_mode = LockMode::kWrite;

  Verdict verdict;
  bool is_duplicate = false;
  // Of the unconfirmed writes that the piece observed.
  DependencyVector dependencies;
  EffectList effects;
  // The net delta of each key, and whether their bounds also hold after all reserved amounts.
  std::vector<std::pair<Key*, int64_t>> amounts;
  bool fits_reservations = true;
  // Only for a piece that has passed.
  std::optional<SoleUse> sole_use;
};

struct PieceOperation : Operation {
  explicit PieceOperation(uint16_t index = 0) : index(index) {}

  // True for an operation that conflicts with deltas.
  bool is_exact() const { return kind != OperationKind::kAdd && kind != OperationKind::kStampedPut; }
  bool reads_item() const {
    return !is_range() && (!is_write() || kind == OperationKind::kAdd || kind == OperationKind::kAppend);
  }

  // In the transaction.
  uint16_t index;
  uint64_t partition_hash = 0;
  KeyRef key;
  // The prefix of the stamped puts that could create this item, if it is long enough.
  KeyRef prefix_key;
  std::unique_ptr<ScanBuffer> scan;
};

// False for an operation that validate_transaction refuses and that would break the evaluator.
inline bool is_executable(const Operation& operation, bool allows_look_up) {
  if (operation.kind == OperationKind::kLookUp && (!allows_look_up || operation.item.empty())) return false;
  return !operation.partition.empty() && (!operation.is_range() || operation.limit > 0);
}

// The first operations of a piece, whose keys are loaded.
struct LoadProgress {
  uint32_t operation_count = 0;
  // The bytes that they read. A key may count more than once.
  uint32_t byte_count = 0;
};

struct Piece : Waiter, ListHook<Piece> {
  // The scheduler calls one of these two, and then destroys the piece.
  virtual void on_evaluated(Evaluation& evaluation) = 0;
  virtual void on_aborted(Cause cause) = 0;
  // The piece passed, but a drain postpones it.
  virtual void on_postponed(Evaluation& /*evaluation*/) {}
  virtual ~Piece() = default;

  // Copies the message that asked for the piece.
  void keep_message(const Envelope& message_envelope, std::string_view fields) {
    envelope = message_envelope;
    field_bytes.assign_bytes(fields);
  }
  std::string_view get_fields() const { return field_bytes.get_view(); }
  // Returns the copy of `part`, which is a part of the `fields` that keep_message copied.
  std::string_view find_copy(std::string_view part, std::string_view fields) const {
    return get_fields().substr(part.data() - fields.data(), part.size());
  }
  // Decodes concatenated pairs of an index and an Operation, which must outlive the piece.
  [[nodiscard]] bool decode_operations(std::string_view bytes);

  // The message that asked for the piece. Its operations point into field_bytes.
  Envelope envelope;
  SmallBytes<388> field_bytes;
  absl::InlinedVector<PieceOperation, 4> operations;
  // Set at the origin of a writing transaction, and for a look-up. It is in the first operation's partition.
  std::string_view request_id;
  uint64_t digest = 0;
  KeyRef request_key;
  bool is_look_up = false;
  // Only the request id is evaluated, because another piece was rejected or this is a look-up.
  bool skips_operations = false;
  size_t max_result_bytes = 0;
  LoadProgress load_progress;

  SendAddress send;
  uint64_t age = 0;
  // If it passes, it holds locks for about lock_duration.
  bool takes_locks = false;
  Duration lock_duration{0};
  // Other pieces of the transaction may hold locks, so its waits can deadlock.
  bool holds_locks_elsewhere = false;
  Reservation reservation;

  // The scheduler's state.
  Time deadline;
  // What it waits for, which is reported if `deadline` passes.
  Cause timeout_cause = Cause::kLockTimeout;
  bool was_postponed = false;
  bool has_waited = false;
  // One key of each partition that it drains, and the key that it waits for.
  std::vector<KeyRef> drained_keys;
  KeyRef blocker;
};

}  // namespace tideline
