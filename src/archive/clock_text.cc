#include "archive/clock_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>

#include <algorithm>

#include "archive/archive_error.h"
#include "base/throw_on_error.h"

namespace tideline::archive {

std::string format_clock(uint64_t clock) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::FromUnixMicros(static_cast<int64_t>(clock)),
                          absl::UTCTimeZone());
}

bool is_token_text(const std::string& text) {
  return text.size() == 2 * sizeof(Token) && std::ranges::all_of(text, absl::ascii_isxdigit);
}

uint64_t parse_instant(const std::string& text, const TokenCodec& token_codec) {
  if (is_token_text(text)) return get_value_or_throw(token_codec.decode_token(absl::HexStringToBytes(text)));
  absl::Time time;
  // RFC 3339 permits a space between the date and the time.
  if (!absl::ParseTime(absl::RFC3339_full, absl::StrReplaceAll(text, {{" ", "T"}}), &time, nullptr) ||
      time <= absl::UnixEpoch() || time == absl::InfiniteFuture()) {
    throw_error("expected a token, or a time with its zone such as 2027-01-09T12:00:00Z; found {:?}", text);
  }
  return absl::ToUnixMicros(time);
}

}  // namespace tideline::archive
