// A column is a short list of short byte strings. Similar strings of one size share a shape, which records
// the bits in which all of them agree. So each string stores only its other bits, and is decoded without its
// neighbors. docs/internals/formats.md has the format, and journal/decisions/column-pages.md the options.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <span>
#include <string_view>

#include "storage/table/bit_fields.h"

namespace tideline {

constexpr size_t kMaxColumnStringCount = 256;
constexpr size_t kMaxColumnStringBytes = 255;
constexpr size_t kMaxShapeCount = 31;

// How the strings of one shape store one of their words.
struct WordLayout {
  WordLayout() = default;
  // `pattern` has the values of the bits outside `varying_bits`. Within them, it marks the copied bits.
  WordLayout(uint64_t varying_bits, uint64_t pattern)
      : constant_bits(pattern & ~varying_bits),
        copied_bits(pattern & varying_bits),
        stored_bits(varying_bits & ~pattern),
        stored_bit_count(std::popcount(stored_bits)) {}

  // `bits` starts with the stored bits of one word.
  uint64_t decode_word(uint64_t bits) const {
    const uint64_t word = deposit_bits(bits, stored_bits);
    // The carry clears each group of copied bits that follows a set bit.
    return constant_bits | word | (copied_bits & ~(copied_bits + (word << 1 & copied_bits)));
  }

  uint64_t constant_bits;
  // Each equals the next lower bit, as the sign bits of a small integer do.
  uint64_t copied_bits;
  uint64_t stored_bits;
  size_t stored_bit_count;
};

// encode_column reads up to this many bytes after a string.
constexpr size_t kColumnStringPaddingBytes = 32;

// The strings of a column that is being written. Each array has an element for each string.
struct ColumnStrings {
  using ByteArray = std::array<uint8_t, kMaxColumnStringCount>;

  size_t count = 0;
  std::array<const char*, kMaxColumnStringCount> data;
  ByteArray sizes;
  // Strings with equal keys share a shape, and must have one size.
  ByteArray shape_keys{};
  // 1 if it equals the previous string, which exists, and otherwise 0.
  ByteArray repeat_flags{};
};

// Bounds the bytes that encode_column touches, for strings of `byte_count` bytes in total.
constexpr size_t get_max_column_size(size_t byte_count) {
  constexpr size_t kMaxShapeBytes = 1 + 2 * (kWordBytes + 1) * get_word_count(kMaxColumnStringBytes);
  return 2 + kMaxShapeCount * kMaxShapeBytes + kMaxColumnStringCount + byte_count + kBitStreamPaddingBytes;
}

// Takes 1 to kMaxColumnStringCount strings. Returns the end of the encoding, or null if they have more than
// kMaxShapeCount shape keys.
char* encode_column(const ColumnStrings& strings, char* output);

class ColumnDecoder {
 public:
  // read_string writes whole words.
  static constexpr size_t kOutputBytes = get_word_count(kMaxColumnStringBytes) * kWordBytes;

  // Removes a column of 1 to kMaxColumnStringCount strings from the front of `input`, or returns false.
  // kBitStreamPaddingBytes follow `input`, and its bytes must outlive the reads.
  [[nodiscard]] bool open_column(std::string_view& input, size_t string_count);

  // Equal results for two indexes imply equal strings.
  uint32_t get_location(size_t index) const {
    return has_selectors_ ? locations_[index] : index * shapes_[0].stored_bit_count * kLocationShapeFactor;
  }

  // Writes up to kOutputBytes, and returns the size of the string.
  size_t read_string(size_t index, char* output) const {
    const uint32_t location = get_location(index);
    const Shape shape = shapes_[location % kLocationShapeFactor];
    size_t bit_offset = location / kLocationShapeFactor;
    const char* stream = stream_;
    for (const WordLayout& layout :
         std::span(words_.data() + shape.first_word_index, get_word_count(shape.size))) {
      store_word(output, layout.stored_bits != 0 ? layout.decode_word(read_bits(stream, bit_offset))
                                                 : layout.constant_bits);
      bit_offset += layout.stored_bit_count;
      output += kWordBytes;
    }
    return shape.size;
  }

  size_t get_string_size(size_t index) const {
    return shapes_[get_location(index) % kLocationShapeFactor].size;
  }
  // Calls read_string for the strings from `first_index` on, but faster.
  void read_strings(size_t first_index, std::span<char* const> outputs) const;

 private:
  static constexpr uint32_t kLocationShapeFactor = kMaxShapeCount + 1;

  struct Shape {
    uint16_t size;
    uint16_t first_word_index;
    uint32_t stored_bit_count;
  };

  bool read_shape(std::string_view& input, Shape& shape);
  // Fills locations_, and returns the number of bits in the stream.
  size_t locate_strings(size_t string_count, size_t shape_count, size_t selector_bit_count);

  std::array<Shape, kLocationShapeFactor> shapes_;
  absl::InlinedVector<WordLayout, 16> words_;
  const char* stream_ = nullptr;
  bool has_selectors_ = false;
  // If it has selectors: for each string, its offset in the stream times kLocationShapeFactor, plus the index
  // of its shape.
  std::array<uint32_t, kMaxColumnStringCount> locations_;
};

}  // namespace tideline
