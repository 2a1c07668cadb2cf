#include "storage/store/table.h"

#include <rocksdb/iterator.h>
#include <rocksdb/sst_file_reader.h>

namespace tideline {
namespace {

constexpr size_t kReadaheadBytes = size_t{128} << 10;
constexpr size_t kMaxIdlePageBytes = size_t{16} << 10;

// A reader holds its options, the top level of the table's index, and an idle iterator with its page.
size_t estimate_reader_bytes(const TableInfo& info) { return (size_t{24} << 10) + info.size / 2048; }

// Moves between the pages of a table, and decodes the rows of the current one in ascending order.
class PageReader {
 public:
  PageReader(const Table& table, bool is_sequential)
      : table_(table), is_sequential_(is_sequential), source_(table.open_iterator(is_sequential)) {}
  ~PageReader() {
    // A large page is not worth its memory.
    if (!is_sequential_ && iterator_->Valid() && iterator_->value().size() <= kMaxIdlePageBytes) {
      table_.recycle_iterator(std::move(source_));
    }
  }

  // Moves to the first page whose last key is at least `key`, or else to the last page.
  void seek_page(std::string_view key) {
    iterator_->Seek(kPageKeyPrefix +
                    std::string(std::min<std::string_view>(key, table_.get_info().last_key)));
    load_page();
  }
  bool move_to_next_page() {
    if (iterator_->key().ToStringView().substr(1) == table_.get_info().last_key) return false;
    iterator_->Next();
    load_page();
    return true;
  }
  // The current page must not be the first.
  void move_to_previous_page() {
    iterator_->Prev();
    load_page();
  }

  // Returns false at the end of the page. `key` and `value` are valid until the next call.
  bool read_row(std::string_view& key, std::string_view& value) {
    if (rows_.is_empty()) return false;
    uint16_t shared_size = 0;
    std::string_view suffix;
    Value parsed_value;
    const bool is_valid_key = rows_.read(shared_size, suffix) && shared_size <= key_size_;
    value = rows_.get_remainder();
    if (!is_valid_key || !rows_.read(parsed_value)) throw_invalid_page();
    value.remove_suffix(rows_.get_remainder().size());
    key_size_ = shared_size + suffix.size();
    if (key_size_ > key_buffer_.size()) key_buffer_.resize(2 * key_size_);
    std::memcpy(key_buffer_.data() + shared_size, suffix.data(), suffix.size());
    key = {key_buffer_.data(), key_size_};
    return true;
  }

 private:
  void load_page() {
    check_table_status(iterator_->status(), table_.get_path());
    if (!iterator_->Valid() || !iterator_->key().ToStringView().starts_with(kPageKeyPrefix)) {
      throw_invalid_page();
    }
    rows_ = Decoder(iterator_->value().ToStringView());
    key_size_ = 0;
  }

  [[noreturn]] void throw_invalid_page() const {
    throw_corruption("invalid page in {}", table_.get_path().string());
  }

  const Table& table_;
  const bool is_sequential_;
  TableIterator source_;
  rocksdb::Iterator* const iterator_ = source_.iterator.get();
  Decoder rows_{""};
  std::string key_buffer_;
  size_t key_size_ = 0;
};

class ForwardCursor final : public RowCursor {
 public:
  ForwardCursor(std::unique_ptr<PageReader> pages, const KeyRange& range)
      : pages_(std::move(pages)), range_(range) {
    pages_->seek_page(range_.begin);
  }

  bool advance_row() override {
    do {
      while (!pages_->read_row(key_, value_)) {
        if (!pages_->move_to_next_page()) return false;
      }
    } while (!is_in_range_ && key_ < range_.begin);
    is_in_range_ = true;
    return range_.is_before_end(key_);
  }

 private:
  const std::unique_ptr<PageReader> pages_;
  const KeyRange& range_;
  bool is_in_range_ = false;
};

// Collects the rows of the range from one page at a time, because a page can only be decoded forwards.
class ReverseCursor final : public RowCursor {
 public:
  ReverseCursor(std::unique_ptr<PageReader> pages, const KeyRange& range, const TableInfo& info)
      : pages_(std::move(pages)), range_(range), lowest_key_(std::max(range.begin, info.first_key)) {
    pages_->seek_page(range_.end.empty() ? info.last_key : range_.end);
    collect_rows();
  }

  bool advance_row() override {
    while (rows_.empty()) {
      if (is_last_page_) return false;
      pages_->move_to_previous_page();
      collect_rows();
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

  void collect_rows() {
    keys_.clear();
    for (std::string_view key, value; pages_->read_row(key, value);) {
      const int order = key.compare(lowest_key_);
      if (order <= 0) is_last_page_ = true;
      if (order < 0) continue;
      if (!range_.is_before_end(key)) break;
      rows_.push_back({keys_.size(), key.size(), value});
      keys_ += key;
    }
  }

  const std::unique_ptr<PageReader> pages_;
  const KeyRange& range_;
  const std::string_view lowest_key_;
  std::string keys_;
  std::vector<Row> rows_;
  bool is_last_page_ = false;
};

}  // namespace

void check_table_status(const rocksdb::Status& status, const Path& path) {
  if (status.ok()) return;
  const std::string message = fmt::format("table {}: {}", path.string(), status.ToString());
  if (status.IsIOError() && !status.IsPathNotFound()) {
    throw StorageError(absl::StatusCode::kUnavailable, message);
  }
  throw_corruption("{}", message);
}

Path get_table_path(const Path& directory, uint64_t file_id) {
  return directory / fmt::format("{:016x}.sst", file_id);
}

Table::Table(StoreContext& context, const Path& directory, TableInfo info)
    : context_(context), path_(get_table_path(directory, info.file_id)), info_(std::move(info)) {
  context_.counters.table_bytes += info_.size;
}

Table::~Table() {
  if (reader_) {
    --context_.counters.open_table_count;
    context_.counters.open_table_bytes -= estimate_reader_bytes(info_);
  }
  context_.counters.table_bytes -= info_.size;
  // The last reference may be a worker's, which must not wait for the disk.
  if (is_obsolete_) {
    context_.maintenance_pool.post_task([path = path_, reader = std::move(reader_)] { remove_path(path); });
  }
}

std::unique_ptr<RowCursor> Table::make_cursor(const KeyRange& range, bool is_sequential) const {
  auto pages = std::make_unique<PageReader>(*this, is_sequential);
  if (range.is_reverse) return std::make_unique<ReverseCursor>(std::move(pages), range, info_);
  return std::make_unique<ForwardCursor>(std::move(pages), range);
}

std::shared_ptr<const BloomFilter> Table::read_filter() const {
  const auto [reader, iterator] = open_iterator(/*is_sequential=*/true);
  iterator->Seek(kFilterKey);
  check_table_status(iterator->status(), path_);
  if (!iterator->Valid() || iterator->value().size() != info_.filter_size ||
      !BloomFilter::is_valid_size(info_.filter_size)) {
    throw_corruption("invalid filter in {}", path_.string());
  }
  auto* filter = new BloomFilter(iterator->value().ToStringView());
  context_.counters.filter_bytes += info_.filter_size;
  return {filter, [&total_bytes = context_.counters.filter_bytes](const BloomFilter* released_filter) {
            total_bytes -= released_filter->get_bytes().size();
            delete released_filter;
          }};
}

TableIterator Table::open_iterator(bool is_sequential) const {
  const std::lock_guard lock(mutex_);
  if (!is_sequential && idle_iterator_.iterator) return std::move(idle_iterator_);
  rocksdb::ReadOptions options;
  options.readahead_size = is_sequential ? kReadaheadBytes : 0;
  const std::shared_ptr<rocksdb::SstFileReader> reader = open_reader(/*should_keep_open=*/!is_sequential);
  return {reader, std::shared_ptr<rocksdb::Iterator>(reader->NewIterator(options))};
}

void Table::recycle_iterator(TableIterator iterator) const {
  const std::lock_guard lock(mutex_);
  if (iterator.reader == reader_ && !idle_iterator_.iterator) idle_iterator_ = std::move(iterator);
}

std::shared_ptr<rocksdb::SstFileReader> Table::open_reader(bool should_keep_open) const {
  if (reader_) return reader_;
  auto reader = std::make_shared<rocksdb::SstFileReader>(*context_.table_options);
  check_table_status(reader->Open(path_), path_);
  if (should_keep_open && context_.counters.open_table_count < context_.max_open_table_count &&
      context_.counters.open_table_bytes + estimate_reader_bytes(info_) <= context_.budget.open_tables) {
    context_.counters.open_table_bytes += estimate_reader_bytes(info_);
    ++context_.counters.open_table_count;
    reader_ = reader;
  }
  return reader;
}

}  // namespace tideline
