#include "storage/table/row_delta.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>
#include <rapidcheck/gtest.h>

namespace tideline {
namespace {

struct EncodedPage {
  std::string page;
  std::string encoding;
};

// Rows of few sizes and few byte values, so that they resemble each other.
EncodedPage generate_page() {
  std::string page;
  std::vector<uint8_t> row_sizes;
  for (int count = *rc::gen::inRange(1, 40); count > 0; --count) {
    const uint8_t size = *rc::gen::element<uint8_t>(1, 7, 8, 9, 16, 53, 255);
    page += *rc::gen::container<std::string>(size, rc::gen::element('\0', '\1', '\x7F', '\x80', '\xFF'));
    row_sizes.push_back(size);
  }
  std::string encoding(get_max_row_delta_size(page.size(), row_sizes.size()), '\0');
  const size_t size =
      encode_row_deltas((page + std::string(kRowDeltaPaddingBytes, '?')).data(), row_sizes, encoding.data());
  RC_ASSERT(size <= encoding.size());
  return {page, encoding.substr(0, size)};
}

RC_GTEST_PROP(RowDeltaTest, DecodesWhatItEncoded, ()) {
  const EncodedPage encoded = generate_page();
  std::string page;
  RC_ASSERT(decode_row_deltas(encoded.encoding, encoded.page.size(), page));
  RC_ASSERT(page == encoded.page);
}

RC_GTEST_PROP(RowDeltaTest, RejectsATruncatedEncodingOrAnotherSize, ()) {
  const EncodedPage encoded = generate_page();
  std::string page;
  for (size_t size = 0; size < encoded.encoding.size(); ++size) {
    // A copy, so that AddressSanitizer sees a read past its end.
    RC_ASSERT_FALSE(decode_row_deltas(encoded.encoding.substr(0, size), encoded.page.size(), page));
  }
  for (const size_t size : {encoded.page.size() - 1, encoded.page.size() + 1, SIZE_MAX}) {
    RC_ASSERT_FALSE(decode_row_deltas(encoded.encoding, size, page));
  }
}

TEST(RowDeltaTest, StoresOnlyTheBytesThatDifferFromThePreviousRowOfTheSameSize) {
  using namespace std::string_view_literals;
  const std::vector<uint8_t> row_sizes = {3, 1, 3};
  std::string encoding(get_max_row_delta_size(7, 3), '?');
  encoding.resize(encode_row_deltas("a\0czA\0c........", row_sizes, encoding.data()));
  EXPECT_EQ(encoding, "\3\5ac\1\1z\3\1\x20\0\0\0\0\0\0\0\0"sv);
}

}  // namespace
}  // namespace tideline
