// The seeded random source of the traffic.
#pragma once

#include <cstdint>
#include <random>

namespace tideline::bench {

// SplitMix64. Its state is one word, where the 2.5 KB of a Mersenne twister leave the cache between wake-ups.
class Random {
 public:
  using result_type = uint64_t;  // NOLINT(readability-identifier-naming): the standard requires this name.

  explicit Random(uint64_t seed = 0) : state_(seed) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return UINT64_MAX; }
  uint64_t operator()() {
    uint64_t bits = state_ += 0x9E3779B97F4A7C15;
    bits = (bits ^ (bits >> 30)) * 0xBF58476D1CE4E5B9;
    bits = (bits ^ (bits >> 27)) * 0x94D049BB133111EB;
    return bits ^ (bits >> 31);
  }

 private:
  uint64_t state_;
};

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
