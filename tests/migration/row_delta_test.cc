#include "storage/migration/legacy/row_delta.h"

#include <gtest/gtest.h>

namespace tideline::legacy {
namespace {

using namespace std::string_view_literals;

// Rows of 3, 1, 3 and 9 bytes. The third differs from the first in one bit.
constexpr std::string_view kEncoding = "\3\5ac\1\1z\3\1\x20\x09\x80\1xy\0\0\0\0\0\0\0\0"sv;
constexpr std::string_view kPage = "a\0czA\0c\0\0\0\0\0\0\0xy"sv;

TEST(RowDeltaTest, RestoresEachRowFromThePreviousRowOfTheSameSize) {
  std::string page;
  ASSERT_TRUE(decode_row_deltas(kEncoding, kPage.size(), page));
  EXPECT_EQ(page, kPage);
}

TEST(RowDeltaTest, RejectsATruncatedEncodingOrAnotherSize) {
  std::string page;
  for (size_t size = 0; size < kEncoding.size(); ++size) {
    // A copy, so that AddressSanitizer sees a read past its end.
    EXPECT_FALSE(decode_row_deltas(std::string(kEncoding.substr(0, size)), kPage.size(), page));
  }
  for (const size_t size : {kPage.size() - 1, kPage.size() + 1, SIZE_MAX})
    EXPECT_FALSE(decode_row_deltas(kEncoding, size, page));
}

}  // namespace
}  // namespace tideline::legacy
