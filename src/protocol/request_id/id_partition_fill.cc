#include "protocol/request_id/id_partition_fill.h"

namespace tideline {

// The row needs no digest: an identical send finds the primary row in its first partition again. After a
// conflict the outcome may be that of another caller's request, so a look-up must not return it.
std::string encode_fill_row(StoredScope scope, const Verdict& answer, uint64_t future_time,
                            const ExpiryCheck& expiry) {
  const bool is_conflict = answer.outcome == Outcome::kIdConflict;
  RequestRowValue row{
      {is_conflict ? RequestRowKind::kMarker : RequestRowKind::kSecondary, scope, {}, future_time}, answer};
  while (row.verdict.outcome == Outcome::kIdConflict) row.verdict = get_stored_verdict(row.verdict);
  expiry.expire_results(row);
  return encode(row);
}

}  // namespace tideline
