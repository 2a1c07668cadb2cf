#include "storage/table/column_page.h"

#include <algorithm>

namespace tideline {
namespace {

// The row count minus 1, and whether the heads omit their partition tags.
constexpr size_t kHeaderBytes = 2;

// `head` is a length-prefixed partition. Other bytes get some tag too.
PartitionTag compute_head_tag(std::string_view head) {
  const size_t length_size = !head.empty() && static_cast<uint8_t>(head.front()) < 0x80 ? 1 : 2;
  return make_partition_tag(hash_bytes(head.substr(std::min(length_size, head.size()))));
}

// True for the keys of items. Their tags would be the least compressible part of a small row.
bool has_partition_tags(const PendingPage& page) {
  const auto has_tag = [](std::string_view head) {
    if (head.size() < sizeof(PartitionTag)) return false;
    const PartitionTag tag = compute_head_tag(head.substr(sizeof(tag)));
    return std::memcmp(head.data(), &tag, sizeof(tag)) == 0;
  };
  bool has_tags = has_tag(page.bytes.substr(page.rows[0].offset, page.rows[0].head_size));
  if (has_tags) page.visit_heads([&](std::string_view head) { has_tags &= has_tag(head); });
  return has_tags;
}

// If `strings` have few values, as the item names of small partitions do, each value gets a shape of its own.
// A string then stores nothing but its selector. Values that are not told apart only take more bits.
void separate_few_values(ColumnStrings& strings) {
  constexpr size_t kMaxValueCount = 8;
  // A shape costs as much as several strings.
  const size_t max_value_count = std::min(kMaxValueCount, strings.count / kMaxValueCount);
  std::array<uint64_t, kMaxValueCount> fingerprints;
  size_t value_count = 0;
  ColumnStrings::ByteArray value_numbers{};
  for (size_t index = 0; index < strings.count; ++index) {
    const uint8_t size = strings.sizes[index];
    const uint64_t fingerprint =
        (StringEnds(strings.data[index], size).compute_hash() & ~uint64_t{UINT8_MAX}) | size;
    size_t number = 0;
    for (size_t other = 0; other < value_count; ++other)
      number |= (other + 1) & -size_t{fingerprints[other] == fingerprint};
    if (number == 0) [[unlikely]] {
      if (value_count == max_value_count) return;
      fingerprints[value_count] = fingerprint;
      number = ++value_count;
    }
    value_numbers[index] = number;
  }
  strings.shape_keys = value_numbers;
}

}  // namespace

[[gnu::flatten]] size_t encode_column_page(const PendingPage& page, char* output) {
  const size_t tag_size = has_partition_tags(page) ? sizeof(PartitionTag) : 0;
  std::array<ColumnStrings, kColumnCount> columns;
  auto& [heads, tails, values] = columns;
  const std::span<const TableRow> rows = page.rows;
  const char* const bytes = page.bytes.data();
  size_t size_bits = 0;
  for (size_t index = 0; index < rows.size(); ++index) {
    const TableRow row = rows[index];
    const char* key = bytes + row.offset;
    const size_t head_size = row.head_size - tag_size;
    const size_t tail_size = row.key_size - row.head_size;
    size_bits |= head_size | tail_size | row.value_size;
    heads.data[index] = key + tag_size;
    heads.sizes[index] = head_size;
    heads.repeat_flags[index] = row.has_repeated_head() ? 1 : 0;
    tails.data[index] = key + row.head_size;
    tails.sizes[index] = tail_size;
    values.data[index] = key + row.key_size;
    values.sizes[index] = row.value_size;
  }
  if (size_bits > kMaxColumnStringBytes) return 0;
  for (ColumnStrings& strings : columns) {
    strings.count = rows.size();
    std::copy_n(strings.sizes.begin(), strings.count, strings.shape_keys.begin());
  }
  separate_few_values(tails);
  output[0] = static_cast<char>(rows.size() - 1);
  output[1] = static_cast<char>(tag_size != 0);
  char* end = output + kHeaderBytes;
  for (const ColumnStrings& strings : columns) {
    end = encode_column(strings, end);
    if (end == nullptr) return 0;
  }
  return std::fill_n(end, kBitStreamPaddingBytes, 0) - output;
}

bool ColumnPageReader::open_page(std::string_view page) {
  if (page.size() < kHeaderBytes + kBitStreamPaddingBytes) return false;
  row_count_ = static_cast<uint8_t>(page[0]) + 1;
  has_partition_tags_ = page[1] != 0;
  head_location_ = UINT32_MAX;
  page = page.substr(kHeaderBytes, page.size() - kHeaderBytes - kBitStreamPaddingBytes);
  for (ColumnDecoder& column : columns_) {
    if (!column.open_column(page, row_count_)) return false;
  }
  return page.empty();
}

size_t ColumnPageReader::find_lower_bound(std::string_view key) {
  size_t begin = 0;
  for (size_t end = row_count_; begin < end;) {
    const size_t middle = (begin + end) / 2;
    if (is_key_less(read_key(middle), key)) {
      begin = middle + 1;
    } else {
      end = middle;
    }
  }
  return begin;
}

void ColumnPageReader::read_rows(size_t first_index, size_t count, DecodedRows& output) const {
  const size_t tag_size = has_partition_tags_ ? sizeof(PartitionTag) : 0;
  std::array<std::array<uint8_t, kColumnCount>, DecodedRows::kMaxCount> sizes;
  // A column is written in whole words, so the next column overwrites the excess, and each row has padding.
  size_t byte_count = count * (tag_size + kWordBytes);
  for (size_t column = 0; column < kColumnCount; ++column) {
    for (size_t index = 0; index < count; ++index)
      byte_count += sizes[index][column] = columns_[column].get_string_size(first_index + index);
  }
  std::array<std::array<char*, DecodedRows::kMaxCount>, kColumnCount> strings;
  char* key = output.bytes.reserve_tail(byte_count);
  for (size_t index = 0; index < count; ++index) {
    char* const head = strings[0][index] = key + tag_size;
    char* const tail = strings[1][index] = head + sizes[index][0];
    char* const value = strings[2][index] = tail + sizes[index][1];
    output.rows[index] = {{key, value}, {value, sizes[index][2]}};
    key = value + sizes[index][2] + kWordBytes;
  }
  for (size_t column = 0; column < kColumnCount; ++column)
    columns_[column].read_strings(first_index, std::span(strings[column]).first(count));
  if (!has_partition_tags_) return;
  PartitionTag tag = 0;
  uint32_t previous_location = UINT32_MAX;
  for (size_t index = 0; index < count; ++index) {
    const uint32_t location = columns_[0].get_location(first_index + index);
    if (std::exchange(previous_location, location) != location)
      tag = compute_head_tag({strings[0][index], sizes[index][0]});
    std::memcpy(strings[0][index] - sizeof(tag), &tag, sizeof(tag));
  }
}

std::string_view ColumnPageReader::read_key(size_t index) {
  if (const uint32_t location = columns_[0].get_location(index); location != head_location_) {
    head_location_ = location;
    const size_t tag_size = has_partition_tags_ ? sizeof(PartitionTag) : 0;
    const size_t size = columns_[0].read_string(index, key_.data() + tag_size);
    head_size_ = tag_size + size;
    if (has_partition_tags_) {
      const PartitionTag tag = compute_head_tag({key_.data() + tag_size, size});
      std::memcpy(key_.data(), &tag, sizeof(tag));
    }
  }
  return {key_.data(), head_size_ + columns_[1].read_string(index, key_.data() + head_size_)};
}

}  // namespace tideline
