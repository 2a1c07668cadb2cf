#include "protocol/records/record_template.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "protocol/records/padded_integers.h"

namespace tideline {
namespace {

void expect_exact_conversions(uint64_t value) {
  std::array<char, kIntegerPaddingBytes> bytes{};
  bytes.fill('\xFF');
  const std::string_view varint(bytes.data(), write_padded_varint(bytes.data(), value));
  EXPECT_EQ(varint, encode(value));
  const char* cursor = bytes.data();
  EXPECT_EQ(read_padded_varint(cursor), value);
  EXPECT_EQ(cursor, varint.end());
  const std::string_view digits(bytes.data(), write_padded_decimal(bytes.data(), value));
  EXPECT_EQ(digits, std::to_string(value));
  EXPECT_EQ(parse_padded_decimal(digits), value);
}

TEST(PaddedIntegers, ConvertsValuesOfEverySize) {
  Random random(1);
  for (int shift = 0; shift < 64; ++shift) {
    for (const uint64_t value : {UINT64_MAX >> shift, uint64_t{1} << shift}) expect_exact_conversions(value);
    for (int count = 0; count < 1000; ++count) expect_exact_conversions(random.draw_bits() >> shift);
  }
  // Every group of four digits, in both halves of a word.
  for (uint64_t value = 0; value <= 10'000; ++value) expect_exact_conversions(value * 10'001);
}

TEST(PaddedIntegers, RefusesTextThatANumberWouldNotRestore) {
  const auto parse_text = [](const std::string& text) {
    return parse_padded_decimal(std::string_view(text + "12345678").substr(0, text.size()));
  };
  for (const char* text : {"", "00", "012", "-1", "+1", "18446744073709551616"})
    EXPECT_EQ(parse_text(text), std::nullopt) << text;
  for (int byte = 0; byte < 256; ++byte)
    EXPECT_EQ(parse_text({'1', static_cast<char>(byte), '9'}).has_value(), byte >= '0' && byte <= '9');
}

std::vector<TemplateStep> draw_steps(Random& random) {
  std::vector<TemplateStep> steps;
  for (int count = random.draw_integer(0, 8); count > 0; --count) {
    steps.push_back(
        {std::string(random.draw_element({0, 0, 0, 1, 3, 17, 120}), '\1'),
         static_cast<StepKind>(random.draw_integer(0, static_cast<int>(StepKind::kRecordEnd) - 1)),
         static_cast<uint16_t>(random.draw_element({0, 1, 2, 5, 40}))});
  }
  steps.push_back({"", StepKind::kRecordEnd});
  return steps;
}

// Unpacking random bytes yields records that nearly match a template, with marks and copies in odd places.
TEST(RecordTemplate, UnpacksExactlyWhatAnyTemplateHasPacked) {
  Random random(1);
  int packed_count = 0;
  for (int count = 0; count < 100'000; ++count) {
    const std::optional<RecordTemplate> record_template = RecordTemplate::compile_steps(draw_steps(random));
    if (!record_template.has_value()) continue;
    std::vector<uint64_t> counters(3 * kCounterCount);
    PackingContext source{&counters[0]};
    PackingContext packer{&counters[kCounterCount]};
    PackingContext unpacker{&counters[2 * kCounterCount]};
    ByteBuffer records;
    ByteBuffer restored;
    for (int record_count = 0; record_count < 3; ++record_count) {
      std::string input(60, '\0');
      for (char& byte : input) byte = random.draw_element({'\0', '\1', '\1', '\2', '\x81', '\xFF'});
      input.insert(0, 1, '\0');
      input.reserve(input.size() + kInputPaddingBytes);
      std::string_view unread = input;
      const size_t offset = records.get_size();
      if (!RecordTemplate::unpack_records({&record_template, 1}, unread, 0, source, records)) break;
      char* const end = records.reserve_tail(kInputPaddingBytes);
      if (random.draw_chance(30))
        end[-1 - random.draw_integer(0, int(records.get_size() - offset) - 1)] ^= '\x80';

      std::array<char, kRecordBufferBytes + kInputPaddingBytes> packed;
      packed[0] = 0;
      const std::string_view record = records.get_view().substr(offset);
      const char* packed_end =
          record_template->pack_record(records.get_view().data(), record, packer, packed.data() + 1);
      if (packed_end == nullptr) {
        restored.append_bytes(record);
        continue;
      }
      unread = {packed.data(), packed_end};
      ASSERT_TRUE(RecordTemplate::unpack_records({&record_template, 1}, unread, 0, unpacker, restored));
      ASSERT_TRUE(unread.empty());
      ASSERT_EQ(restored.get_view(), records.get_view());
      ++packed_count;
    }
  }
  EXPECT_GT(packed_count, 50'000);
}

TEST(RecordTemplate, RefusesUnmatchedRangesAndArgumentsBeyondTheirLimits) {
  const TemplateStep begin{"", StepKind::kBegin};
  const TemplateStep end{"", StepKind::kEnd};
  const TemplateStep last{"", StepKind::kRecordEnd};
  EXPECT_TRUE(RecordTemplate::compile_steps({begin, begin, end, end, last}));
  for (const std::vector<TemplateStep>& steps : std::vector<std::vector<TemplateStep>>{
           {},
           {begin, end},
           {last, last},
           {end, last},
           {begin, last},
           {begin, begin, begin, end, end, end, last},
           {{std::string(kMaxPackedRecordBytes, 'x')}, last},
           {{"", StepKind::kBytes, kMaxRunBytes + 1}, last},
           {{"", StepKind::kMark, kMarkCount}, last},
           {{"", StepKind::kCopy, (kMaxRunBytes + 1) * kMarkCount}, last}}) {
    EXPECT_FALSE(RecordTemplate::compile_steps(steps));
  }
}

}  // namespace
}  // namespace tideline
