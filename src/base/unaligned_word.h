// Reads and writes 64-bit words at any address, in the byte order of the machine.
#pragma once

#include <cstdint>
#include <cstring>

namespace tideline {

inline uint64_t load_word(const char* bytes) {
  uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof(word));
  return word;
}

inline void store_word(char* bytes, uint64_t word) { std::memcpy(bytes, &word, sizeof(word)); }

}  // namespace tideline
