#include "protocol/request_id/finding.h"

#include "protocol/planted_bug.h"

namespace tideline {
namespace {

// False if every stored row with `role` has a finding for a send with `scope`.
bool may_ignore_row(RowRole role, IdScope scope) {
  return scope == IdScope::kPartition && role != RowRole::kIdPartition;
}

// For a row outside the id_partition of a send with IdScope::kPartition. Every release before 0.3.0 found its
// ids in the first operation's partition, whatever the id_partition was, so those rows still count there.
bool belongs_to_other_scope(RowRole role, StoredScope scope) {
  return scope == StoredScope::kPartition ||
         (scope == StoredScope::kUndeclared && role != RowRole::kFirstPartition);
}

}  // namespace

bool may_pass_row(RowRole role, IdScope scope, std::string_view stored_row) {
  if (role != RowRole::kIdPartition) return may_ignore_row(role, scope);
  RequestRowHeader header;
  return Decoder(stored_row).read(header) && header.kind == RequestRowKind::kMarker;
}

Finding classify_row(const ShardRequestId& request, RowRole role, const RequestRowHeader& stored) {
  const bool is_marker = stored.kind == RequestRowKind::kMarker;
  if (role == RowRole::kLookUp) return is_marker ? Finding::kNone : Finding::kDuplicate;
  if (is_planted(PlantedBug::ignore_request_id)) return Finding::kNone;
  if (may_ignore_row(role, request.scope) && belongs_to_other_scope(role, stored.scope))
    return Finding::kNone;
  if (is_marker) return role == RowRole::kIdPartition ? Finding::kIdPartitionMarker : Finding::kMarker;
  const bool is_primary = stored.kind == RequestRowKind::kPrimary;
  if (is_primary && compares_digest(role) && matches_request_digest(request.digest_input, stored.digest))
    return Finding::kDuplicate;
  if (role == RowRole::kIdPartition) return Finding::kIdPartitionRow;
  return is_primary ? Finding::kPrimaryRow : Finding::kSecondaryRow;
}

bool is_conflict_conclusive(const ShardRequestId& request, RowRole role, const RequestRowHeader& stored,
                            Finding finding) {
  if (finding == Finding::kIdPartitionRow)
    return request.starts_with_guard || stored.kind == RequestRowKind::kPrimary;
  return finding == Finding::kPrimaryRow && role == RowRole::kFirstPartition &&
         request.scope == IdScope::kGlobal;
}

Verdict make_finding_verdict(const ShardRequestId& request, Finding finding, std::string_view partition,
                             const Verdict& stored, std::string& buffer) {
  if (finding == Finding::kDuplicate) return stored;
  if (finding <= Finding::kMarker) partition = {};
  buffer = encode(stored, partition);
  // The `transact` of release 0.1.0 reports any stored outcome as its own, but not one within a second
  // conflict.
  if (request.starts_with_guard && finding != Finding::kIdPartitionRow)
    buffer = encode(Verdict{.outcome = Outcome::kIdConflict, .results = buffer}, partition);
  return {.outcome = Outcome::kIdConflict, .results = buffer};
}

}  // namespace tideline
