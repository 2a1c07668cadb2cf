#include "base/hash.h"

#define XXH_INLINE_ALL
#include <unistd.h>
#include <xxhash.h>

#include <array>

#include "base/check.h"

namespace tideline {
namespace {

using HashSecret = std::array<uint32_t, XXH3_SECRET_DEFAULT_SIZE / sizeof(uint32_t)>;

const HashSecret kProcessSecret = [] {
  HashSecret secret;
  // The storage simulation can replace getentropy, but not std::random_device.
  TIDELINE_CHECK(getentropy(secret.data(), sizeof(secret)) == 0);
  return secret;
}();

}  // namespace

uint64_t hash_bytes(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

uint64_t hash_keyed(std::string_view bytes) {
  return XXH3_64bits_withSecret(bytes.data(), bytes.size(), kProcessSecret.data(), sizeof kProcessSecret);
}

}  // namespace tideline
