// Moves the bits of words to and from a stream of bits, least significant first.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <utility>

#include "base/unaligned_word.h"

namespace tideline {

constexpr size_t kWordBytes = 8;
// BitWriter and read_bits touch up to this many bytes after a stream.
constexpr size_t kBitStreamPaddingBytes = kWordBytes + 1;

constexpr size_t get_word_count(size_t size) { return (size + kWordBytes - 1) / kWordBytes; }

// Calls `visit` with each group of adjacent bits of `mask`, and with the number of clear bits below it.
inline void visit_bit_groups(uint64_t mask, auto visit) {
  for (int gap_count = 0, end_index = 0; mask != 0;) {
    const uint64_t group = mask & ~(mask + (mask & -mask));
    gap_count += std::countr_zero(group) - end_index;
    end_index = std::bit_width(group);
    visit(group, gap_count);
    mask ^= group;
  }
}

// Returns the bits of `word` that `mask` selects, without the gaps between them.
inline uint64_t extract_bits_portably(uint64_t word, uint64_t mask) {
  uint64_t bits = 0;
  visit_bit_groups(mask, [&](uint64_t group, int gap_count) { bits |= (word & group) >> gap_count; });
  return bits;
}

// The inverse of extract_bits_portably. It ignores excess bits.
inline uint64_t deposit_bits_portably(uint64_t bits, uint64_t mask) {
  uint64_t word = 0;
  visit_bit_groups(mask, [&](uint64_t group, int gap_count) { word |= bits << gap_count & group; });
  return word;
}

#ifdef __x86_64__
// AMD processors before Zen 3 emulate these instructions bit by bit.
inline const bool kHasFastBitInstructions = [] {
  __builtin_cpu_init();
  return __builtin_cpu_supports("bmi2") && !__builtin_cpu_is("amdfam15h") && !__builtin_cpu_is("amdfam17h");
}();
#endif

// These two use assembly because an intrinsic is inlined only into code that requires BMI2 throughout.
inline uint64_t extract_bits(uint64_t word, uint64_t mask) {
#ifdef __x86_64__
  if (kHasFastBitInstructions) [[likely]] {
    asm volatile("pext %1, %0, %0" : "+r"(word) : "rm"(mask));
    return word;
  }
#endif
  return extract_bits_portably(word, mask);
}

inline uint64_t deposit_bits(uint64_t bits, uint64_t mask) {
#ifdef __x86_64__
  if (kHasFastBitInstructions) [[likely]] {
    asm volatile("pdep %1, %0, %0" : "+r"(bits) : "rm"(mask));
    return bits;
  }
#endif
  return deposit_bits_portably(bits, mask);
}

// Reads one byte at `input` for each set bit of `bitmap`, and advances `input`. Returns the word that has
// them at those positions, and zeros at the others. It loads a whole word.
inline uint64_t read_selected_bytes(char bitmap, const char*& input) {
  struct Selection {
    uint64_t mask = 0;
    size_t byte_count = 0;
  };
  static constexpr auto kSelections = [] {
    std::array<Selection, 256> selections;
    for (size_t index = 1; index < selections.size(); ++index) {
      selections[index] = {selections[index / 2].mask << 8 | index % 2 * 0xFF,
                           selections[index / 2].byte_count + index % 2};
    }
    return selections;
  }();
  const Selection& selection = kSelections[static_cast<uint8_t>(bitmap)];
  return deposit_bits(load_word(std::exchange(input, input + selection.byte_count)), selection.mask);
}

// Returns the 64 bits of `stream` from `bit_offset` on.
inline uint64_t read_bits(const char* stream, size_t bit_offset) {
  const char* bytes = stream + bit_offset / 8;
  const size_t shift = bit_offset % 8;
  return load_word(bytes) >> shift | uint64_t{static_cast<uint8_t>(bytes[kWordBytes])} << 1 << (63 - shift);
}

class BitWriter {
 public:
  static constexpr size_t kMaxBitCount = 56;

  explicit BitWriter(char* output) : output_(output) {}

  // `bits` is below 2 to the power of `bit_count`, which is at most kMaxBitCount.
  void append_bits(uint64_t bits, size_t bit_count) {
    word_ |= bits << bit_count_;
    store_word(output_, word_);
    bit_count_ += bit_count;
    output_ += bit_count_ / 8;
    word_ >>= bit_count_ & kMaxBitCount;
    bit_count_ %= 8;
  }

  // Returns the end of the stream's last byte.
  char* get_end() const { return output_ + (bit_count_ > 0 ? 1 : 0); }

 private:
  char* output_;
  uint64_t word_ = 0;
  size_t bit_count_ = 0;
};

}  // namespace tideline
