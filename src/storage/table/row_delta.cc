#include "storage/table/row_delta.h"

#include <array>
#include <cstring>
#include <utility>

#ifdef __SSSE3__
#include <tmmintrin.h>
#endif

namespace tideline {
namespace {

constexpr size_t kWordBytes = 8;
constexpr size_t kRowSizeCount = 256;
constexpr std::array<char, kRowSizeCount + kWordBytes> kZeroRow{};

// For one value of a mask, whose bit i is set if byte i of a word is not zero.
struct MaskEntry {
  // Arguments of shuffle_bytes. The first gathers the nonzero bytes, and the second restores the word.
  uint64_t pack_indexes = 0;
  uint64_t unpack_indexes = 0;
};

constexpr uint8_t kZeroIndex = 0x80;

struct MaskTable {
  std::array<MaskEntry, 256> entries{};
  std::array<uint8_t, 256> byte_counts{};
};

constexpr MaskTable kMasks = [] {
  MaskTable table;
  for (size_t mask = 0; mask < table.entries.size(); ++mask) {
    uint8_t& count = table.byte_counts[mask];
    for (uint64_t index = 0; index < kWordBytes; ++index) {
      const bool is_set = (mask >> index & 1) != 0;
      table.entries[mask].unpack_indexes |= uint64_t{is_set ? count : kZeroIndex} << 8 * index;
      if (is_set) table.entries[mask].pack_indexes |= index << 8 * count++;
    }
  }
  return table;
}();

// Byte i of the result is the byte of `word` that byte i of `indexes` names, or zero for kZeroIndex.
uint64_t shuffle_bytes(uint64_t word, uint64_t indexes) {
#ifdef __SSSE3__
  const auto load = [](uint64_t value) { return _mm_cvtsi64_si128(static_cast<int64_t>(value)); };
  return _mm_cvtsi128_si64(_mm_shuffle_epi8(load(word), load(indexes)));
#else
  uint64_t result = 0;
  for (size_t shift = 0; shift < 64; shift += 8) {
    const auto index = static_cast<uint8_t>(indexes >> shift);
    result |= (index == kZeroIndex ? 0 : word >> 8 * index & 0xFF) << shift;
  }
  return result;
#endif
}

uint8_t get_nonzero_mask(uint64_t word) {
  constexpr uint64_t kLowBits = 0x7F7F'7F7F'7F7F'7F7F;
  const uint64_t high_bits = (((word & kLowBits) + kLowBits) | word) & ~kLowBits;
  return static_cast<uint8_t>(high_bits * 0x0002'0408'1020'4081 >> 56);
}

uint64_t load_word(const char* bytes) {
  uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof(word));
  return word;
}

void store_word(char* bytes, uint64_t word) { std::memcpy(bytes, &word, sizeof(word)); }

size_t get_word_count(size_t size) { return (size + kWordBytes - 1) / kWordBytes; }

// The previous row of each size.
class BaseRows {
 public:
  BaseRows() { rows_.fill(kZeroRow.data()); }
  const char* exchange_row(uint8_t size, const char* row) { return std::exchange(rows_[size], row); }

 private:
  std::array<const char*, kRowSizeCount> rows_{};
};

}  // namespace

size_t encode_row_deltas(const char* page, std::span<const uint8_t> row_sizes, char* output) {
  BaseRows base_rows;
  char* end = output;
  for (const uint8_t size : row_sizes) {
    const char* base = base_rows.exchange_row(size, page);
    *end = static_cast<char>(size);
    char* masks = end + 1;
    end = masks + get_word_count(size);
    const auto append_word = [&](uint64_t difference) {
      const uint8_t mask = get_nonzero_mask(difference);
      *masks++ = static_cast<char>(mask);
      store_word(end, shuffle_bytes(difference, kMasks.entries[mask].pack_indexes));
      end += kMasks.byte_counts[mask];
    };
    size_t offset = 0;
    for (; offset + kWordBytes < size; offset += kWordBytes) {
      append_word(load_word(page + offset) ^ load_word(base + offset));
    }
    const uint64_t row_bits = UINT64_MAX >> 8 * (offset + kWordBytes - size);
    append_word((load_word(page + offset) ^ load_word(base + offset)) & row_bits);
    page += size;
  }
  store_word(end, 0);
  return end + kRowDeltaPaddingBytes - output;
}

bool decode_row_deltas(std::string_view input, size_t page_size, std::string& page) {
  if (input.size() < kRowDeltaPaddingBytes || page_size > input.size() * kWordBytes) return false;
  page.resize(page_size + kRowDeltaPaddingBytes);
  const char* position = input.data();
  const char* const input_end = position + input.size() - kRowDeltaPaddingBytes;
  BaseRows base_rows;
  for (char *row = page.data(), *page_end = row + page_size; row != page_end;) {
    const auto size = static_cast<uint8_t>(*position);
    const size_t word_count = get_word_count(size);
    if (size > page_end - row || word_count >= static_cast<size_t>(input_end - position)) return false;
    const char* base = base_rows.exchange_row(size, row);
    const char* masks = position + 1;
    position = masks + word_count;
    for (size_t index = 0; index < word_count; ++index) {
      const auto mask = static_cast<uint8_t>(masks[index]);
      const uint64_t difference = shuffle_bytes(load_word(position), kMasks.entries[mask].unpack_indexes);
      store_word(row + index * kWordBytes, load_word(base + index * kWordBytes) ^ difference);
      position += kMasks.byte_counts[mask];
      if (position > input_end) return false;
    }
    row += size;
  }
  page.resize(page_size);
  return position == input_end;
}

}  // namespace tideline
