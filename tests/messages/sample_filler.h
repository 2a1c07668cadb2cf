// Fills any encodable struct with pseudorandom values, so that no message needs a hand-written sample.
#pragma once

#include <random>

#include "base/codec.h"
#include "model/cause.h"

namespace tideline {

// The values depend only on the seed, and on the types and the order of the visited fields.
class SampleFiller : public VersionedVisitor {
 public:
  explicit SampleFiller(uint64_t seed) : random_(seed) {}

  void operator()(auto&... values) { (fill_value(values), ...); }
  bool has_trailing_field(bool /*is_set*/) { return random_() % 2 == 0; }
  bool has_marker(uint8_t /*marker*/, bool /*is_set*/) { return random_() % 2 == 0; }

 private:
  template <typename T>
  void fill_value(T& value) {
    if constexpr (std::same_as<T, Cause>) {
      value = static_cast<T>(random_() % (static_cast<uint64_t>(get_last_cause(get_version())) + 1));
    } else if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(random_() % (static_cast<uint64_t>(T::kLast) + 1));
    } else if constexpr (std::same_as<T, bool>) {
      value = random_() % 2 == 0;
    } else if constexpr (std::integral<T>) {
      // Conditional fields often depend on whether an integer is 0.
      value = random_() % 4 == 0 ? 0 : static_cast<T>(random_());
    } else if constexpr (codec_internal::Text<T>) {
      value = std::string_view("text").substr(random_() % 5);
    } else if constexpr (codec_internal::Sequence<T>) {
      for (uint64_t count = random_() % 3; count > 0; --count) fill_value(value.emplace_back());
    } else {
      value.visit_fields(*this);
    }
  }

  std::mt19937_64 random_;
};

}  // namespace tideline
