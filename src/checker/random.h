#pragma once

#include <cstddef>
#include <cstdint>
#include <random>

#include "base/time.h"

namespace tideline::checker {

// Seeded draws that do not depend on the standard library's distributions.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  size_t draw_index(size_t count) { return engine_() % count; }
  // Both limits are inclusive.
  int draw_integer(int min, int max) { return min + static_cast<int>(draw_index(max - min + 1)); }
  bool draw_chance(int percent) { return draw_integer(0, 99) < percent; }
  Duration draw_duration(Duration min, Duration max) {
    return min + Duration(draw_index((max - min).count() + 1));
  }
  const auto& draw_element(const auto& elements) { return elements[draw_index(std::size(elements))]; }

  // Returns an index with a probability proportional to its weight.
  size_t draw_weighted_index(const auto& weights) {
    int total = 0;
    for (const int weight : weights) total += weight;
    size_t index = 0;
    for (int rest = draw_integer(0, total - 1); rest >= weights[index]; ++index) rest -= weights[index];
    return index;
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace tideline::checker
