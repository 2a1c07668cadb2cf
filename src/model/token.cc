#include "model/token.h"

#include <fmt/core.h>

#include <cstring>

#include "base/hash.h"

namespace tideline {
namespace {

constexpr char kLegacyFormatVersion = 1;
constexpr char kFormatVersion = 2;
constexpr size_t kClockOffset = sizeof(Token) - sizeof(uint64_t);
constexpr size_t kIncarnationOffset = kClockOffset - sizeof(ClusterIncarnation);

void write_big_endian(uint64_t value, char* output) {
  value = __builtin_bswap64(value);
  std::memcpy(output, &value, sizeof(value));
}

uint64_t read_big_endian(const char* input) {
  uint64_t value = 0;
  std::memcpy(&value, input, sizeof(value));
  return __builtin_bswap64(value);
}

}  // namespace

TokenCodec::TokenCodec(std::string_view cluster_id, ClusterIncarnation incarnation) {
  const uint64_t hash = hash_bytes(cluster_id);
  const bool is_legacy = incarnation == kLegacyIncarnation;
  template_[0] = is_legacy ? kLegacyFormatVersion : kFormatVersion;
  write_big_endian(is_legacy ? hash : (hash & ~uint64_t{UINT32_MAX}) | incarnation, &template_[1]);
}

Token TokenCodec::encode_token(uint64_t clock) const {
  Token token = template_;
  write_big_endian(clock, &token[kClockOffset]);
  return token;
}

absl::StatusOr<uint64_t> TokenCodec::decode_token(std::string_view token) const {
  if (token.size() != sizeof(Token) || (token[0] != kLegacyFormatVersion && token[0] != kFormatVersion)) {
    return absl::InvalidArgumentError(
        fmt::format("token is malformed: expected {} bytes of format version {} or {}", sizeof(Token),
                    int{kLegacyFormatVersion}, int{kFormatVersion}));
  }
  if (token.starts_with({template_.data(), kClockOffset})) return get_token_clock(token);
  const bool has_same_id = token.substr(1).starts_with({&template_[1], kIncarnationOffset - 1});
  return absl::InvalidArgumentError(
      fmt::format("token was issued by another cluster{}", has_same_id ? " with the same cluster_id" : ""));
}

uint64_t get_token_clock(std::string_view token) { return read_big_endian(&token[kClockOffset]); }

ClusterIncarnation get_token_incarnation(std::string_view token) {
  if (token.size() != sizeof(Token) || token[0] != kFormatVersion) return kLegacyIncarnation;
  return static_cast<ClusterIncarnation>(read_big_endian(&token[1]));
}

}  // namespace tideline
