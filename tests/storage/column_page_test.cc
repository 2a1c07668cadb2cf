#include "storage/table/column_page.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>
#include <rapidcheck/gtest.h>

#include <map>
#include <random>

#include "storage/table/page_builder.h"

namespace tideline {
namespace {

using namespace std::string_view_literals;
using RowMap = std::map<std::string, std::string>;

RC_GTEST_PROP(BitFieldsTest, ThePortableFunctionsMoveEachSelectedBit, (uint64_t word, uint64_t random_mask)) {
  for (const uint64_t mask : {random_mask, ~random_mask, uint64_t{0}, UINT64_MAX}) {
    uint64_t expected_bits = 0;
    for (int index = 63; index >= 0; --index) {
      if ((mask >> index & 1) != 0) expected_bits = expected_bits << 1 | (word >> index & 1);
    }
    RC_ASSERT(extract_bits_portably(word, mask) == expected_bits);
    RC_ASSERT(extract_bits(word, mask) == expected_bits);
    RC_ASSERT(deposit_bits_portably(expected_bits, mask) == (word & mask));
    RC_ASSERT(deposit_bits_portably(word, mask) == deposit_bits(word, mask));
  }
}

// Returns the empty string if the rows do not suit columns. The keys are those of items.
std::string encode_rows(const RowMap& rows) {
  std::string bytes;
  std::vector<TableRow> page_rows;
  std::string_view previous_key;
  for (const auto& [key, value] : rows) {
    page_rows.push_back({static_cast<uint32_t>(bytes.size()), static_cast<uint32_t>(value.size()),
                         static_cast<uint16_t>(key.size()),
                         static_cast<uint16_t>(get_partition_prefix(key).size()),
                         static_cast<uint16_t>(get_common_prefix_size(previous_key, key))});
    bytes += key + value;
    previous_key = key;
  }
  const size_t size = bytes.size();
  bytes.append(kColumnStringPaddingBytes, '?');
  const PendingPage page{{bytes.data(), size}, page_rows};
  std::string encoding(get_max_column_page_size(page), '?');
  encoding.resize(encode_column_page(page, encoding.data()));
  return encoding;
}

std::string encode_item_key(std::string_view partition, std::string_view item, uint64_t hash_error = 0) {
  return std::string(
      KeyEncoder().encode_key({RowKind::kItem, partition, item, hash_bytes(partition) + hash_error}));
}

// Strings of few sizes, whose bytes are constant, sign-like or random.
RowMap generate_rows() {
  std::mt19937_64 generator(*rc::gen::arbitrary<uint64_t>());
  const size_t size_count = *rc::gen::inRange(1, 9);
  const size_t style = *rc::gen::inRange(0, 4);
  const auto draw_string = [&](size_t max_size) {
    constexpr std::array<size_t, 8> kSizes = {9, 0, 1, 8, 255, 16, 7, 130};
    std::string bytes(std::min(kSizes[generator() % size_count], max_size), 'a');
    const char sign = generator() % 2 == 0 ? '\0' : '\xFF';
    for (size_t index = 0; index < bytes.size(); ++index) {
      const size_t kind = (index + style) % (style + 1);
      if (style != 3 || kind < 2) bytes[index] = kind == 0 ? static_cast<char>(generator()) : sign;
    }
    return bytes;
  };
  const uint64_t hash_error = *rc::gen::element(0, 0, 1);
  RowMap rows;
  // A head also has two bytes of length, and a tag that cannot be derived.
  const size_t max_partition_size = hash_error == 0 ? 253 : 249;
  std::string partition = draw_string(max_partition_size);
  for (size_t count = *rc::gen::element<size_t>(1, 2, 9, 64, kMaxColumnStringCount); count > 0; --count) {
    if (generator() % 3 != 0) partition = draw_string(max_partition_size);
    rows[encode_item_key(partition, draw_string(255), hash_error)] = draw_string(255);
  }
  return rows;
}

RC_GTEST_PROP(ColumnPageTest, ReadsAndFindsEachRowInAnyOrder, ()) {
  const RowMap rows = generate_rows();
  const std::string encoding = encode_rows(rows);
  ColumnPageReader reader;
  RC_ASSERT(reader.open_page(encoding));
  RC_ASSERT(reader.get_row_count() == rows.size());
  size_t index = 0;
  DecodedRows batch;
  const size_t batch_size = *rc::gen::inRange<size_t>(1, DecodedRows::kMaxCount + 1);
  for (const auto& [key, value] : rows) {
    if (index % batch_size == 0) reader.read_rows(index, std::min(batch_size, rows.size() - index), batch);
    RC_ASSERT(batch.rows[index % batch_size].key == key);
    RC_ASSERT(batch.rows[index % batch_size].value == value);
    RC_ASSERT(reader.read_key(index) == key);
    RC_ASSERT(reader.read_value(index) == value);
    RC_ASSERT(reader.find_lower_bound(key) == index);
    ++index;
    RC_ASSERT(reader.find_lower_bound(key + '\0') == index);
  }
}

RC_GTEST_PROP(ColumnPageTest, RejectsATruncatedOrExtendedPage, ()) {
  const std::string encoding = encode_rows(generate_rows());
  ColumnPageReader reader;
  for (size_t size = 0; size < encoding.size(); size += 1 + size / 64) {
    // A copy, so that AddressSanitizer sees a read past its end.
    RC_ASSERT_FALSE(reader.open_page(encoding.substr(0, size)));
  }
  RC_ASSERT_FALSE(reader.open_page(encoding + '\0'));
}

TEST(ColumnPageTest, RefusesALongStringAndTooManySizes) {
  EXPECT_EQ(encode_rows({{encode_item_key("p", "a"), std::string(256, 'v')}}), "");
  EXPECT_EQ(encode_rows({{encode_item_key("p", std::string(256, 'a')), "v"}}), "");
  EXPECT_EQ(encode_rows({{encode_item_key(std::string(254, 'p'), "a"), "v"}}), "");
  RowMap rows;
  for (size_t size = 0; size <= kMaxShapeCount; ++size) {
    rows[encode_item_key("p", std::to_string(size))] = std::string(size, 'v');
    const std::string encoding = encode_rows(rows);
    EXPECT_EQ(ColumnPageReader().open_page(encoding), size < kMaxShapeCount);
  }
}

TEST(ColumnPageTest, HasTheDocumentedBytes) {
  const RowMap rows = {{encode_item_key("p", "a"), "\x02\x0E"}, {encode_item_key("p", "b"), "\x02\x01"}};
  EXPECT_EQ(encode_rows(rows),
            "\1\1"
            // One constant shape. The second selector repeats the head.
            "\1\1\2\0\3\1p\2"
            // The two lowest bits vary.
            "\1\0\1\1\3\1\x60\x09"
            // Four bits vary, and the two highest of them are copies.
            "\1\0\2\2\x0F\3\2\x0C\6"
            "\0\0\0\0\0\0\0\0\0"sv);
}

TEST(ColumnPageTest, ASmallSignedIntegerTakesOnlyItsSignificantBits) {
  RowMap rows;
  for (int64_t number = -128; number < 128; ++number) {
    rows[encode_item_key("p", std::string(1, static_cast<char>(number)))] =
        std::string(reinterpret_cast<const char*>(&number), sizeof(number));
  }
  // One bit for the head's selector, and eight each for the item and the value.
  EXPECT_LT(encode_rows(rows).size(), rows.size() * 17 / 8 + 64);
}

TEST(ColumnPageTest, OneOfFewItemNamesTakesOnlyItsSelector) {
  const auto encode_items = [](std::string_view second_item) {
    RowMap rows;
    for (int index = 0; index < 200; ++index)
      rows[encode_item_key(std::to_string(100 + index), index % 2 == 0 ? "balance" : second_item)] = "v";
    const std::string encoding = encode_rows(rows);
    ColumnPageReader reader;
    EXPECT_TRUE(reader.open_page(encoding));
    for (size_t index = 0; const auto& row : rows) EXPECT_EQ(reader.read_key(index++), row.first);
    return encoding.size();
  };
  EXPECT_LT(encode_items("savings"), encode_items("balance") + 200 / 8 + 16);
}

// Returns the codec of a page of the values that `make_value` returns.
BlockCodec get_chosen_codec(const std::function<std::string(std::mt19937_64&)>& make_value) {
  std::mt19937_64 generator(1);
  PageBuilder page;
  for (int index = 0; !page.is_full(/*is_within_partition=*/false); ++index) {
    const std::string key = encode_item_key("p", fmt::format("{:04}", index));
    page.add_row(key, encode(Value::make_bytes(make_value(generator))), get_partition_prefix(key).size(),
                 get_common_prefix_size(page.get_last_key(), key));
  }
  std::string content;
  return decode_block(page.finish_page(), "page", content).codec;
}

TEST(PageBuilderTest, ChoosesColumnsForRecordsLz4ForTextAndNothingForRandomBytes) {
  EXPECT_EQ(get_chosen_codec([](auto& generator) { return fmt::format("id={:020}", generator()); }),
            BlockCodec::kColumns);
  EXPECT_EQ(get_chosen_codec([](auto& generator) {
              std::string text;
              while (text.size() < 150)
                text += generator() % 2 == 0 ? "a payment was sent " : "and refunded; ";
              return text;
            }),
            BlockCodec::kLz4);
  EXPECT_EQ(get_chosen_codec([](auto& generator) {
              std::string bytes(1000, '\0');
              std::ranges::generate(bytes, std::ref(generator));
              return bytes;
            }),
            BlockCodec::kPlain);
}

}  // namespace
}  // namespace tideline
