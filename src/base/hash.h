#pragma once

#include <cstdint>
#include <string_view>

namespace tideline {

// XXH3-64. Stored data and shard placement depend on its values.
uint64_t hash_bytes(std::string_view bytes, uint64_t seed = 0);

}  // namespace tideline
