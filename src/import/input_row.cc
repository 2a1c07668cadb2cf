#include "import/input_row.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "model/stamped_item.h"

namespace tideline {

std::string quote_input(std::string_view text) {
  constexpr size_t kMaxQuotedBytes = 80;
  return fmt::format("{:?}{}", text.substr(0, kMaxQuotedBytes), text.size() > kMaxQuotedBytes ? "..." : "");
}

std::string describe_key(const client::RowView& row) {
  return fmt::format("item {} of partition {}", quote_input(row.item), quote_input(row.partition));
}

std::string_view trim_whitespace(std::string_view text) {
  const absl::string_view trimmed = absl::StripAsciiWhitespace({text.data(), text.size()});
  return {trimmed.data(), trimmed.size()};
}

std::string_view remove_byte_order_mark(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  return text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
}

int64_t parse_input_integer(std::string_view text, std::string_view field_name, uint64_t line_number) {
  int64_t integer = 0;
  if (absl::SimpleAtoi({text.data(), text.size()}, &integer)) return integer;
  throw InputError(line_number, fmt::format("{} is {}, expected a signed 64-bit integer without decimals, "
                                            "separators or symbols; write amounts in minor units",
                                            quote_input(field_name), quote_input(text)));
}

void check_row_limits(const InputRow& row) {
  const auto check_size = [&](std::string_view name, size_t size, size_t limit) {
    if (size > limit)
      throw InputError(row.line_number, fmt::format("the {} has {} bytes, limit {}", name, size, limit));
  };
  if (row.partition.empty()) throw InputError(row.line_number, "the partition is empty");
  check_size("partition", row.partition.size(), kMaxPartitionBytes);
  check_size("item", row.item.size(), kMaxItemBytes);
  check_size("value", row.bytes.size(), kMaxValueBytes);
  if (row.is_history && !has_stamp_suffix(row.item))
    throw InputError(row.line_number, "the row is marked as history, but its item does not end with a stamp");
}

}  // namespace tideline
