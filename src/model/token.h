// The form in which clients hold Answer::clock. A token names its cluster and that cluster's incarnation,
// because another one, even if it was restored from this one, may lack what the token's holder has seen.
#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <cstdint>
#include <string_view>

#include "model/cluster_incarnation.h"

namespace tideline {

// A format version, eight bytes that identify the cluster, and the big-endian clock. So the greater of two
// tokens of one cluster, compared as bytes, covers the other. In format 1, for kLegacyIncarnation, the eight
// bytes are a hash of the cluster id. Format 2 replaces the last four of them with the incarnation.
using Token = std::array<char, 17>;

// `token` has the size of a Token.
uint64_t get_token_clock(std::string_view token);
// Returns kLegacyIncarnation if `token` is malformed.
ClusterIncarnation get_token_incarnation(std::string_view token);

class TokenCodec {
 public:
  TokenCodec(std::string_view cluster_id, ClusterIncarnation incarnation);

  Token encode_token(uint64_t clock) const;
  // Returns the clock, or InvalidArgument if `token` is malformed or from another cluster or incarnation.
  absl::StatusOr<uint64_t> decode_token(std::string_view token) const;

 private:
  // Its clock is 0.
  Token template_{};
};

}  // namespace tideline
