// An immutable file of sorted rows, in RocksDB's table format.
//
// A RocksDB entry holds a page of rows, under the page's last key, so RocksDB's cost per entry is shared by
// dozens of rows. The last entry holds the table's Bloom filter. docs/formats.md has the details.
#pragma once

#include <mutex>

#include "storage/store/bloom_filter.h"
#include "storage/store/manifest.h"
#include "storage/store/row_cursor.h"
#include "storage/store/store_context.h"

namespace rocksdb {
class Iterator;
class SstFileReader;
class Status;
}  // namespace rocksdb

namespace tideline {

constexpr char kPageKeyPrefix = 'p';
constexpr std::string_view kFilterKey = "z";

// Throws unless `status` is OK.
void check_table_status(const rocksdb::Status& status, const Path& path);
Path get_table_path(const Path& directory, uint64_t file_id);

// An iterator over a table's entries, and the open file that it needs.
struct TableIterator {
  std::shared_ptr<rocksdb::SstFileReader> reader;
  std::shared_ptr<rocksdb::Iterator> iterator;
};

// Thread-safe.
class Table {
 public:
  Table(StoreContext& context, const Path& directory, TableInfo info);
  Table(const Table&) = delete;
  Table& operator=(const Table&) = delete;
  ~Table();

  const TableInfo& get_info() const { return info_; }
  const Path& get_path() const { return path_; }
  // The destructor removes the file of an obsolete table, which no durable manifest names.
  void set_obsolete(bool is_obsolete) { is_obsolete_ = is_obsolete; }

  // The table and `range` must outlive the cursor. `is_sequential` suits a reader of most of the table.
  std::unique_ptr<RowCursor> make_cursor(const KeyRange& range, bool is_sequential) const;
  std::shared_ptr<const BloomFilter> read_filter() const;

  // Creating an iterator costs as much as a seek, so one that is not sequential can be returned for reuse.
  TableIterator open_iterator(bool is_sequential) const;
  void recycle_iterator(TableIterator iterator) const;

 private:
  // Needs mutex_.
  std::shared_ptr<rocksdb::SstFileReader> open_reader(bool should_keep_open) const;

  StoreContext& context_;
  const Path path_;
  const TableInfo info_;
  std::atomic<bool> is_obsolete_ = false;
  mutable std::mutex mutex_;
  mutable std::shared_ptr<rocksdb::SstFileReader> reader_;
  mutable TableIterator idle_iterator_;
};

}  // namespace tideline
