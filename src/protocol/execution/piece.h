// The operations of one transaction on one shard, from their arrival until they execute or abort.
#pragma once

#include <forward_list>
#include <memory>

#include "model/partition_set.h"
#include "model/transaction.h"
#include "protocol/execution/evaluation.h"
#include "protocol/execution/scan_buffer.h"
#include "protocol/messages/commit.h"

namespace tideline {

struct PieceOperation : Operation {
  explicit PieceOperation(uint16_t index = 0) : index(index) {}

  bool reads_item() const {
    if (kind == OperationKind::kCheckCondition) return false;
    return !is_range() && (!is_write() || kind == OperationKind::kAdd || kind == OperationKind::kAppend);
  }
  ItemRange get_range() const { return ItemRange::make_range(item, end_item); }

  // In the transaction.
  uint16_t index;
  // The lock that the piece needs on `key`, for all its operations on that key together.
  LockMode mode = LockMode::kRead;
  // An earlier operation without expressions has read or replaced the key's value.
  bool is_value_known = false;
  PartitionName partition_name;
  KeyRef key;
  // The prefix of the stamped puts that could create this item, if it is long enough.
  KeyRef prefix_key;
  // For a scan or a range check.
  ScanBuffer* scan_buffer = nullptr;
};

// False for an operation that validate_transaction refuses and that would break the evaluator.
inline bool is_executable(const Operation& operation, bool allows_look_up) {
  if (operation.kind == OperationKind::kLookUp && (!allows_look_up || operation.item.empty())) return false;
  return !operation.partition.empty();
}

// A partition of this shard in which the piece checks the request id.
struct RequestRow {
  PartitionName partition_name;
  RowRole role = RowRole::kIdPartition;
  // Null during the piece's first evaluation if the row is absent and nothing else uses it.
  KeyRef key;
};

// What the evaluator runs. The views point into the piece's copy of its message.
struct PieceContent {
  // Decodes concatenated pairs of an index and an Operation, which must outlive the piece.
  [[nodiscard]] bool decode_operations(std::string_view bytes);
  bool has_writes() const { return std::ranges::any_of(operations, &Operation::is_write); }
  bool is_within(const PartitionSet& partitions) const;
  // Fills `request_rows` from `request_id` and `operations`.
  void add_request_rows();
  void add_shadow_rows();

  absl::InlinedVector<PieceOperation, 4> operations;
  ShardRequestId request_id;
  // In the order of plan_rows.
  absl::InlinedVector<RequestRow, 2> request_rows;
  // These two describe the rows that the piece stores if it executes.
  uint16_t secondary_row_count = 0;
  bool has_primary_rows = false;
  bool is_look_up = false;
  std::vector<ImportedResult> imports;
  size_t max_result_bytes = kMaxResultBytes;
  // From the origin's compute_home_append_mebibytes.
  uint32_t home_append_mebibytes = 0;

  // PieceLoader maintains the rest.
  bool is_bound = false;
  bool has_expressions = false;
  // The request rows before this index are in memory, and did not answer the send.
  uint32_t loaded_request_row_count = 0;
  // The operations before this index have their rows in memory, and read about loaded_byte_count bytes.
  uint32_t loaded_operation_count = 0;
  size_t loaded_byte_count = 0;
  std::forward_list<ScanBuffer> scan_buffers;
  // Set while Evaluator::load_later_scans has work.
  struct ScanProgress {
    // The scans before this index in `operations` have their rows, and return about entry_byte_count bytes.
    uint32_t position = 0;
    size_t entry_byte_count = 0;
  };
  std::optional<ScanProgress> scan_progress;
};

// How a piece takes part in two-phase locking.
struct LockPlan {
  // Identifies the transaction's claims (PriorityReservations).
  uint64_t get_original_timestamp() const { return priority.start_timestamp + priority_boost_us; }

  Priority priority;
  // If the piece passes, it holds locks for about lock_duration. A decider's piece takes none.
  bool takes_locks = false;
  Duration lock_duration{0};
  // It is that of an origin that decides, which evaluates it again after the votes.
  bool is_preliminary = false;
  // Other pieces of the transaction may hold locks, so its waits can deadlock.
  bool holds_locks_elsewhere = false;
  // If the shard lags, its messages wait until the prepare is durable. A read's vote does not: nothing builds
  // on it, and the wait would prolong the read's locks on other shards.
  bool may_withhold_messages = true;
  // The transaction has other pieces, and none writes.
  bool is_cross_shard_read = false;
  // Transaction::intends_to_write.
  bool intends_to_write = false;
  // By how much the origin has lowered priority.start_timestamp.
  uint32_t priority_boost_us = 0;
};

// Why the scheduler gave up on a piece.
struct PieceAbort {
  Cause cause = Cause::kNone;
  // After Cause::kLockConflict: how long the conflict is expected to last.
  Duration conflict_duration{0};
};

struct WaitState;

class Piece : public Waiter, public ListHook<Piece> {
 public:
  Piece();
  virtual ~Piece();

  // The scheduler calls one of these two, and then destroys the piece.
  virtual void on_evaluated(Evaluation& evaluation) = 0;
  virtual void on_aborted(const PieceAbort& abort) = 0;
  // Replaces on_aborted if the shard has given a partition of the piece away. `child` is its latest child.
  // The origin's retry has a later topology.
  virtual void on_misrouted(ShardId /*child*/) { on_aborted({Cause::kLockConflict}); }
  // The piece has a verdict, but must wait for its start time, an older piece or readers. It is evaluated
  // again later.
  virtual void on_postponed(const Evaluation& /*evaluation*/) {}
  // The piece is about to wait for the first time.
  virtual void on_first_wait() {}
  // The piece has waited for locks, and is about to run again. Its keys may have turned out to be hot, so
  // that it should decide instead of taking locks. Returns false if its attempt must be repeated for that.
  virtual bool renew_lock_plan() { return true; }
  // The piece has waited for at least ProtocolOptions::get_min_reported_wait. `wait` lacks its shard.
  virtual void on_long_wait(const Wait& /*wait*/) {}
  // False if the shard's next leader cannot take over the piece, which is then aborted.
  virtual bool can_forward() const { return true; }

  // Copies the message that asked for the piece.
  void keep_message(const Envelope& envelope, std::string_view fields) {
    envelope_ = envelope;
    fields_.assign_bytes(fields);
  }
  const Envelope& get_envelope() const { return envelope_; }
  std::string_view get_fields() const { return fields_.get_view(); }
  // Returns what the scheduler counts for this piece.
  size_t get_memory_bytes() const { return memory_bytes_; }
  // Returns the copy of `part`, which is a part of the `fields` that keep_message copied.
  std::string_view rebase_view(std::string_view part, std::string_view fields) const {
    return part.empty() ? std::string_view() : get_fields().substr(part.data() - fields.data(), part.size());
  }
  // Fills `content` from a part of the message with `fields`, which keep_message has copied. Returns false if
  // it is malformed.
  [[nodiscard]] bool decode_content(const PieceRequest& request, std::string_view fields);

  SendAddress send;
  PieceContent content;
  LockPlan lock_plan;
  Reservation reservation;

 private:
  friend class Scheduler;

  Envelope envelope_;
  SmallBytes<388> fields_;
  Time deadline_;
  // The piece does not run before this time.
  Time start_time_;
  size_t memory_bytes_ = 0;
  bool is_delayed_by_reader_ = false;
  // Null until the piece first waits.
  std::unique_ptr<WaitState> wait_state_;
};

}  // namespace tideline
