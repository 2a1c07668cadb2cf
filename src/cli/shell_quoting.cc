#include "cli/shell_quoting.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <algorithm>

namespace tideline {
namespace {

bool is_literal(char byte) {
  return absl::ascii_isalnum(byte) || std::string_view("%+,-./:@_").find(byte) != std::string_view::npos;
}

// A command substitution drops trailing newlines, so a newline stands in single quotes.
bool is_quotable(char byte) { return absl::ascii_isprint(byte) || byte == '\n'; }

}  // namespace

std::string quote_argument(std::string_view bytes) {
  if (bytes.empty()) return "''";
  if (std::ranges::all_of(bytes, is_literal)) return std::string(bytes);
  if (bytes.find('\0') != std::string_view::npos) return "(" + absl::CHexEscape(std::string(bytes)) + ")";
  std::string text;
  for (const auto* start = bytes.begin(); start != bytes.end();) {
    const auto* end =
        std::find_if(start, bytes.end(), [&](char byte) { return is_quotable(byte) != is_quotable(*start); });
    const std::string run(start, end);
    if (is_quotable(*start)) {
      text += "'" + absl::StrReplaceAll(run, {{"'", "'\\''"}}) + "'";
    } else {
      // dash does not know $'\xNN', and would read other bytes without an error.
      text += "\"$(printf '";
      for (const char byte : run) text += fmt::format("\\{:03o}", static_cast<uint8_t>(byte));
      text += "')\"";
    }
    start = end;
  }
  return text;
}

}  // namespace tideline
