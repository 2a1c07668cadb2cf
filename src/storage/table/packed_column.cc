#include "storage/table/packed_column.h"

#include "storage/table/wide_instructions.h"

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

constexpr size_t kStepWordCount = 4;
constexpr size_t kStepBytes = kStepWordCount * kWordBytes;
static_assert(kStepBytes <= kColumnStringPaddingBytes);
using WordVector = uint64_t __attribute__((vector_size(kStepBytes)));

// Describes kStepBytes at one offset of several strings.
struct BitStatistics {
  WordVector set_in_any{};
  WordVector set_in_all = ~WordVector{};
  WordVector differs_from_lower_bit{};

  void add_bytes(const char* bytes) {
    WordVector words;
    std::memcpy(&words, bytes, sizeof(words));
    set_in_any |= words;
    set_in_all &= words;
    differs_from_lower_bit |= words ^ words << 1;
  }
};

// No loop over the strings branches on their shapes, which are unpredictable.
class ColumnEncoder {
 public:
  explicit ColumnEncoder(std::span<const ColumnString> strings) : strings_(strings) {}

  // Returns false if there are too many shapes.
  bool assign_shapes() {
    const std::span<const ColumnString> strings = strings_;
    for (size_t index = 0; index < strings.size(); ++index) {
      const ColumnString string = strings[index];
      if (shape_numbers_[string.shape_key] == 0 && !add_shape(string)) [[unlikely]]
        return false;
      const size_t group_index = (shape_numbers_[string.shape_key] - 1) | (string.is_repeated * kRepeatIndex);
      group_indexes_[index] = group_index;
      groups_[group_index][group_sizes_[group_index]++] = index;
    }
    return true;
  }

  char* write_shapes(char* output) {
    *output++ = static_cast<char>(shape_count_);
    *output++ = static_cast<char>(has_repeats());
    for (size_t index = 0; index < shape_count_; ++index) output = write_shape(index, output);
    return output;
  }

  char* write_stream(char* output) {
    BitWriter writer(output);
    write_selectors(writer);
    const size_t field_count = std::ranges::max(field_counts_);
    if (field_count == 0) return writer.get_end();
    // Empty fields give all strings the same count.
    const auto pad_fields = [&](size_t index) {
      std::fill(fields_[index].begin() + field_counts_[index], fields_[index].begin() + field_count, Field{});
    };
    for (size_t index = 0; index < shape_count_; ++index) pad_fields(index);
    pad_fields(kRepeatIndex);
    const uint8_t* group_index = group_indexes_.data();
    for (const ColumnString& string : strings_) {
      const char* data = string.data;
      for (const Field& field : std::span(fields_[*group_index++].data(), field_count))
        writer.append_bits(extract_bits(load_word(data + field.offset), field.stored_bits), field.bit_count);
    }
    return writer.get_end();
  }

 private:
  // The strings of each shape form a group, except the repeated ones, which form this one.
  static constexpr size_t kRepeatIndex = kMaxShapeCount;
  static constexpr size_t kGroupCount = kRepeatIndex + 1;
  static_assert(std::has_single_bit(kGroupCount));
  static constexpr size_t kMaxFieldCount = kMaxColumnStringBytes / (kWordBytes - 1) + 1;

  // The stored bits of the word at any offset, as many as a BitWriter takes at once.
  struct Field {
    uint64_t stored_bits;
    uint32_t bit_count;
    uint32_t offset;
  };

  bool has_repeats() const { return group_sizes_[kRepeatIndex] > 0; }

  void write_selectors(BitWriter& writer) const {
    constexpr size_t kBatchSize = 8;
    const size_t bit_count = get_selector_bit_count(shape_count_, has_repeats());
    if (bit_count == 0) return;
    for (size_t begin = 0; begin < strings_.size(); begin += kBatchSize) {
      const size_t count = std::min(kBatchSize, strings_.size() - begin);
      uint64_t bits = 0;
      for (size_t index = 0; index < count; ++index)
        bits |= std::min<uint64_t>(group_indexes_[begin + index], shape_count_) << index * bit_count;
      writer.append_bits(bits, count * bit_count);
    }
  }

  bool add_shape(const ColumnString& string) {
    if (shape_count_ == kMaxShapeCount) return false;
    shape_sizes_[shape_count_] = string.size;
    shape_numbers_[string.shape_key] = ++shape_count_;
    return true;
  }

  // Registers accumulate the statistics several times faster than memory.
  void collect_statistics(size_t shape_index, size_t offset, BitStatistics& result) const {
    BitStatistics statistics;
    for (const uint8_t index : std::span(groups_[shape_index].data(), group_sizes_[shape_index]))
      statistics.add_bytes(strings_[index].data + offset);
    result = statistics;
  }

  char* write_shape(size_t shape_index, char* output) {
    const size_t size = shape_sizes_[shape_index];
    *output++ = static_cast<char>(size);
    std::array<char, ColumnDecoder::kOutputBytes + kWordBytes> stored_bits{};
    BitStatistics statistics;
    for (size_t index = 0; index < get_word_count(size); ++index) {
      const size_t lane = index % kStepWordCount;
      if (lane == 0) collect_statistics(shape_index, index * kWordBytes, statistics);
      const size_t byte_count = std::min(size - index * kWordBytes, kWordBytes);
      const uint64_t string_bits = UINT64_MAX >> 8 * (kWordBytes - byte_count);
      const uint64_t constant_bits = statistics.set_in_all[lane] & string_bits;
      const uint64_t varying_bits = statistics.set_in_any[lane] & string_bits & ~constant_bits;
      const uint64_t copied_bits = varying_bits & ~statistics.differs_from_lower_bit[lane];
      store_word(&stored_bits[index * kWordBytes], varying_bits & ~copied_bits);
      output = write_sparse_word(constant_bits | copied_bits, write_sparse_word(varying_bits, output));
    }
    add_fields(shape_index, stored_bits.data());
    return output;
  }

  void add_fields(size_t shape_index, const char* stored_bits) {
    for (uint32_t offset = 0; offset < shape_sizes_[shape_index];) {
      if (stored_bits[offset] == 0) {
        ++offset;
        continue;
      }
      uint64_t bits = load_word(stored_bits + offset);
      const bool is_shortened = static_cast<size_t>(std::popcount(bits)) > BitWriter::kMaxBitCount;
      if (is_shortened) bits &= UINT64_MAX >> 8;
      fields_[shape_index][field_counts_[shape_index]++] = {bits, static_cast<uint32_t>(std::popcount(bits)),
                                                            offset};
      offset += kWordBytes - (is_shortened ? 1 : 0);
    }
  }

  const std::span<const ColumnString> strings_;
  size_t shape_count_ = 0;
  // For each shape key, the index of its shape plus 1, or 0.
  std::array<uint8_t, UINT8_MAX + 1> shape_numbers_{};
  std::array<uint8_t, kMaxShapeCount> shape_sizes_;
  // For each string.
  std::array<uint8_t, kMaxColumnStringCount> group_indexes_;
  // For each group: the indexes of its strings, and the fields of each of them.
  std::array<uint32_t, kGroupCount> group_sizes_{};
  std::array<std::array<uint8_t, kMaxColumnStringCount>, kGroupCount> groups_;
  std::array<uint32_t, kGroupCount> field_counts_{};
  std::array<std::array<Field, kMaxFieldCount>, kGroupCount> fields_;
};

}  // namespace

char* encode_column(std::span<const ColumnString> strings, char* output) {
  return run_with_wide_instructions([=] {
    ColumnEncoder encoder(strings);
    return encoder.assign_shapes() ? encoder.write_stream(encoder.write_shapes(output)) : nullptr;
  });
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
