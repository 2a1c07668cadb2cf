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

  bool has_repeated_head() const { return shared_size >= std::max<uint16_t>(head_size, 1); }
};

struct PendingPage {
  // Followed by kColumnStringPaddingBytes.
  std::string_view bytes;
  std::span<const TableRow> rows;

  std::string_view get_key(const TableRow& row) const { return {bytes.data() + row.offset, row.key_size}; }
  std::string_view get_value(const TableRow& row) const { return {get_key(row).end(), row.value_size}; }

  // Calls `visit` with each head that does not repeat the previous one.
  void visit_heads(auto visit) const {
    // A branch on each row would be unpredictable.
    std::array<uint8_t, kMaxColumnStringCount> indexes;
    size_t count = 0;
    for (size_t index = 0; index < rows.size(); ++index) {
      indexes[count] = index;
      count += rows[index].has_repeated_head() ? 0 : 1;
    }
    for (const uint8_t index : std::span(indexes).first(count))
      visit(std::string_view(bytes.data() + rows[index].offset, rows[index].head_size));
  }
};

// The size and the first and last eight bytes of a string of a PendingPage, which identify a short string.
struct StringEnds {
  static constexpr size_t kMaxIdentifiedBytes = 2 * kWordBytes;

  StringEnds() = default;
  StringEnds(const char* data, size_t string_size) : size(string_size) {
    const size_t word_bytes = std::min(size, kWordBytes);
    // One shift by 64 would be undefined.
    const uint64_t mask = ~(UINT64_MAX << 4 * word_bytes << 4 * word_bytes);
    first_word = load_word(data) & mask;
    last_word = load_word(data + size - word_bytes) & mask;
  }

  bool operator==(const StringEnds&) const = default;
  // Its high bits are the better ones.
  uint64_t compute_hash() const {
    return (first_word + std::rotl(last_word, 29) + size) * 0x9E3779B97F4A7C15;
  }

  uint64_t first_word = 0;
  uint64_t last_word = 0;
  size_t size = 0;
};

constexpr size_t kColumnCount = 3;

// Bounds the bytes that encode_column_page touches.
constexpr size_t get_max_column_page_size(const PendingPage& page) {
  return 2 + kColumnCount * get_max_column_size(0) + page.bytes.size();
}

// `page` has 1 to kMaxColumnStringCount rows. Returns the size of the encoding, or 0 if a column's strings
// are too long or have too many sizes.
size_t encode_column_page(const PendingPage& page, char* output);

// Consecutive rows of a column page.
struct DecodedRows {
  static constexpr size_t kMaxCount = 32;

  struct Row {
    std::string_view key;
    std::string_view value;
  };

  // They point into `bytes`.
  std::array<Row, kMaxCount> rows;
  ByteBuffer bytes;
};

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
  // Decodes `count` rows from `first_index` on, which is cheaper than one by one.
  void read_rows(size_t first_index, size_t count, DecodedRows& output) const;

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
