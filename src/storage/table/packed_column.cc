#include "storage/table/packed_column.h"

namespace tideline {
namespace {

// The selectors of a column are the indexes of its shapes, and then one for a repeated string, if it has any.
size_t get_selector_bit_count(size_t shape_count, bool has_repeats) {
  return std::bit_width(shape_count + (has_repeats ? 1 : 0) - 1);
}

// A sparse word is a bitmap of its nonzero bytes, and those bytes.
char* write_sparse_word(uint64_t word, char* output) {
  char* bitmap = output++;
  unsigned nonzero_bytes = 0;
  for (size_t index = 0; index < kWordBytes; ++index, word >>= 8) {
    const unsigned is_nonzero = static_cast<uint8_t>(word) != 0 ? 1 : 0;
    *output = static_cast<char>(word);
    output += is_nonzero;
    nonzero_bytes |= is_nonzero << index;
  }
  *bitmap = static_cast<char>(nonzero_bytes);
  return output;
}

bool read_sparse_word(std::string_view& input, uint64_t& word) {
  if (input.empty()) return false;
  const char* end = input.data() + 1;
  word = read_selected_bytes(input.front(), end);
  const size_t size = end - input.data();
  if (size > input.size()) return false;
  input.remove_prefix(size);
  return true;
}

// Two words in one vector register.
using WordPair = uint64_t __attribute__((vector_size(2 * kWordBytes)));

// Describes the bits at one offset of several strings.
struct BitStatistics {
  WordPair set_in_any{};
  WordPair set_in_all = ~WordPair{};
  WordPair differs_from_lower_bit{};

  void add_bytes(const char* bytes) {
    WordPair words;
    std::memcpy(&words, bytes, sizeof(words));
    set_in_any |= words;
    set_in_all &= words;
    differs_from_lower_bit |= words ^ words << 1;
  }
};

class ColumnEncoder {
 public:
  explicit ColumnEncoder(std::span<const ColumnString> strings) : strings_(strings) {}

  // Returns false if there are too many shapes.
  bool assign_shapes() {
    bool has_repeats = false;
    for (size_t index = 0; index < strings_.size(); ++index) {
      const ColumnString& string = strings_[index];
      if (shape_numbers_[string.shape_key] == 0 && !add_shape(string)) [[unlikely]]
        return false;
      has_repeats |= string.is_repeated;
      previous_indexes_[index] = std::exchange(shapes_[get_shape_index(string)].last_index, index);
    }
    has_repeats_ = has_repeats;
    return true;
  }

  char* write_shapes(char* output) {
    *output++ = static_cast<char>(shape_count_);
    *output++ = static_cast<char>(has_repeats_);
    for (Shape& shape : std::span(shapes_).first(shape_count_)) output = write_shape(shape, output);
    return output;
  }

  char* write_stream(char* output) const {
    BitWriter writer(output);
    if (const size_t bit_count = get_selector_bit_count(shape_count_, has_repeats_); bit_count > 0) {
      for (const ColumnString& string : strings_)
        writer.append_bits(string.is_repeated ? shape_count_ : get_shape_index(string), bit_count);
    }
    const Field* fields = fields_.data();
    for (const ColumnString& string : strings_) {
      if (string.is_repeated) continue;
      const char* data = string.data;
      const Shape& shape = shapes_[get_shape_index(string)];
      for (const Field& field : std::span(fields + shape.first_field_index, fields + shape.end_field_index))
        writer.append_bits(extract_bits(load_word(data + field.offset), field.stored_bits), field.bit_count);
    }
    return writer.get_end();
  }

 private:
  static constexpr size_t kStepBytes = 2 * sizeof(WordPair);
  static constexpr uint16_t kNoIndex = kMaxColumnStringCount;
  static_assert(kStepBytes <= kColumnStringPaddingBytes);

  struct Shape {
    uint16_t size;
    // That of its last string.
    uint16_t last_index;
    // A range of fields_.
    uint32_t first_field_index;
    uint32_t end_field_index;
  };
  // The stored bits of the word at any offset, as many as a BitWriter takes at once.
  struct Field {
    uint64_t stored_bits;
    uint32_t bit_count;
    uint32_t offset;
  };

  size_t get_shape_index(const ColumnString& string) const { return shape_numbers_[string.shape_key] - 1; }

  bool add_shape(const ColumnString& string) {
    if (shape_count_ == kMaxShapeCount) return false;
    shapes_[shape_count_] = {string.size, kNoIndex};
    shape_numbers_[string.shape_key] = ++shape_count_;
    return true;
  }

  // Describes kStepBytes of the strings of `shape`. Registers accumulate them several times faster than
  // memory.
  std::array<BitStatistics, 2> collect_statistics(const Shape& shape, size_t offset) const {
    BitStatistics first_half;
    BitStatistics second_half;
    for (size_t index = shape.last_index; index != kNoIndex; index = previous_indexes_[index]) {
      first_half.add_bytes(strings_[index].data + offset);
      second_half.add_bytes(strings_[index].data + offset + sizeof(WordPair));
    }
    return {first_half, second_half};
  }

  char* write_shape(Shape& shape, char* output) {
    *output++ = static_cast<char>(shape.size);
    std::array<char, ColumnDecoder::kOutputBytes + kWordBytes> stored_bits{};
    std::array<BitStatistics, 2> step;
    for (size_t index = 0; index < get_word_count(shape.size); ++index) {
      if (index * kWordBytes % kStepBytes == 0) step = collect_statistics(shape, index * kWordBytes);
      const BitStatistics& statistics = step[index / 2 % 2];
      const size_t byte_count = std::min(shape.size - index * kWordBytes, kWordBytes);
      const uint64_t string_bits = UINT64_MAX >> 8 * (kWordBytes - byte_count);
      const uint64_t constant_bits = statistics.set_in_all[index % 2] & string_bits;
      const uint64_t varying_bits = statistics.set_in_any[index % 2] & string_bits & ~constant_bits;
      const uint64_t copied_bits = varying_bits & ~statistics.differs_from_lower_bit[index % 2];
      store_word(&stored_bits[index * kWordBytes], varying_bits & ~copied_bits);
      output = write_sparse_word(constant_bits | copied_bits, write_sparse_word(varying_bits, output));
    }
    add_fields(shape, stored_bits.data());
    return output;
  }

  void add_fields(Shape& shape, const char* stored_bits) {
    shape.first_field_index = fields_.size();
    for (uint32_t offset = 0; offset < shape.size;) {
      if (stored_bits[offset] == 0) {
        ++offset;
        continue;
      }
      uint64_t bits = load_word(stored_bits + offset);
      const bool is_shortened = static_cast<size_t>(std::popcount(bits)) > BitWriter::kMaxBitCount;
      if (is_shortened) bits &= UINT64_MAX >> 8;
      fields_.push_back({bits, static_cast<uint32_t>(std::popcount(bits)), offset});
      offset += kWordBytes - (is_shortened ? 1 : 0);
    }
    shape.end_field_index = fields_.size();
  }

  const std::span<const ColumnString> strings_;
  size_t shape_count_ = 0;
  bool has_repeats_ = false;
  // For each shape key, the index of its shape plus 1, or 0.
  std::array<uint8_t, UINT8_MAX + 1> shape_numbers_{};
  std::array<Shape, kMaxShapeCount> shapes_;
  // For each string, the previous one of its shape.
  std::array<uint16_t, kMaxColumnStringCount> previous_indexes_;
  absl::InlinedVector<Field, 64> fields_;
};

}  // namespace

char* encode_column(std::span<const ColumnString> strings, char* output) {
  ColumnEncoder encoder(strings);
  return encoder.assign_shapes() ? encoder.write_stream(encoder.write_shapes(output)) : nullptr;
}

bool ColumnDecoder::read_shape(std::string_view& input, Shape& shape) {
  if (input.empty()) return false;
  shape = {static_cast<uint8_t>(input.front()), static_cast<uint16_t>(words_.size()), 0};
  input.remove_prefix(1);
  for (size_t count = get_word_count(shape.size); count > 0; --count) {
    uint64_t varying_bits = 0;
    uint64_t pattern = 0;
    if (!read_sparse_word(input, varying_bits) || !read_sparse_word(input, pattern)) return false;
    shape.stored_bit_count += words_.emplace_back(varying_bits, pattern).stored_bit_count;
  }
  return true;
}

size_t ColumnDecoder::locate_strings(size_t string_count, size_t shape_count, size_t selector_bit_count) {
  const uint64_t selector_mask = (1U << selector_bit_count) - 1;
  uint32_t bit_offset = string_count * selector_bit_count;
  // One read has the selectors of this many strings.
  constexpr size_t kGroupSize = 8;
  uint32_t location = 0;
  for (size_t first_index = 0; first_index < string_count; first_index += kGroupSize) {
    uint64_t selectors = load_word(stream_ + first_index / kGroupSize * selector_bit_count);
    for (size_t index = first_index; index < std::min(first_index + kGroupSize, string_count); ++index) {
      const uint32_t selector = selectors & selector_mask;
      selectors >>= selector_bit_count;
      // A branch would be mispredicted wherever repeats are common.
      const uint32_t repeat_mask = -static_cast<uint32_t>(selector >= shape_count);
      location = (location & repeat_mask) | ((bit_offset * kLocationShapeFactor + selector) & ~repeat_mask);
      locations_[index] = location;
      bit_offset += shapes_[selector].stored_bit_count;
    }
  }
  return bit_offset;
}

bool ColumnDecoder::open_column(std::string_view& input, size_t string_count) {
  if (input.size() < 2) return false;
  const size_t shape_count = static_cast<uint8_t>(input[0]);
  const bool has_repeats = input[1] != 0;
  input.remove_prefix(2);
  if (shape_count == 0 || shape_count > kMaxShapeCount) return false;
  words_.erase(words_.begin(), words_.end());
  // A selector beyond the shapes repeats a string, and takes no bits.
  shapes_.fill({});
  for (Shape& shape : std::span(shapes_).first(shape_count)) {
    if (!read_shape(input, shape)) return false;
  }

  const size_t selector_bit_count = get_selector_bit_count(shape_count, has_repeats);
  if (string_count * selector_bit_count > 8 * input.size()) return false;
  stream_ = input.data();
  has_selectors_ = selector_bit_count > 0;
  // The first string has nothing to repeat.
  if (load_word(stream_) % (1U << selector_bit_count) >= shape_count) return false;
  const size_t bit_count = has_selectors_ ? locate_strings(string_count, shape_count, selector_bit_count)
                                          : string_count * shapes_[0].stored_bit_count;
  const size_t stream_size = (bit_count + 7) / 8;
  if (stream_size > input.size()) return false;
  input.remove_prefix(stream_size);
  return true;
}

}  // namespace tideline
