// The digest under which a request id remembers its operations, to tell a resend from an id conflict.
#pragma once

#include <cstdint>
#include <string_view>

namespace tideline {

struct RequestDigest {
  uint64_t value = 0;
  // The key of SipHash-2-4. Clients never see it, so they cannot search for operations that collide. A digest
  // of data directory version 2 has the salt 0, and is an unkeyed XXH3 hash.
  uint32_t salt = 0;
};

// `operations` is the encoding of Transaction::operations, and `salt` is not 0.
RequestDigest compute_request_digest(std::string_view operations, uint32_t salt);
// Like compute_request_digest, after order_equality_operands. Nodes of cluster version 5 do not recognize the
// result.
RequestDigest compute_canonical_digest(std::string_view operations, uint32_t salt);
// Compares by the function and the salt that `stored` was computed with.
bool matches_request_digest(std::string_view operations, const RequestDigest& stored);

}  // namespace tideline
