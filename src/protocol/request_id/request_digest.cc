#include "protocol/request_id/request_digest.h"

#include <sodium/crypto_shorthash_siphash24.h>

#include <array>
#include <bit>
#include <deque>

#include "base/hash.h"
#include "model/expression.h"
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

RequestDigest compute_canonical_digest(std::string_view operations, uint32_t salt) {
  std::vector<Operation> decoded;
  if (operations.find(char{Operation::kExpressionMarker}) == std::string_view::npos ||
      !decode(operations, decoded))
    return compute_request_digest(operations, salt);
  std::deque<std::string> buffers;
  for (Operation& operation : decoded) {
    if (operation.expressions.empty()) continue;
    std::string& buffer = buffers.emplace_back();
    const bool is_valid = visit_expressions(operation.expressions, [&](Expression expression) {
      order_equality_operands(expression);
      append_encoded(buffer, expression);
      return true;
    });
    if (is_valid) operation.expressions = buffer;
  }
  // A large value usually contains the marker, and must not be copied for that.
  if (buffers.empty()) return compute_request_digest(operations, salt);
  return compute_request_digest(encode(decoded), salt);
}

bool matches_request_digest(std::string_view operations, const RequestDigest& stored) {
  if (stored.salt == 0) return stored.value == compute_unsalted_digest(operations);
  return stored.value == compute_request_digest(operations, stored.salt).value ||
         stored.value == compute_canonical_digest(operations, stored.salt).value;
}

}  // namespace tideline
