// Finds the fields of an encoding (base/codec.h) that kRecordPaddingBytes of readable memory follow. Unlike a
// Decoder, it loads whole words and returns most fields still encoded. No result depends on the padding.
#pragma once

#include <limits>

#include "base/byte_buffer.h"
#include "protocol/records/padded_integers.h"

namespace tideline {

constexpr size_t kRecordPaddingBytes = 32;

// Like copy_bytes, but it may read and overwrite kRecordPaddingBytes after either range.
[[gnu::always_inline]] inline char* copy_padded_field(char* target, std::string_view bytes) {
  constexpr size_t kBlockBytes = kRecordPaddingBytes;
  std::memcpy(target, bytes.data(), kBlockBytes);
  if (bytes.size() > kBlockBytes) {
    std::memcpy(target + kBlockBytes, bytes.data() + kBlockBytes, kBlockBytes);
    if (bytes.size() > 2 * kBlockBytes) [[unlikely]]
      std::memcpy(target, bytes.data(), bytes.size());
  }
  return target + bytes.size();
}

// The caller must stop at the first method that returns false.
class PaddedReader {
 public:
  explicit PaddedReader(std::string_view input) : cursor_(input.data()), end_(input.end()) {}

  // These two do not test for the end. The next other method does, and must follow within eight bytes.
  uint8_t peek_byte() const { return *cursor_; }
  uint8_t read_byte() { return *cursor_++; }

  // For a value whose size is unpredictable or large.
  [[nodiscard]] bool read_long_varint(uint64_t& value) {
    value = read_padded_varint(cursor_);
    return is_varint_end();
  }
  // For a value that mostly takes one byte.
  template <typename T>
  [[nodiscard]] bool read_varint(T& value) {
    if (peek_byte() < 0x80) [[likely]] {
      value = read_byte();
      return is_within_input();
    }
    const ParsedVarint varint = is_within_input() ? parse_varint(cursor_, end_) : ParsedVarint();
    value = static_cast<T>(varint.value);
    cursor_ = varint.end;
    return varint.end != nullptr && varint.value <= std::numeric_limits<T>::max();
  }
  [[nodiscard]] bool skip_varint() {
    cursor_ += measure_padded_varint(cursor_);
    return is_varint_end();
  }
  [[nodiscard]] bool skip_uint32() {
    const size_t size = measure_padded_varint(cursor_);
    cursor_ += size;
    return is_within_input() && (size << 8 | static_cast<uint8_t>(cursor_[-1])) < 0x510;
  }
  // Does not test their ranges.
  [[nodiscard]] bool skip_varints(size_t count) {
    cursor_ = is_within_input() ? tideline::skip_varints(cursor_, end_, count) : nullptr;
    return cursor_ != nullptr;
  }
  [[nodiscard]] bool read_string(std::string_view& bytes) {
    uint32_t size = 0;
    if (peek_byte() < 0x80) [[likely]] {
      size = read_byte();
    } else if (!read_varint(size)) {
      return false;
    }
    if (ptrdiff_t{size} > end_ - cursor_) return false;
    bytes = {cursor_, size};
    cursor_ += size;
    return true;
  }

  bool is_within_input() const { return cursor_ <= end_; }
  bool is_at_end() const { return cursor_ == end_; }
  const char* get_cursor() const { return cursor_; }
  // Requires is_within_input.
  std::string_view get_remainder() const { return {cursor_, end_}; }

 private:
  bool is_varint_end() const { return is_within_input() && static_cast<uint8_t>(cursor_[-1]) < 0x80; }

  const char* cursor_;
  const char* end_;
};

}  // namespace tideline
