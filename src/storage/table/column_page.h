// A page whose rows are split into three columns: the head of the key, its tail, and the value.
#pragma once

#include "storage/row/stored_key.h"
#include "storage/table/packed_column.h"

namespace tideline {

// A row of a page that is being written. Its value follows its key.
struct TableRow {
  uint32_t offset;
  uint32_t value_size;
  uint16_t key_size;
  // The part of the key that names the partition of an item, or the id of a request.
  uint16_t head_size;
  // The size of the prefix that the key shares with the page's previous one.
  uint16_t shared_size;
};

struct PendingPage {
  // Followed by kColumnStringPaddingBytes.
  std::string_view bytes;
  std::span<const TableRow> rows;
};

constexpr size_t kColumnCount = 3;

// Bounds the bytes that encode_column_page touches.
constexpr size_t get_max_column_page_size(const PendingPage& page) {
  return 2 + kColumnCount * get_max_column_size(0) + page.bytes.size();
}

// `page` has 1 to kMaxColumnStringCount rows. Returns the size of the encoding, or 0 if a column's strings
// are too long or have too many sizes.
size_t encode_column_page(const PendingPage& page, char* output);

class ColumnPageReader {
 public:
  // Returns false if `page` is malformed. Its bytes must outlive the reads.
  [[nodiscard]] bool open_page(std::string_view page);

  size_t get_row_count() const { return row_count_; }
  // Returns the index of the first row whose key is not less than `key`.
  size_t find_lower_bound(std::string_view key);
  // The result of each of these two is valid until the next call that reads the same part of a row.
  std::string_view read_key(size_t index);
  std::string_view read_value(size_t index) {
    return {value_.data(), columns_[2].read_string(index, value_.data())};
  }

 private:
  std::array<ColumnDecoder, kColumnCount> columns_;
  size_t row_count_ = 0;
  bool has_partition_tags_ = false;
  // These two describe the head in key_.
  uint32_t head_location_ = 0;
  size_t head_size_ = 0;
  std::array<char, sizeof(PartitionTag) + 2 * ColumnDecoder::kOutputBytes> key_;
  std::array<char, ColumnDecoder::kOutputBytes> value_;
};

}  // namespace tideline
