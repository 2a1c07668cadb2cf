// A seeded generator for reproducible runs. It avoids the standard distributions, whose values differ between
// standard libraries.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <random>

#include "base/time.h"

namespace tideline {

class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t draw_bits() { return engine_(); }
  // Returns a value in [0, count).
  size_t draw_index(size_t count) { return engine_() % count; }
  // Returns a value in [min, max].
  int draw_integer(int min, int max) { return min + static_cast<int>(draw_index(max - min + 1)); }
  Duration draw_duration(Duration min, Duration max) {
    return min + Duration(draw_index((max - min).count() + 1));
  }
  Duration draw_duration(Duration max) { return draw_duration(Duration(0), max); }
  bool draw_bool(double probability) {
    return probability > 0 && static_cast<double>(engine_() >> 11) * 0x1p-53 < probability;
  }
  bool draw_chance(int percent) { return draw_integer(0, 99) < percent; }
  const auto& draw_element(const auto& elements) { return elements[draw_index(std::size(elements))]; }
  template <typename T>
  T draw_element(std::initializer_list<T> elements) {
    return elements.begin()[draw_index(elements.size())];
  }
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

}  // namespace tideline
