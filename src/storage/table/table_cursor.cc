#include "storage/table/table_cursor.h"

#include "base/prefetch.h"
#include "storage/table/column_page.h"
#include "storage/table/row_page.h"

namespace tideline {
namespace {

// Moves through the pages of tables in the direction of a range, and decodes the rows of the current page.
class PageReader {
 public:
  PageReader(TableList tables, const KeyRange& range, bool is_sequential)
      : tables_(std::move(tables)), range_(range), is_sequential_(is_sequential) {
    if (!range.is_reverse) std::reverse(tables_.begin(), tables_.end());
  }

  // Returns the file of the current table.
  const TableFile& open_file() {
    if (!file_) file_ = tables_.back()->open_file(/*should_keep_open=*/!is_sequential_);
    return *file_;
  }

  // Returns false after the last page.
  bool load_next_page() {
    while (!tables_.empty()) {
      if (!pages_) pages_.emplace(open_file(), range_, is_sequential_);
      if (pages_->advance_page()) {
        open_page(pages_->read_page());
        return true;
      }
      pages_.reset();
      file_.reset();
      tables_.pop_back();
    }
    return false;
  }

  // Returns null if the page is a sequence of rows.
  ColumnPageReader* get_columns() const { return has_columns_ ? columns_.get() : nullptr; }

  // The result is valid until the next call.
  std::string_view read_column_value(size_t index) { return check_value(columns_->read_value(index)); }
  [[gnu::flatten]] std::string_view check_value(std::string_view value) const {
    if (Value parsed_value; !decode(value, parsed_value)) throw_invalid_page();
    return value;
  }

  // Reads a sequence of rows in ascending order, and returns false at its end. `key` is valid until the next
  // call, and `value` until the next page.
  bool read_row(std::string_view& key, std::string_view& value) {
    if (!rows_.has_row()) return false;
    if (!rows_.read_row(key, value)) throw_invalid_page();
    return true;
  }

 private:
  void open_page(const BlockContent& page) {
    has_columns_ = page.codec == BlockCodec::kColumns;
    rows_.open_page(has_columns_ ? "" : page.bytes);
    if (!has_columns_) return;
    if (!columns_) columns_ = std::make_unique_for_overwrite<ColumnPageReader>();
    if (!columns_->open_page(page.bytes)) throw_invalid_page();
  }

  [[noreturn, gnu::noinline]] void throw_invalid_page() const {
    throw_corruption(tables_.back()->get_path(), "invalid page in {}");
  }

  // The remaining tables. The last is the current one.
  TableList tables_;
  const KeyRange& range_;
  const bool is_sequential_;
  std::shared_ptr<const TableFile> file_;
  std::optional<PageSource> pages_;
  bool has_columns_ = false;
  std::unique_ptr<ColumnPageReader> columns_;
  RowPageReader rows_;
};

class TableCursor : public RowCursor {
 public:
  TableCursor(TableList tables, const KeyRange& range, bool is_sequential)
      : pages_(std::move(tables), range, is_sequential), range_(range) {}

  const TableFile& open_file() { return pages_.open_file(); }

 protected:
  PageReader pages_;
  const KeyRange& range_;
};

class ForwardCursor final : public TableCursor {
 public:
  ForwardCursor(TableList tables, const KeyRange& range, bool is_sequential)
      : TableCursor(std::move(tables), range, is_sequential),
        batch_(is_sequential ? std::make_unique<DecodedRows>() : nullptr) {}

  bool advance_row() override {
    do {
      while (!read_row()) {
        if (!load_next_page()) return false;
      }
    } while (!is_in_range_ && is_key_less(key_, range_.begin));
    is_in_range_ = true;
    return range_.is_before_end(key_);
  }

 private:
  bool read_row() {
    if (begin_index_ == end_index_) return pages_.read_row(key_, value_);
    if (batch_) return read_batched_row();
    key_ = pages_.get_columns()->read_key(begin_index_);
    value_ = pages_.read_column_value(begin_index_++);
    return true;
  }

  bool read_batched_row() {
    if (batch_index_ == DecodedRows::kMaxCount) {
      pages_.get_columns()->read_rows(begin_index_,
                                      std::min(end_index_ - begin_index_, DecodedRows::kMaxCount), *batch_);
      batch_index_ = 0;
    }
    const DecodedRows::Row& row = batch_->rows[batch_index_++];
    ++begin_index_;
    // The other inputs of a merge evict the batch from the first-level cache.
    prefetch_memory(row.value.end() + kCacheLineBytes / 2);
    prefetch_memory(row.value.end() + 3 * kCacheLineBytes / 2);
    prefetch_memory(&row + 2);
    key_ = row.key;
    value_ = pages_.check_value(row.value);
    return true;
  }

  bool load_next_page() {
    if (!pages_.load_next_page()) return false;
    if (ColumnPageReader* columns = pages_.get_columns()) {
      begin_index_ = is_in_range_ ? 0 : columns->find_lower_bound(range_.begin);
      end_index_ = columns->get_row_count();
      batch_index_ = DecodedRows::kMaxCount;
    }
    return true;
  }

  bool is_in_range_ = false;
  // The remaining rows of a column page.
  size_t begin_index_ = 0;
  size_t end_index_ = 0;
  // Only a sequential cursor decodes rows ahead.
  const std::unique_ptr<DecodedRows> batch_;
  size_t batch_index_ = 0;
};

class ReverseCursor final : public TableCursor {
 public:
  using TableCursor::TableCursor;

  bool advance_row() override {
    while (rows_.empty() && end_index_ == 0) {
      if (!pages_.load_next_page()) return false;
      if (ColumnPageReader* columns = pages_.get_columns()) {
        end_index_ = range_.end.empty() ? columns->get_row_count() : columns->find_lower_bound(range_.end);
      } else {
        collect_rows();
      }
    }
    if (end_index_ > 0) {
      key_ = pages_.get_columns()->read_key(--end_index_);
      value_ = pages_.read_column_value(end_index_);
      return !is_key_less(key_, range_.begin);
    }
    key_ = std::string_view(keys_).substr(rows_.back().key_offset, rows_.back().key_size);
    value_ = rows_.back().value;
    rows_.pop_back();
    return true;
  }

 private:
  struct Row {
    size_t key_offset;
    size_t key_size;
    // Points into the current page.
    std::string_view value;
  };

  // A sequence of rows can only be decoded forwards.
  void collect_rows() {
    keys_.clear();
    for (std::string_view key, value; pages_.read_row(key, value);) {
      if (is_key_less(key, range_.begin)) continue;
      if (!range_.is_before_end(key)) break;
      rows_.push_back({keys_.size(), key.size(), value});
      keys_ += key;
    }
  }

  // The number of remaining rows of a column page.
  size_t end_index_ = 0;
  std::string keys_;
  absl::InlinedVector<Row, 4> rows_;
};

// Yields a bound, and then the rows.
class DeferredCursor final : public RowCursor {
 public:
  DeferredCursor(std::string bound, std::unique_ptr<RowCursor> rows)
      : bound_(std::move(bound)), rows_(std::move(rows)) {}

  bool advance_row() override {
    if (key_.empty()) {
      key_ = bound_;
      return true;
    }
    if (!rows_->advance_row()) return false;
    key_ = rows_->get_key();
    value_ = rows_->get_value();
    return true;
  }

 private:
  const std::string bound_;
  const std::unique_ptr<RowCursor> rows_;
};

std::unique_ptr<TableCursor> make_cursor(TableList tables, const KeyRange& range, bool is_sequential) {
  if (range.is_reverse) return std::make_unique<ReverseCursor>(std::move(tables), range, is_sequential);
  return std::make_unique<ForwardCursor>(std::move(tables), range, is_sequential);
}

}  // namespace

std::unique_ptr<RowCursor> make_table_cursor(TableList tables, const KeyRange& range, bool is_sequential) {
  return make_cursor(std::move(tables), range, is_sequential);
}

std::unique_ptr<RowCursor> make_deferred_cursor(TableList tables, const KeyRange& range,
                                                std::string_view partition_prefix,
                                                const KeyRange& item_range) {
  std::unique_ptr<TableCursor> rows = make_cursor(std::move(tables), range, /*is_sequential=*/false);
  // Each of several tables has a row in the range, so the first table's bound holds for all.
  const ItemSummary* summary = rows->open_file().get_item_summary();
  if (summary == nullptr) return rows;
  const std::optional<std::string_view> bound = summary->find_bound(item_range);
  if (!bound) return nullptr;
  return std::make_unique<DeferredCursor>(fmt::format("{}{}", partition_prefix, *bound), std::move(rows));
}

}  // namespace tideline
