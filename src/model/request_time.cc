#include "model/request_time.h"

#include <charconv>
#include <cstring>

namespace tideline {
namespace {

constexpr size_t kBinaryBytes = 16;
constexpr size_t kPlainTextBytes = 32;
constexpr size_t kHyphenatedTextBytes = 36;

// `high_word` is the first half of a UUID, and `variant_digit` the next four bits.
uint64_t extract_time(uint64_t high_word, uint64_t variant_digit) {
  const uint64_t time = (high_word >> 16) * 1000;
  const bool is_version_7 = (high_word >> 12 & 0xF) == 7 && variant_digit >> 2 == 2;
  return is_version_7 && is_valid_request_time(time) ? time : 0;
}

// Shifts `digits` into `word`. Returns false unless all are hexadecimal.
bool append_digits(std::string_view digits, uint64_t& word) {
  uint64_t value = 0;
  const char* const end = digits.data() + digits.size();
  if (std::from_chars(digits.data(), end, value, 16).ptr != end) return false;
  word = word << 4 * digits.size() | value;
  return true;
}

}  // namespace

uint64_t parse_uuid_time(std::string_view request_id) {
  uint64_t high_word = 0;
  if (request_id.size() == kBinaryBytes) {
    std::memcpy(&high_word, request_id.data(), sizeof high_word);
    return extract_time(__builtin_bswap64(high_word), static_cast<uint8_t>(request_id[8]) >> 4);
  }
  if (request_id.size() != kPlainTextBytes && request_id.size() != kHyphenatedTextBytes) return 0;
  const size_t hyphen_bytes = request_id.size() == kHyphenatedTextBytes ? 1 : 0;
  for (const size_t digit_count : {8, 4, 4}) {
    if (!append_digits(request_id.substr(0, digit_count), high_word)) return 0;
    if (hyphen_bytes > 0 && request_id[digit_count] != '-') return 0;
    request_id.remove_prefix(digit_count + hyphen_bytes);
  }
  uint64_t variant_digit = 0;
  return append_digits(request_id.substr(0, 1), variant_digit) ? extract_time(high_word, variant_digit) : 0;
}

}  // namespace tideline
