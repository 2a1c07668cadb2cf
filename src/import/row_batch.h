// The rows that an import writes in one transaction.
#pragma once

#include <vector>

#include "import/input_row.h"

namespace tideline {

class RowBatch {
 public:
  void add_row(const InputRow& row) {
    rows_.push_back({copy_bytes(row.partition), copy_bytes(row.item), copy_bytes(row.bytes), row.kind,
                     row.is_history, row.integer, row.line_number});
  }

  // The result points into this batch.
  InputRow get_row(size_t index) const {
    const StoredRow& row = rows_[index];
    return {{get_bytes(row.partition), get_bytes(row.item), row.kind, row.integer, get_bytes(row.bytes),
             row.is_history},
            row.line_number};
  }

  size_t get_row_count() const { return rows_.size(); }
  bool is_full() const { return rows_.size() == kMaxRowCount || bytes_.size() >= kFullBytes; }

 private:
  // Other values give other batches, and so require a new format of the progress file.
  static constexpr size_t kMaxRowCount = 500;
  static constexpr size_t kFullBytes = size_t{256} << 10;

  struct ByteRange {
    uint32_t offset;
    uint32_t size;
  };
  struct StoredRow {
    ByteRange partition;
    ByteRange item;
    ByteRange bytes;
    client::Value::Kind kind;
    bool is_history;
    int64_t integer;
    uint64_t line_number;
  };

  ByteRange copy_bytes(std::string_view bytes) {
    const ByteRange range{static_cast<uint32_t>(bytes_.size()), static_cast<uint32_t>(bytes.size())};
    bytes_ += bytes;
    return range;
  }
  std::string_view get_bytes(ByteRange range) const { return {bytes_.data() + range.offset, range.size}; }

  std::string bytes_;
  std::vector<StoredRow> rows_;
};

}  // namespace tideline
