#include "model/token.h"

#include <fmt/core.h>

#include <cstring>

#include "base/hash.h"

namespace tideline {
namespace {

constexpr char kFormatVersion = 1;
constexpr size_t kClockOffset = sizeof(Token) - sizeof(uint64_t);

void write_big_endian(uint64_t value, char* output) {
  value = __builtin_bswap64(value);
  std::memcpy(output, &value, sizeof(value));
}

}  // namespace

TokenCodec::TokenCodec(std::string_view cluster_id) {
  template_[0] = kFormatVersion;
  write_big_endian(hash_bytes(cluster_id), &template_[1]);
}

Token TokenCodec::encode_token(uint64_t clock) const {
  Token token = template_;
  write_big_endian(clock, &token[kClockOffset]);
  return token;
}

absl::StatusOr<uint64_t> TokenCodec::decode_token(std::string_view token) const {
  if (token.size() != sizeof(Token) || token[0] != kFormatVersion) {
    return absl::InvalidArgumentError(fmt::format(
        "token is malformed: expected {} bytes of format version {}", sizeof(Token), int{kFormatVersion}));
  }
  if (!token.starts_with({template_.data(), kClockOffset}))
    return absl::InvalidArgumentError("token was issued by another cluster");
  return get_token_clock(token);
}

uint64_t get_token_clock(std::string_view token) {
  uint64_t clock = 0;
  std::memcpy(&clock, &token[kClockOffset], sizeof(clock));
  return __builtin_bswap64(clock);
}

}  // namespace tideline
