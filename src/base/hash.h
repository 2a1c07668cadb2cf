#pragma once

#include <cstdint>
#include <string_view>

namespace tideline {

// XXH3-64. Stored data and shard placement depend on its values. Anyone can construct inputs that collide, so
// it must neither identify data nor index a hash table of users' keys.
uint64_t hash_bytes(std::string_view bytes, uint64_t seed = 0);

// XXH3-64 with a secret that each process draws at random, for hash tables in memory. Its values must not be
// stored or sent, and no behavior may depend on their order.
uint64_t hash_keyed(std::string_view bytes);

}  // namespace tideline
