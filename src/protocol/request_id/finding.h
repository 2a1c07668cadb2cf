// What the stored rows of a request id mean for a send.
#pragma once

#include <string>

#include "protocol/request_id/row_plan.h"

namespace tideline {

// A send executes only if all its rows give kNone. Otherwise the row with the greatest finding answers it,
// and it stores at most the row of id_partition_fill.h. All findings between kNone and kExpired are id
// conflicts.
enum class Finding : uint8_t {
  kNone,
  // A marker in the send's id_partition. It may be the copy of a row that gives a more useful answer.
  kIdPartitionMarker,
  kMarker,
  kSecondaryRow,
  kPrimaryRow,
  // The row in the send's id_partition, whose outcome `transact` takes for that of its own request.
  kIdPartitionRow,
  // The shard may have dropped a row of the id (protocol/retention). It outranks the conflicts that are not
  // conclusive, because the remaining rows of an unchanged resend would make it one, and its caller would
  // then choose a new id.
  kExpired,
  // An earlier send had the same operations. A look-up that finds an outcome has this finding too.
  kDuplicate,
  kLast = kDuplicate,
};

// True if a send with `scope` may still need all its rows after it has read `stored_row`, an encoded
// RequestRowValue.
bool may_pass_row(RowRole role, IdScope scope, std::string_view stored_row);

// If false, the send reads only the rows that can make it a duplicate, since each may have large results.
constexpr bool needs_all_rows(Finding finding) { return finding <= Finding::kIdPartitionMarker; }

constexpr bool needs_row(RowRole role, Finding finding) {
  return needs_all_rows(finding) || (finding != Finding::kDuplicate && compares_digest(role));
}

Finding classify_row(const ShardRequestId& request, RowRole role, const RequestRowHeader& stored);

// True if the conflict `finding`, which the row `stored` has given, answers the send even if other rows of
// its id have expired: none of those can have been of an identical send, or the caller takes the row's
// outcome for its own.
bool is_conflict_conclusive(const ShardRequestId& request, RowRole role, const RequestRowHeader& stored,
                            Finding finding);

// Returns the answer for `finding`, which is not kNone, from the verdict `stored` in the row of `partition`.
// The result points into `stored` or `buffer`.
Verdict make_finding_verdict(const ShardRequestId& request, Finding finding, std::string_view partition,
                             const Verdict& stored, std::string& buffer);

}  // namespace tideline
