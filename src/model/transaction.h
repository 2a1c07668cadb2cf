// A transaction as the protocol receives it. These structs do not own their bytes.
#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "model/answer.h"
#include "model/limits.h"
#include "model/snapshot_read.h"
#include "model/topology.h"
#include "model/value.h"

namespace tideline {

enum class OperationKind : uint8_t {
  kGet,
  kScan,
  kPut,
  kDelete,
  kAppend,
  kAdd,
  // Writes `value` under item + commit stamp + operation index. The same transaction does not see the row.
  kStampedPut,
  kCheckEquals,
  kCheckExists,
  kCheckAbsent,
  // Passes if a scan with the same parameters returns exactly `expected_entries`.
  kCheckRange,
  // Returns the stored outcome of the request id `item`. It is the only operation of its transaction.
  kLookUp,
  // Passes unless its expression of ExpressionRole::kCondition is 0. It has a partition, but no item.
  kCheckCondition,
  kLast = kCheckCondition,
};

struct Operation {
  // Precedes the expressions in the encoding. No OperationKind has this value.
  static constexpr uint8_t kExpressionMarker = 0x7F;
  // Likewise for `is_history`.
  static constexpr uint8_t kHistoryMarker = 0x7E;

  OperationKind kind = OperationKind::kGet;
  std::string_view partition;
  // For kScan and kCheckRange, the inclusive lower bound.
  std::string_view item;
  // kPut, kStampedPut and kCheckEquals: bytes or an integer. kAppend: bytes.
  Value value;

  // kAdd. `min` and `max` bound the result.
  int64_t amount = 0;
  bool has_min = false;
  bool has_max = false;
  bool must_exist = false;
  int64_t min = 0;
  int64_t max = 0;

  // kScan and kCheckRange. `end_item` is the exclusive upper bound; empty means none.
  std::string_view end_item;
  // 0 means the whole range, which is rejected if it has more than kMaxScanLimit entries.
  uint32_t limit = 0;
  bool is_reverse = false;
  std::string_view expected_entries;

  // Concatenated Expressions, which stand for the fields of their roles (see computed_operation.h).
  std::string_view expressions;
  // kPut: the item is a copy of one that a stamped put created.
  bool is_history = false;

  bool is_check() const {
    return (kind >= OperationKind::kCheckEquals && kind <= OperationKind::kCheckRange) ||
           kind == OperationKind::kCheckCondition;
  }
  // True for an operation that conflicts with deltas.
  bool is_exact() const {
    return kind != OperationKind::kAdd && kind != OperationKind::kStampedPut &&
           kind != OperationKind::kCheckCondition;
  }
  bool is_range() const { return kind == OperationKind::kScan || kind == OperationKind::kCheckRange; }
  bool is_write() const { return kind >= OperationKind::kPut && kind <= OperationKind::kStampedPut; }
  // True if a snapshot read may have it.
  bool is_plain_read() const {
    return !is_write() && kind <= OperationKind::kCheckRange && expressions.empty();
  }
  bool has_value() const {
    return kind == OperationKind::kPut || kind == OperationKind::kAppend ||
           kind == OperationKind::kStampedPut || kind == OperationKind::kCheckEquals;
  }
  // Returns how many rows a scan or a range check must see. Without a limit, that is one more than it may
  // return.
  size_t get_row_limit() const { return limit == 0 ? kMaxScanLimit + 1 : limit; }
  // For kCheckEquals, kCheckExists and kCheckAbsent.
  bool accepts_value(const Value& actual) const {
    if (kind == OperationKind::kCheckEquals) return actual == value;
    return actual.is_present() == (kind == OperationKind::kCheckExists);
  }

  void visit_fields(auto& visit) {
    // Stored digests cover these bytes, so an operation without expressions must keep its encoding.
    if (visit.has_marker(kExpressionMarker, !expressions.empty())) visit(expressions);
    if (visit.has_marker(kHistoryMarker, is_history)) visit(is_history);
    visit(kind, partition, item);
    if (has_value()) visit(value);
    if (is_range()) visit(end_item, limit, is_reverse, expected_entries);
    if (kind != OperationKind::kAdd) return;
    visit(amount, must_exist, has_min, has_max);
    if (has_min) visit(min);
    if (has_max) visit(max);
  }
};

// Where the caller promises that no other request has the same request id.
enum class IdScope : uint8_t {
  kGlobal,
  // Only among the requests with the same Transaction::id_partition.
  kPartition,
  kLast = kPartition,
};

struct Transaction {
  // Required if an operation writes, and otherwise ignored.
  std::string_view request_id;
  // Answer::age of an earlier aborted send of this request, or 0. Older requests win lock conflicts.
  uint64_t age = 0;
  std::vector<Operation> operations;
  // A partition that stores `request_id`, whether or not an operation touches it (protocol/request_id). It
  // may be empty, and is not part of the request's digest.
  std::string_view id_partition;
  // A rejection is not stored, so the request id stays free for other operations. It is not part of the
  // digest.
  bool discards_rejection = false;
  // A snapshot read has only gets, scans and checks. Some have no operations: see ReadMode.
  ReadOptions read_options;
  // For a strict read: the caller will write what it reads, with the same `age`. Younger writers of those
  // keys wait for that, for at most two round trips.
  bool intends_to_write = false;
  // Unless it is kNone, no operation runs: a send that does not find its id stored is rejected with these two
  // values. They are not part of the digest.
  RejectReason reject_reason = RejectReason::kNone;
  uint16_t failed_operation = 0;
  // The highest clock among the client's tokens, or 0. The stamp exceeds it. It is not part of the digest.
  uint64_t token_clock = 0;
  // It is not part of the digest.
  IdScope id_scope = IdScope::kGlobal;
  // See get_request_time. It is not part of the digest.
  uint64_t request_time = 0;

  // `read_options` comes first, so that a worker can route the encoding.
  TIDELINE_FIELDS(read_options, request_id, age, operations, id_partition, discards_rejection,
                  intends_to_write, reject_reason, failed_operation, token_clock, id_scope, request_time)
};

// Returns the shard whose worker is the fastest gateway for the valid `transaction`.
ShardId find_first_shard(const Topology& topology, const Transaction& transaction);

// Returns InvalidArgument, with the field, the value and the limit, if `transaction` is malformed.
absl::Status validate_transaction(const Transaction& transaction);

}  // namespace tideline
