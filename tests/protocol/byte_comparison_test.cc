#include "base/byte_comparison.h"

#include <gtest/gtest.h>

#include <string>

namespace tideline {
namespace {

TEST(ByteComparison, NoticesADifferenceAtEachIndexOfEachSize) {
  for (size_t size = 0; size <= 40; ++size) {
    const std::string bytes(size, 'x');
    EXPECT_TRUE(are_equal_bytes(bytes, std::string(size, 'x')));
    EXPECT_FALSE(are_equal_bytes(bytes, bytes + 'x'));
    for (size_t index = 0; index < size; ++index)
      EXPECT_FALSE(are_equal_bytes(bytes, std::string(bytes).replace(index, 1, "y")));
  }
}

}  // namespace
}  // namespace tideline
