// CLI11 with strict numbers. The program includes CLI11 only through this header.
#pragma once

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <CLI/TypeTools.hpp>
#include <charconv>
#include <cstdint>
#include <string>

#include "model/ids.h"

// CLI11 would read "010" as octal, and "-1" as the largest 64-bit unsigned integer. Its conversions are
// replaced by specialization, which must precede the rest of the library.
#define TIDELINE_PARSE_AS_DECIMAL(Integer)                                            \
  template <>                                                                         \
  inline bool CLI::detail::lexical_cast(const std::string& input, Integer& output) {  \
    const char* const end = input.data() + input.size();                              \
    const std::from_chars_result result = std::from_chars(input.data(), end, output); \
    return result.ec == std::errc() && result.ptr == end;                             \
  }
TIDELINE_PARSE_AS_DECIMAL(uint16_t)
TIDELINE_PARSE_AS_DECIMAL(int32_t)
TIDELINE_PARSE_AS_DECIMAL(uint32_t)
TIDELINE_PARSE_AS_DECIMAL(int64_t)
TIDELINE_PARSE_AS_DECIMAL(uint64_t)
#undef TIDELINE_PARSE_AS_DECIMAL

// The constructor of an id would narrow any integer.
template <>
inline bool CLI::detail::lexical_cast(const std::string& input, tideline::ShardId& output) {
  uint16_t number = 0;
  if (!lexical_cast(input, number)) return false;
  output = number;
  return true;
}

#include <CLI/CLI.hpp>

namespace tideline {

// Accepts a number from `min` to `max`. Unlike CLI::Range, it refuses NaN.
inline CLI::Validator make_range_check(double min, double max) {
  const auto check_value = [=](const std::string& text) -> std::string {
    if (double value = 0; absl::SimpleAtod(text, &value) && value >= min && value <= max) return "";
    return fmt::format("expected a number from {} to {}, found \"{}\"", min, max, text);
  };
  return {check_value, ""};
}

}  // namespace tideline
