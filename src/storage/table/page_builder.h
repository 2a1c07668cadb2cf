#pragma once

#include <array>

#include "storage/table/column_page.h"
#include "storage/table/table_format.h"

namespace tideline {

// Collects the rows of one page after another, and encodes each as a block. It tries all codecs on some
// pages, and gives the following ones the cheapest codec that is not much worse.
class PageBuilder {
 public:
  // The last added key, also after finish_page.
  std::string_view get_last_key() const { return {bytes_.data() + last_key_offset_, last_key_size_}; }
  // The size of the open page as plain rows, roughly.
  size_t get_plain_size() const { return plain_size_; }
  // A page ends between partitions if possible, so that a scan of a small partition reads one page.
  bool is_full(bool is_within_partition) const {
    if (plain_size_ < target_plain_size_ && row_count_ < kTargetRowCount) [[likely]]
      return false;
    return !is_within_partition || plain_size_ >= 2 * target_plain_size_ ||
           row_count_ == kMaxColumnStringCount;
  }
  // The result is valid until the next row is added.
  PendingPage get_page() const { return {{bytes_.data(), size_}, {rows_.data(), row_count_}}; }

  // The page is not full. `head_size` is that of TableRow, and follows from the head's own bytes.
  // `common_size` is the size of the prefix that `key` shares with the last key.
  [[gnu::flatten]] void add_row(std::string_view key, std::string_view value, size_t head_size,
                                size_t common_size) {
    const size_t end = size_ + key.size() + value.size();
    if (end + kColumnStringPaddingBytes > bytes_.size()) bytes_.resize(end + kGrowthBytes);
    char* const output = bytes_.data() + size_;
    const size_t shared_size = row_count_ == 0 ? 0 : common_size;
    TableRow& row = rows_[row_count_++];
    row.offset = size_;
    row.value_size = value.size();
    row.key_size = key.size();
    row.head_size = head_size;
    row.shared_size = shared_size;
    plain_size_ += 2 + key.size() - shared_size + value.size();
    last_key_offset_ = std::exchange(size_, end);
    last_key_size_ = key.size();
    if (key.end() == value.begin()) {
      std::memcpy(output, key.data(), key.size() + value.size());
    } else {
      copy_bytes(copy_bytes(output, key), value);
    }
  }

  // The page has a row. Returns its block, which is valid until the next call.
  std::string_view finish_page();

 private:
  // Of a block of columns, and of the plain rows of another.
  static constexpr size_t kTargetPageBytes = 4000;
  static constexpr size_t kTargetRowCount = kMaxColumnStringCount - 32;
  static constexpr size_t kGrowthBytes = size_t{32} << 10;

  void choose_codecs();
  std::string_view encode_rows(BlockCodec codec);
  // Returns nothing if the rows do not suit columns.
  std::string_view encode_columns();

  // The keys and values of the open page are its first size_ bytes.
  std::string bytes_;
  size_t size_ = 0;
  std::array<TableRow, kMaxColumnStringCount> rows_;
  size_t row_count_ = 0;
  size_t plain_size_ = 0;
  size_t last_key_offset_ = 0;
  size_t last_key_size_ = 0;

  size_t page_count_ = 0;
  size_t next_trial_index_ = 0;
  size_t target_plain_size_ = kTargetPageBytes;
  bool prefers_columns_ = false;
  // For the pages that do not get columns.
  BlockCodec row_codec_ = BlockCodec::kPlain;
  std::string content_;
  BlockEncoder encoder_;
};

}  // namespace tideline
