// The seeded random source of the traffic.
#pragma once

#include <cstdint>
#include <random>

namespace tideline::bench {

using Random = std::mt19937_64;

// Returns a value in [0, bound).
inline uint64_t draw_below(Random& random, uint64_t bound) {
  return std::uniform_int_distribution<uint64_t>(0, bound - 1)(random);
}

// Returns a value in [0, 1).
inline double draw_fraction(Random& random) { return static_cast<double>(random() >> 11) * 0x1p-53; }

inline bool draw_event(Random& random, double probability) {
  return probability > 0 && draw_fraction(random) < probability;
}

}  // namespace tideline::bench
