// Durations and byte counts as people write them in files and flags.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"

namespace tideline {

// Accepts a non-negative number with the unit us, ms, s, m, h or d, such as "70ms" or "1.5 s". Case is
// ignored, but M is refused.
std::optional<Duration> parse_duration(std::string_view text);
// Returns a clause to append to the error for a `text` that parse_duration refuses, or an empty string.
std::string explain_duration_error(std::string_view text);
std::string format_duration(Duration duration);

// Accepts a number with an optional unit in any case: B, kB to TB (powers of 1000) or KiB to TiB (of 1024).
std::optional<uint64_t> parse_byte_count(std::string_view text);
// Uses the largest binary unit that represents `byte_count` exactly.
std::string format_byte_count(uint64_t byte_count);

}  // namespace tideline
