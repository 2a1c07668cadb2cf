#include "protocol/request_id/request_digest.h"

#include <sodium/crypto_shorthash_siphash24.h>

#include <array>
#include <bit>

#include "base/hash.h"
#include "model/transaction.h"

namespace tideline {
namespace {

// In data directory version 2, a scan without a limit was stored as one with this limit.
constexpr uint32_t kUnsaltedDefaultLimit = 1000;

uint64_t compute_unsalted_digest(std::string_view encoded_operations) {
  std::vector<Operation> operations;
  if (!decode(encoded_operations, operations)) return 0;
  for (Operation& operation : operations) {
    if (operation.is_range() && operation.limit == 0) operation.limit = kUnsaltedDefaultLimit;
  }
  return hash_bytes(encode(operations));
}

}  // namespace

RequestDigest compute_request_digest(std::string_view operations, uint32_t salt) {
  using Key = std::array<unsigned char, crypto_shorthash_siphash24_KEYBYTES>;
  const auto key = std::bit_cast<Key>(std::array<uint32_t, sizeof(Key) / sizeof salt>{salt});
  std::array<unsigned char, crypto_shorthash_siphash24_BYTES> hash{};
  crypto_shorthash_siphash24(hash.data(), reinterpret_cast<const unsigned char*>(operations.data()),
                             operations.size(), key.data());
  return {std::bit_cast<uint64_t>(hash), salt};
}

bool matches_request_digest(std::string_view operations, const RequestDigest& stored) {
  return stored.value == (stored.salt == 0 ? compute_unsalted_digest(operations)
                                           : compute_request_digest(operations, stored.salt).value);
}

}  // namespace tideline
