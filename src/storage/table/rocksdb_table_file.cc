#include "storage/table/rocksdb_table_file.h"

#include <rocksdb/iterator.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/table.h>

namespace tideline {
namespace {

// A page is stored under this prefix and its last key.
constexpr char kPageKeyPrefix = 'p';
constexpr std::string_view kFilterKey = "z";
constexpr size_t kReadaheadBytes = size_t{128} << 10;

rocksdb::Options make_options() {
  rocksdb::BlockBasedTableOptions table_options;
  table_options.no_block_cache = true;
  rocksdb::Options options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  return options;
}

void check_status(const rocksdb::Status& status, const Path& path) {
  if (status.ok()) return;
  const std::string message = fmt::format("table {}: {}", path.string(), status.ToString());
  if (status.IsIOError()) throw StorageError(absl::StatusCode::kUnavailable, message);
  throw_corruption("{}", message);
}

class RocksDbPages final : public PageSource {
 public:
  RocksDbPages(std::unique_ptr<rocksdb::Iterator> iterator, const Path& path, const KeyRange& range)
      : iterator_(std::move(iterator)), path_(path), range_(range) {}

  std::optional<std::string_view> read_next_page() override {
    if (!std::exchange(is_started_, true)) {
      seek_first_page();
    } else {
      range_.is_reverse ? iterator_->Prev() : iterator_->Next();
    }
    if (!is_at_page() || iterator_->key().ToStringView().substr(1) < range_.begin) return std::nullopt;
    return iterator_->value().ToStringView();
  }

 private:
  bool is_at_page() const {
    check_status(iterator_->status(), path_);
    return iterator_->Valid() && iterator_->key().ToStringView().starts_with(kPageKeyPrefix);
  }

  void seek_first_page() {
    if (!range_.is_reverse) return iterator_->Seek(kPageKeyPrefix + range_.begin);
    iterator_->Seek(range_.end.empty() ? std::string(kFilterKey) : kPageKeyPrefix + range_.end);
    // The filter follows the last page.
    if (!is_at_page() && iterator_->Valid()) iterator_->Prev();
  }

  const std::unique_ptr<rocksdb::Iterator> iterator_;
  const Path& path_;
  const KeyRange& range_;
  bool is_started_ = false;
};

class RocksDbFile final : public TableFile {
 public:
  RocksDbFile(Path path, uint64_t size) : path_(std::move(path)), size_(size), reader_(make_options()) {
    check_status(reader_.Open(path_), path_);
  }

  std::unique_ptr<PageSource> open_pages(const KeyRange& range, bool is_sequential) const override {
    return std::make_unique<RocksDbPages>(make_iterator(is_sequential ? kReadaheadBytes : 0), path_, range);
  }

  std::string read_filter_bytes() const override {
    const std::unique_ptr<rocksdb::Iterator> iterator = make_iterator(0);
    iterator->Seek(kFilterKey);
    check_status(iterator->status(), path_);
    return iterator->Valid() ? iterator->value().ToString() : "";
  }

  // An estimate for the reader's options and the top level of the index.
  size_t get_memory_bytes() const override { return (size_t{16} << 10) + size_ / 2048; }

 private:
  std::unique_ptr<rocksdb::Iterator> make_iterator(size_t readahead_bytes) const {
    rocksdb::ReadOptions options;
    options.readahead_size = readahead_bytes;
    const std::lock_guard lock(mutex_);
    return std::unique_ptr<rocksdb::Iterator>(reader_.NewIterator(options));
  }

  const Path path_;
  const uint64_t size_;
  // RocksDB does not document NewIterator as thread-safe.
  mutable std::mutex mutex_;
  mutable rocksdb::SstFileReader reader_;
};

}  // namespace

std::unique_ptr<TableFile> open_rocksdb_table_file(const Path& path, uint64_t file_size) {
  return std::make_unique<RocksDbFile>(path, file_size);
}

}  // namespace tideline
