// Clocks, which count microseconds since the Unix epoch, as operators read and write them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "model/token.h"

namespace tideline::archive {

// Returns RFC 3339 in UTC, with all six decimals.
std::string format_clock(uint64_t clock);
bool is_token_text(const std::string& text);
// Accepts an RFC 3339 time, or a token of `token_codec` in hexadecimal.
uint64_t parse_instant(const std::string& text, const TokenCodec& token_codec = {"", kLegacyIncarnation});

}  // namespace tideline::archive
