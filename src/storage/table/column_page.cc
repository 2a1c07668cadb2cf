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

bool has_repeated_head(const TableRow& row) {
  return row.shared_size >= row.head_size && row.shared_size > 0;
}

// True for the keys of items. Their tags would be the least compressible part of a small row.
bool has_partition_tags(const PendingPage& page) {
  return std::ranges::all_of(page.rows, [&](const TableRow& row) {
    if (has_repeated_head(row)) return true;
    if (row.head_size < sizeof(PartitionTag)) return false;
    const std::string_view head = page.bytes.substr(row.offset, row.head_size);
    const PartitionTag tag = compute_head_tag(head.substr(sizeof(tag)));
    return std::memcmp(head.data(), &tag, sizeof(tag)) == 0;
  });
}

ColumnString make_column_string(const char* data, size_t size, bool is_repeated = false) {
  return {data, static_cast<uint8_t>(size), /*shape_key=*/static_cast<uint8_t>(size), is_repeated};
}

// If `strings` have few values, as the item names of small partitions do, each value gets a shape of its own.
// A string then stores nothing but its selector.
void separate_few_values(std::span<ColumnString> strings) {
  constexpr size_t kMaxValueCount = 8;
  absl::InlinedVector<std::string_view, kMaxValueCount> values;
  std::array<uint8_t, kMaxColumnStringCount> value_indexes;
  for (size_t index = 0; index < strings.size(); ++index) {
    const std::string_view bytes(strings[index].data, strings[index].size);
    value_indexes[index] = std::ranges::find_if(values,
                                                [&](std::string_view value) {
                                                  return value.size() == bytes.size() &&
                                                         get_common_prefix_size(value, bytes) == bytes.size();
                                                }) -
                           values.begin();
    if (value_indexes[index] < values.size()) continue;
    // A shape costs as much as several strings.
    if (values.size() >= std::min(kMaxValueCount, strings.size() / kMaxValueCount)) return;
    values.push_back(bytes);
  }
  for (size_t index = 0; index < strings.size(); ++index) strings[index].shape_key = value_indexes[index];
}

}  // namespace

[[gnu::flatten]] size_t encode_column_page(const PendingPage& page, char* output) {
  const size_t tag_size = has_partition_tags(page) ? sizeof(PartitionTag) : 0;
  std::array<std::array<ColumnString, kMaxColumnStringCount>, kColumnCount> columns;
  for (size_t index = 0; index < page.rows.size(); ++index) {
    const TableRow& row = page.rows[index];
    const char* key = page.bytes.data() + row.offset;
    const size_t head_size = row.head_size - tag_size;
    const size_t tail_size = row.key_size - row.head_size;
    if ((head_size | tail_size | row.value_size) > kMaxColumnStringBytes) return 0;
    columns[0][index] = make_column_string(key + tag_size, head_size, has_repeated_head(row));
    columns[1][index] = make_column_string(key + row.head_size, tail_size);
    columns[2][index] = make_column_string(key + row.key_size, row.value_size);
  }
  separate_few_values(std::span(columns[1]).first(page.rows.size()));
  output[0] = static_cast<char>(page.rows.size() - 1);
  output[1] = static_cast<char>(tag_size != 0);
  char* end = output + kHeaderBytes;
  for (const auto& strings : columns) {
    end = encode_column(std::span(strings).first(page.rows.size()), end);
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
