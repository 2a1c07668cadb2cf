// Where a send checks and stores its request id (docs/applications/request-ids.md).
//
// It checks id_partition and every partition that it touches. If it executes, it stores a global id in
// id_partition, the first operation's partition and every written one, and an id of IdScope::kPartition in
// id_partition alone. It locks all these rows, so overlapping sends behave as they would in some order.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "base/byte_comparison.h"
#include "model/transaction.h"
#include "protocol/request_id/stored_row.h"

namespace tideline {

// What one shard must know about the request id of a send, besides its own operations. It is empty for a
// read.
struct ShardRequestId {
  bool compares_digests() const { return !id_partition.empty() || !first_partition.empty(); }

  std::string_view id;
  IdScope scope = IdScope::kGlobal;
  // The transaction has an id_partition, on any shard.
  bool has_id_partition = false;
  // Its first operation is a check of a guard item, as in the sends of a library's `transact`.
  bool starts_with_guard = false;
  // Transaction::id_partition and the partition of the first operation. Each is empty on the other shards.
  std::string_view id_partition;
  std::string_view first_partition;
  // If compares_digests(): the encoded operations of the whole transaction. A stored digest can only be
  // compared by computing it again with its own salt.
  std::string_view digest_input;
  // Transaction::request_time.
  uint64_t declared_time = 0;

  void visit_fields(auto& visit) {
    visit(id);
    if (!id.empty())
      visit(scope, has_id_partition, starts_with_guard, id_partition, first_partition, digest_input,
            declared_time);
  }
};

// Why a send reads a row. A partition has the first role that applies to it.
enum class RowRole : uint8_t {
  kIdPartition,
  kFirstPartition,
  kWrittenPartition,
  kReadPartition,
  // The RowKind::kShadowRequest row of a partition that has one of the roles above.
  kShadow,
  // The only row of a look-up.
  kLookUp,
};

constexpr bool compares_digest(RowRole role) { return role <= RowRole::kFirstPartition; }

// Release 0.2.0 left a shadow row in each written partition that did not store an id with an id_partition.
constexpr bool checks_shadow_rows(IdScope scope) { return scope == IdScope::kGlobal; }

// Returns none if a send that executes only checks the row.
constexpr std::optional<RequestRowKind> find_stored_kind(RowRole role, const ShardRequestId& request) {
  if (role == RowRole::kIdPartition) return RequestRowKind::kPrimary;
  if (request.scope == IdScope::kPartition || role > RowRole::kWrittenPartition) return std::nullopt;
  if (role == RowRole::kFirstPartition) return RequestRowKind::kPrimary;
  // If the caller has ids per payer without declaring it, the payee must not take the row for its own
  // request.
  return request.has_id_partition ? RequestRowKind::kMarker : RequestRowKind::kSecondary;
}

constexpr StoredScope get_stored_scope(IdScope scope) {
  return scope == IdScope::kGlobal ? StoredScope::kGlobal : StoredScope::kPartition;
}

struct PlannedRow {
  std::string_view partition;
  RowRole role = RowRole::kIdPartition;

  auto operator<=>(const PlannedRow&) const = default;
};
using RowPlan = absl::InlinedVector<PlannedRow, 4>;

// `operation_rows` has the partitions that `request` does not name, in any order and with repetitions. It
// gets sorted.
RowPlan merge_planned_rows(const ShardRequestId& request, RowPlan& operation_rows);

// Returns one row for each partition that the shard checks, starting with those that compare digests.
// `operations` is a range of the shard's Operations.
RowPlan plan_rows(const ShardRequestId& request, const auto& operations) {
  RowPlan rows;
  for (const Operation& operation : operations) {
    const PlannedRow row{operation.partition,
                         operation.is_write() ? RowRole::kWrittenPartition : RowRole::kReadPartition};
    if (are_equal_bytes(row.partition, request.first_partition) ||
        are_equal_bytes(row.partition, request.id_partition))
      continue;
    if (rows.empty() || rows.back().role != row.role ||
        !are_equal_bytes(rows.back().partition, row.partition))
      rows.push_back(row);
  }
  return merge_planned_rows(request, rows);
}

// True if this shard has the first operation's partition, and the digest of any identical earlier send.
constexpr bool detects_identical_send(const ShardRequestId& request) {
  return !request.first_partition.empty() &&
         (request.scope == IdScope::kGlobal || !request.id_partition.empty());
}

}  // namespace tideline
