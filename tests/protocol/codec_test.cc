#include "base/codec.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "protocol/records/records.h"

namespace tideline {
namespace {

TEST(Codec, DecodesWhatItEncodesAndRefusesEveryPrefix) {
  EXPECT_TRUE(rc::check([](int64_t integer, uint64_t count, const std::vector<std::string>& strings) {
    const std::string bytes = encode(integer, count, strings);
    int64_t decoded_integer = 0;
    uint64_t decoded_count = 0;
    std::vector<std::string> decoded_strings;
    RC_ASSERT(decode(bytes, decoded_integer, decoded_count, decoded_strings));
    RC_ASSERT(decoded_integer == integer && decoded_count == count && decoded_strings == strings);
    for (size_t size = 0; size < bytes.size(); ++size) {
      RC_ASSERT(
          !decode(std::string_view(bytes).substr(0, size), decoded_integer, decoded_count, decoded_strings));
    }
  }));
}

TEST(Codec, EncodesVarintsOfEverySizeAlikeInBothOutputs) {
  for (int bit = 0; bit < 64; ++bit) {
    const uint64_t power = uint64_t{1} << bit;
    for (const uint64_t value :
         {power - 1, power, power | (power - 1), power | (0x5A5A'5A5A'5A5A'5A5A % power)}) {
      ByteBuffer buffer;
      append_encoded(buffer, value, value);
      EXPECT_EQ(buffer.get_view(), encode(value, value));
      uint64_t first = 0;
      uint64_t second = 0;
      EXPECT_TRUE(decode(buffer.get_view(), first, second));
      EXPECT_EQ(first, value);
      EXPECT_EQ(second, value);
    }
  }
}

TEST(Codec, DelimitsEverySizeAlikeInBothOutputs) {
  std::string text;
  for (; text.size() < 17'000; text += static_cast<char>(text.size())) {
    ByteBuffer buffer;
    append_delimited(buffer, UINT64_MAX, text);
    ASSERT_EQ(buffer.get_view(), encode(encode(UINT64_MAX) + encode(text.size()) + text));
  }
}

TEST(Codec, RefusesValuesOutsideTheirType) {
  uint16_t integer = 0;
  ValueKind kind{};
  EXPECT_FALSE(decode(encode(uint32_t{65'536}), integer));
  EXPECT_FALSE(decode(encode(uint8_t{3}), kind));
}

// Stored logs depend on these bytes. A change needs a new kRecordFormatVersion and a migration.
TEST(Codec, RecordsKeepTheBytesOfFormatVersion5) {
  EffectWriter effects;
  effects.append_effect(
      {.kind = EffectKind::kPut, .partition = "p", .item = "a", .value = Value::make_integer(-2)});
  effects.append_effect({.kind = EffectKind::kRequest,
                         .partition = "p",
                         .item = "i",
                         .request_header = {.scope = StoredScope::kPartition, .digest = {300, 5}}});
  WritesRecord record{.verdict = {.outcome = Outcome::kCommitted, .stamp = {9, 8, 7}},
                      .effects = effects.get_list()};
  record.dependencies.add_position({8, 7, 6});
  const std::vector<uint8_t> expected = {1,   0, 1,   8, 7, 6, 0, 9, 8,   7, 0, 2, 16,   3,   1,
                                         'p', 1, 'a', 2, 3, 6, 0, 1, 'i', 0, 1, 5, 0xAC, 0x02};
  EXPECT_EQ(encode(WritesRecord::kKind, record), std::string(expected.begin(), expected.end()));
}

TEST(Codec, SkipsVarintsOfEverySizeAtEveryDistanceFromTheEnd) {
  std::string bytes;
  std::vector<size_t> ends{0};
  for (int index = 0; index < 64; ++index) {
    append_encoded(bytes, uint64_t{1} << index * 23 % 64);
    ends.push_back(bytes.size());
  }
  for (size_t size = 0; size <= bytes.size(); ++size) {
    for (size_t count = 0; count < ends.size(); ++count) {
      Decoder decoder({bytes.data(), size});
      ASSERT_EQ(decoder.skip_values<uint64_t>(count), ends[count] <= size);
      ASSERT_EQ(decoder.get_remainder().size(), size - std::min(size, ends[count]));
    }
  }
}

}  // namespace
}  // namespace tideline
