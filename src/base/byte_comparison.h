#pragma once

#include <cstdint>
#include <cstring>
#include <string_view>

namespace tideline {

// Equals left == right, but makes no call for the short strings that most names are.
inline bool are_equal_bytes(std::string_view left, std::string_view right) {
  const size_t size = left.size();
  if (size != right.size()) return false;
  if (left.data() == right.data()) return true;
  const auto are_both_ends_equal = [&](size_t width) {
    return std::memcmp(left.data(), right.data(), width) == 0 &&
           std::memcmp(left.data() + size - width, right.data() + size - width, width) == 0;
  };
  if (size > 32 || size < 4) return left == right;
  if (size >= 16) return are_both_ends_equal(16);
  return size >= 8 ? are_both_ends_equal(8) : are_both_ends_equal(4);
}

}  // namespace tideline
