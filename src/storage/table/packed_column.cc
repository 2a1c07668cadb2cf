#include "storage/table/packed_column.h"

#include "storage/table/wide_instructions.h"

namespace tideline {
namespace {

constexpr uint64_t kOnePerByte = 0x0101'0101'0101'0101;

// The selectors of a column are the indexes of its shapes, and then one for a repeated string, if it has any.
size_t get_selector_bit_count(size_t shape_count, bool has_repeats) {
  return std::bit_width(shape_count + (has_repeats ? 1 : 0) - 1);
}

// A sparse word is a bitmap of its nonzero bytes, and those bytes.
char* write_sparse_word(uint64_t word, char* output) {
  const uint64_t high_bits = kOnePerByte << 7;
  const uint64_t nonzero_flags = ((((word & ~high_bits) + ~high_bits) | word) & high_bits) >> 7;
  *output = static_cast<char>(extract_bits(nonzero_flags, kOnePerByte));
  store_word(output + 1, extract_bits(word, nonzero_flags * 0xFF));
  return output + 1 + (nonzero_flags * kOnePerByte >> 56);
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

// A set of the strings of a column.
using StringSet = std::array<uint64_t, kMaxColumnStringCount / 64>;

// No loop over the strings branches on their shapes, which are unpredictable.
class ColumnEncoder {
 public:
  explicit ColumnEncoder(const ColumnStrings& strings) : strings_(strings) {}

  // Returns false if there are too many shapes.
  bool assign_shapes() {
    StringSet unassigned{};
    for (size_t index = 0; 64 * index < strings_.count; ++index)
      unassigned[index] = UINT64_MAX >> (64 - std::min<size_t>(strings_.count - 64 * index, 64));
    has_repeats_ = std::memchr(strings_.repeat_flags.data(), 1, strings_.count) != nullptr;
    for (size_t word_index = 0; word_index < unassigned.size(); ++word_index) {
      while (unassigned[word_index] != 0) {
        if (shape_count_ == kMaxShapeCount) return false;
        const size_t first_index = 64 * word_index + std::countr_zero(unassigned[word_index]);
        shape_sizes_[shape_count_] = strings_.sizes[first_index];
        StringSet& members = shape_members_[shape_count_] =
            select_strings(strings_.shape_keys, strings_.shape_keys[first_index], shape_count_);
        for (size_t index = 0; index < members.size(); ++index) {
          members[index] &= unassigned[index];
          unassigned[index] ^= members[index];
        }
        ++shape_count_;
      }
    }
    if (!has_repeats_) return true;
    const StringSet repeats = select_strings(strings_.repeat_flags, 1, shape_count_);
    for (StringSet& members : std::span(shape_members_).first(shape_count_)) {
      for (size_t index = 0; index < members.size(); ++index) members[index] &= ~repeats[index];
    }
    return true;
  }

  char* write_shapes(char* output) {
    *output++ = static_cast<char>(shape_count_);
    *output++ = static_cast<char>(has_repeats_);
    for (size_t index = 0; index < shape_count_; ++index) output = write_shape(index, output);
    return output;
  }

  char* write_stream(char* output) {
    BitWriter writer(output);
    write_selectors(writer);
    const size_t field_count = std::ranges::max(field_counts_);
    if (field_count == 0) return writer.get_end();
    // Empty fields give all strings the same count.
    for (size_t index = 0; index <= shape_count_; ++index)
      std::fill(fields_[index].begin() + field_counts_[index], fields_[index].begin() + field_count, Field{});
    if (field_count == 1) return write_fields<1>(writer, 1);
    if (field_count == 2) return write_fields<2>(writer, 2);
    if (field_count == 3) return write_fields<3>(writer, 3);
    return write_fields<std::dynamic_extent>(writer, field_count);
  }

 private:
  // The last is that of repeated strings, which have no fields.
  static constexpr size_t kSelectorCount = kMaxShapeCount + 1;
  static constexpr size_t kMaxFieldCount = kMaxColumnStringBytes / (kWordBytes - 1) + 1;

  // The stored bits of the word at any offset, as many as a BitWriter takes at once.
  struct Field {
    uint64_t stored_bits;
    uint32_t bit_count;
    uint32_t offset;
  };

  // Gives `selector` to the strings whose element of `bytes` is `value`, and returns them. The result may
  // have elements after the last string.
  StringSet select_strings(const ColumnStrings::ByteArray& bytes, uint8_t value, uint8_t selector) {
    using ByteVector = uint8_t __attribute__((vector_size(kStepBytes)));
    constexpr uint64_t kByteBits = 0x8040'2010'0804'0201;
    StringSet strings{};
    for (size_t begin = 0; begin < strings_.count; begin += kStepBytes) {
      ByteVector values;
      ByteVector selectors;
      std::memcpy(&values, &bytes[begin], sizeof(values));
      std::memcpy(&selectors, &selectors_[begin], sizeof(selectors));
      const auto matches = values == value;
      selectors = matches ? selector : selectors;
      std::memcpy(&selectors_[begin], &selectors, sizeof(selectors));
      const WordVector bits = reinterpret_cast<WordVector>(matches) & kByteBits;
      uint64_t step_bits = 0;
#pragma GCC unroll 4
      for (size_t lane = 0; lane < kStepWordCount; ++lane)
        step_bits |= bits[lane] * kOnePerByte >> 56 << 8 * lane;
      strings[begin / 64] |= step_bits << begin % 64;
    }
    return strings;
  }

  void write_selectors(BitWriter& writer) const {
    const size_t bit_count = get_selector_bit_count(shape_count_, has_repeats_);
    if (bit_count == 0) return;
    const uint64_t mask = ((1U << bit_count) - 1) * kOnePerByte;
    for (size_t begin = 0; begin < strings_.count; begin += kWordBytes) {
      const size_t count = std::min(kWordBytes, strings_.count - begin);
      const uint64_t selectors = load_word(reinterpret_cast<const char*>(&selectors_[begin]));
      writer.append_bits(extract_bits(selectors, mask >> 8 * (kWordBytes - count)), count * bit_count);
    }
  }

  template <size_t FieldCount>
  char* write_fields(BitWriter writer, size_t field_count) const {
    const size_t string_count = strings_.count;
    const char* const* const strings = strings_.data.data();
    for (size_t index = 0; index < string_count; ++index) {
      const char* data = strings[index];
#pragma GCC unroll 3
      for (const Field& field :
           std::span<const Field, FieldCount>(fields_[selectors_[index]].data(), field_count))
        writer.append_bits(extract_bits(load_word(data + field.offset), field.stored_bits), field.bit_count);
    }
    return writer.get_end();
  }

  // Registers accumulate the statistics several times faster than memory.
  void collect_statistics(size_t shape_index, size_t offset, BitStatistics& result) const {
    BitStatistics statistics;
    const char* const* strings = strings_.data.data();
    for (uint64_t members : shape_members_[shape_index]) {
      for (; members != 0; members &= members - 1)
        statistics.add_bytes(strings[std::countr_zero(members)] + offset);
      strings += 64;
    }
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

  const ColumnStrings& strings_;
  size_t shape_count_ = 0;
  bool has_repeats_ = false;
  std::array<uint8_t, kMaxShapeCount> shape_sizes_;
  // Without the repeated strings.
  std::array<StringSet, kMaxShapeCount> shape_members_;
  // For each string.
  ColumnStrings::ByteArray selectors_{};
  // For each selector.
  std::array<uint32_t, kSelectorCount> field_counts_{};
  std::array<std::array<Field, kMaxFieldCount>, kSelectorCount> fields_;
};

}  // namespace

char* encode_column(const ColumnStrings& strings, char* output) {
  return run_with_wide_instructions([&] {
    ColumnEncoder encoder(strings);
    return encoder.assign_shapes() ? encoder.write_stream(encoder.write_shapes(output)) : nullptr;
  });
}

void ColumnDecoder::read_strings(size_t first_index, std::span<char* const> outputs) const {
  run_with_wide_instructions([=, this] {
    if (has_selectors_) {
      for (size_t index = 0; index < outputs.size(); ++index)
        read_string(first_index + index, outputs[index]);
      return;
    }
    // With one shape, a word's layout stays in registers for all strings.
    const char* const stream = stream_;
    const size_t string_bit_count = shapes_[0].stored_bit_count;
    size_t first_bit_offset = first_index * string_bit_count;
    size_t byte_offset = 0;
    for (const WordLayout layout : words_) {
      if (layout.stored_bits == 0) {
        for (char* output : outputs) store_word(output + byte_offset, layout.constant_bits);
      } else {
        size_t bit_offset = first_bit_offset;
        for (char* output : outputs) {
          store_word(output + byte_offset, layout.decode_word(read_bits(stream, bit_offset)));
          bit_offset += string_bit_count;
        }
      }
      first_bit_offset += layout.stored_bit_count;
      byte_offset += kWordBytes;
    }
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
