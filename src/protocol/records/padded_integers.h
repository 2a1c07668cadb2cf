// Conversions of varints and decimal numbers whose sizes are unpredictable. They work on whole words instead
// of branching on the size, so they read or overwrite up to kIntegerPaddingBytes from their cursor.
#pragma once

#include <charconv>
#include <optional>
#include <string_view>

#include "base/unaligned_word.h"
#include "base/varint.h"

namespace tideline {

constexpr size_t kIntegerPaddingBytes = 24;

// Returns the size of the varint at `cursor`. A malformed one ends after kMaxVarintBytes.
inline size_t measure_padded_varint(const char* cursor) {
  const uint64_t last_bits = ~load_word(cursor) & kVarintContinuationBits;
  if (last_bits != 0) return std::countr_zero(last_bits) / 8 + 1;
  return 9 + (static_cast<uint8_t>(cursor[8]) >> 7);
}

inline uint64_t read_padded_varint(const char*& cursor) {
  const uint64_t word = load_word(cursor);
  const uint64_t last_bits = ~word & kVarintContinuationBits;
  uint64_t value = compact_varint_groups(word & (last_bits ^ (last_bits - 1)));
  if (last_bits == 0) {
    const uint64_t ninth_byte = static_cast<uint8_t>(cursor[8]);
    value |= (ninth_byte & (0x7F | static_cast<uint64_t>(cursor[9] & 1) << 7)) << 56;
  }
  cursor += measure_padded_varint(cursor);
  return value;
}

// Like read_padded_varint, for a value that mostly takes one or two bytes. A malformed one is UINT64_MAX.
inline uint64_t read_padded_size(const char*& cursor) {
  const uint64_t word = load_word(cursor);
  if ((word & 0x8080) == 0x8080) [[unlikely]] {
    const uint64_t value = read_padded_varint(cursor);
    return static_cast<uint8_t>(cursor[-1]) < 0x80 ? value : UINT64_MAX;
  }
  const uint64_t has_second_byte = word >> 7 & 1;
  cursor += 1 + has_second_byte;
  return (word & 0x7F) | (word >> 1 & 0x3F80 & -has_second_byte);
}

// Returns spread_varint_groups of a varint. A longer one than 8 bytes ends there.
inline uint64_t read_varint_groups(const char*& cursor) {
  const uint64_t word = load_word(cursor);
  const uint64_t last_bits = (~word & kVarintContinuationBits) | uint64_t{1} << 63;
  cursor += std::countr_zero(last_bits) / 8 + 1;
  return word & (last_bits ^ (last_bits - 1)) & ~kVarintContinuationBits;
}

// The inverse of read_varint_groups.
inline char* write_varint_groups(char* cursor, uint64_t groups) {
  const int last_bit = 63 - std::countl_zero(groups | 1);
  store_word(cursor, groups | (kVarintContinuationBits & ((uint64_t{1} << last_bit) - 1)));
  return cursor + last_bit / 8 + 1;
}

inline char* write_padded_varint(char* cursor, uint64_t value) {
  const uint64_t word = spread_varint_groups(value);
  if (value >> 56 != 0) {
    store_word(cursor, word | kVarintContinuationBits);
    store_word(cursor + 8, value >> 56 | 0x100);
    return cursor + 9 + (value >> 63);
  }
  return write_varint_groups(cursor, word);
}

constexpr uint64_t kZeroDigits = 0x3030'3030'3030'3030;

inline char* write_padded_decimal(char* cursor, uint64_t value) {
  if (value >= 100'000'000) return std::to_chars(cursor, cursor + kIntegerPaddingBytes, value).ptr;
  // Divides two lanes by 100 and then four by 10, by multiplication.
  const uint64_t quads = value / 10'000 | value % 10'000 << 32;
  const uint64_t high_pairs = (quads * 10'486 >> 20) & 0x7F'0000'007F;
  const uint64_t pairs = high_pairs | (quads - 100 * high_pairs) << 16;
  const uint64_t tens = (pairs * 103 >> 10) & 0x000F'000F'000F'000F;
  const uint64_t digits = tens | (pairs - 10 * tens) << 8;
  const int zero_count = std::countr_zero(digits | uint64_t{1} << 56) / 8;
  store_word(cursor, (digits | kZeroDigits) >> 8 * zero_count);
  return cursor + 8 - zero_count;
}

// Returns none unless write_padded_decimal restores `digits`.
inline std::optional<uint64_t> parse_decimal(std::string_view digits) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value);
  if (error != std::errc() || end != digits.end() || (digits[0] == '0' && digits.size() > 1))
    return std::nullopt;
  return value;
}

// Like parse_decimal.
inline std::optional<uint64_t> parse_padded_decimal(std::string_view digits) {
  if (digits.size() - 1 >= 8 || digits[0] == '0') return parse_decimal(digits);
  uint64_t word = (load_word(digits.data()) ^ kZeroDigits) << 8 * (8 - digits.size());
  if (((word | (word + 0x0606'0606'0606'0606)) & 0xF0F0'F0F0'F0F0'F0F0) != 0) return std::nullopt;
  word = (word * 10 + (word >> 8)) & 0x00FF'00FF'00FF'00FF;
  word = (word * 100 + (word >> 16)) & 0xFFFF'0000'FFFF;
  return (word * 10'000 + (word >> 32)) & 0xFFFF'FFFF;
}

}  // namespace tideline
