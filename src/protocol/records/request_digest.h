// The digest under which a request id remembers its operations, to tell a resend from an id conflict.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

namespace tideline {

struct RequestDigest {
  // The value in a row that an id conflict has left in its id_partition (Gateway::IdCopy).
  static constexpr uint64_t kConflictValue = 1;

  uint64_t value = 0;
  // The key of SipHash-2-4. Clients never see it, so they cannot search for operations that collide. A digest
  // of data directory version 2 has the salt 0, and is an unkeyed XXH3 hash.
  uint32_t salt = 0;

  // True for the digest of a secondary row (RequestRow::Role), which stands for no operations.
  bool is_placeholder() const { return value == 0 && salt != 0; }
  // Such a row makes every send an id conflict. Its verdict may be another payer's, so a look-up ignores it.
  bool is_conflict_marker() const { return value == kConflictValue && salt != 0; }
  // True if the send that stored the row had IdScope::kGlobal. Releases before 0.2.0 have only odd salts or
  // 0.
  bool has_global_scope() const { return salt != 0 && salt % 2 == 0; }
};

// Returns the salt that records `has_global_scope`. It is not 0.
constexpr uint32_t make_digest_salt(uint32_t secret, bool has_global_scope) {
  return has_global_scope ? std::max(secret & ~1U, 2U) : secret | 1U;
}

// `operations` is the encoding of Transaction::operations, and `salt` is not 0.
RequestDigest compute_request_digest(std::string_view operations, uint32_t salt);
// Compares by the function and the salt that `stored` was computed with.
bool matches_request_digest(std::string_view operations, const RequestDigest& stored);

}  // namespace tideline
