// An immutable file of sorted rows. docs/internals/formats.md describes its bytes.
#pragma once

#include <absl/functional/function_ref.h>

#include <mutex>

#include "storage/table/loaded_filter.h"
#include "storage/table/manifest.h"
#include "storage/table/table_file.h"

namespace tideline {

class ResidentTable;

Path get_table_path(const Path& directory, uint64_t file_id);
// Throws corruption unless the file of `info` is in `directory` and has its size.
void check_table_size(const Path& directory, const TableInfo& info);

// Thread-safe. The methods that use the disk throw StorageError.
class Table : public std::enable_shared_from_this<Table> {
 public:
  Table(StoreContext& context, const Path& directory, TableInfo info);
  Table(const Table&) = delete;
  Table& operator=(const Table&) = delete;
  ~Table();

  const TableInfo& get_info() const { return info_; }
  const Path& get_path() const { return path_; }
  // The destructor removes the file of an obsolete table, which no durable manifest names.
  void set_obsolete(bool is_obsolete) { is_obsolete_ = is_obsolete; }
  bool is_obsolete() const { return is_obsolete_; }
  // It expires once the table is destroyed and, if that was obsolete, its file is gone.
  std::weak_ptr<const void> get_file_token() const { return file_token_; }

  // With `should_keep_open`, the file stays open for later calls, until the node needs its memory or its
  // descriptor for a table that was used more recently.
  std::shared_ptr<const TableFile> open_file(bool should_keep_open) const;
  std::shared_ptr<const LoadedFilter> read_filter(size_t word_count = BloomFilter::kWordCount) const;
  // Reads the whole file from the disk, and throws corruption unless it matches its checksum. Passes the size
  // of each read to `on_read`.
  void verify_checksum(absl::FunctionRef<void(size_t)> on_read) const;

  // Keeps the rows in memory for the rest of the object's life. It may be called once.
  void load_resident_table();
  bool has_tried_loading() const { return has_tried_loading_; }
  // Null until load_resident_table has succeeded.
  const ResidentTable* get_resident_table() const { return resident_table_.load(std::memory_order_acquire); }

 private:
  StoreContext& context_;
  // Keeps context_ alive, since a table can outlive its store.
  const std::shared_ptr<const StopSignal> stop_signal_ = context_.stop_signal.get_reference();
  const Path path_;
  const TableInfo info_;
  std::atomic<bool> is_obsolete_ = false;
  std::atomic<bool> has_tried_loading_ = false;
  std::shared_ptr<const ResidentTable> resident_table_owner_;
  std::atomic<const ResidentTable*> resident_table_ = nullptr;
  const std::shared_ptr<const void> file_token_ = std::make_shared<char>();
  // Held while the file is opened.
  mutable std::mutex mutex_;
  mutable OpenTableCache::Slot open_file_;
};

}  // namespace tideline
