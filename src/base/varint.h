// LEB128 varints. Clocks, ids and digests take eight bytes or more, so those are converted as one word.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>

namespace tideline {

static_assert(std::endian::native == std::endian::little);

constexpr size_t kMaxVarintBytes = 10;
constexpr uint64_t kVarintContinuationBits = 0x8080'8080'8080'8080;

constexpr size_t get_varint_size(uint64_t value) { return (70 - std::countl_zero(value | 1)) / 7; }

// Moves the low eight groups of 7 bits of `value` into one byte each.
constexpr uint64_t spread_varint_groups(uint64_t value) {
  value = (value & 0x0FFF'FFFF) | (value << 4 & 0x0FFF'FFFF'0000'0000);
  value = (value & 0x0000'3FFF'0000'3FFF) | (value << 2 & 0x3FFF'0000'3FFF'0000);
  return (value & 0x007F'007F'007F'007F) | (value << 1 & 0x7F00'7F00'7F00'7F00);
}

// The inverse of spread_varint_groups. It ignores the continuation bits.
constexpr uint64_t compact_varint_groups(uint64_t word) {
  word = (word & 0x007F'007F'007F'007F) | (word >> 1 & 0x3F80'3F80'3F80'3F80);
  word = (word & 0x0000'3FFF'0000'3FFF) | (word >> 2 & 0x0FFF'C000'0FFF'C000);
  return (word & 0x0FFF'FFFF) | (word >> 4 & 0x00FF'FFFF'F000'0000);
}

// Writes exactly the bytes of `value`, and returns their end.
inline char* write_varint(char* cursor, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *cursor++ = static_cast<char>(value | 0x80);
  *cursor = static_cast<char>(value);
  return cursor + 1;
}

// Like write_varint for a value of at least 0x80, but it may overwrite up to kMaxVarintBytes bytes.
[[gnu::noinline]] inline char* write_long_varint(char* cursor, uint64_t value) {
  if (value < 1 << 14) {
    cursor[0] = static_cast<char>(value | 0x80);
    cursor[1] = static_cast<char>(value >> 7);
    return cursor + 2;
  }
  if (value < 1 << 21) {
    const auto groups =
        static_cast<uint32_t>((value & 0x7F) | (value << 1 & 0x7F00) | (value >> 14 << 16) | 0x8080);
    std::memcpy(cursor, &groups, sizeof groups);
    return cursor + 3;
  }
  uint64_t word = spread_varint_groups(value);
  if (value >> 56 != 0) {
    word |= kVarintContinuationBits;
    std::memcpy(cursor, &word, sizeof word);
    return write_varint(cursor + sizeof word, value >> 56);
  }
  const int last_byte = (63 - std::countl_zero(word | 1)) / 8;
  word |= kVarintContinuationBits & ((uint64_t{1} << 8 * last_byte) - 1);
  std::memcpy(cursor, &word, sizeof word);
  return cursor + last_byte + 1;
}

struct ParsedVarint {
  uint64_t value = 0;
  // Null if the input ends within the varint, or the varint is too long.
  const char* end = nullptr;
};

[[gnu::noinline]] inline ParsedVarint parse_varint(const char* cursor, const char* end) {
  uint64_t value = 0;
  unsigned shift = 0;
  if (end - cursor >= 8) {
    std::memcpy(&value, cursor, sizeof value);
    if ((value & 0x8080) == 0x80) return {(value & 0x7F) | (value >> 1 & 0x3F80), cursor + 2};
    if ((value & 0x80'8080) == 0x8080)
      return {(value & 0x7F) | (value >> 1 & 0x3F80) | (value >> 2 & 0x1F'C000), cursor + 3};
    const uint64_t last_bits = ~value & kVarintContinuationBits;
    value = compact_varint_groups(value & (last_bits ^ (last_bits - 1)));
    if (last_bits != 0) return {value, cursor + std::countr_zero(last_bits) / 8 + 1};
    cursor += 8;
    shift = 56;
  }
  for (; cursor != end && shift < 7 * kMaxVarintBytes; shift += 7) {
    const auto byte = static_cast<uint8_t>(*cursor++);
    value |= uint64_t{byte & 0x7FU} << shift;
    if (byte < 0x80) return {value, cursor};
  }
  return {};
}

// Returns the end of the next `count` varints, or null if the input ends before.
inline const char* skip_varints(const char* cursor, const char* end, size_t count) {
  for (; count > 0 && end - cursor >= 8; cursor += 8) {
    uint64_t word = 0;
    std::memcpy(&word, cursor, sizeof word);
    uint64_t last_bits = ~word & kVarintContinuationBits;
    const size_t ended_count = (last_bits >> 7) * 0x0101'0101'0101'0101 >> 56;
    if (ended_count >= count) {
      for (; count > 1; --count) last_bits &= last_bits - 1;
      return cursor + std::countr_zero(last_bits) / 8 + 1;
    }
    count -= ended_count;
  }
  for (; count > 0 && cursor != end; ++cursor) count -= static_cast<uint8_t>(*cursor) < 0x80 ? 1 : 0;
  return count == 0 ? cursor : nullptr;
}

}  // namespace tideline
