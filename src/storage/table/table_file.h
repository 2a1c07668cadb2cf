// An open table file. Both format versions encode the rows of a page alike, and differ in how pages are
// found.
#pragma once

#include <memory>
#include <optional>

#include "storage/context/store_context.h"
#include "storage/row/stored_key.h"
#include "storage/table/item_summary.h"

namespace tideline {

// Yields the pages that may hold the rows of a KeyRange, in its direction.
class PageSource {
 public:
  virtual ~PageSource() = default;

  // Returns the encoded rows of the next page, which are valid until the next call, or none at the end.
  virtual std::optional<std::string_view> read_next_page() = 0;
};

// Thread-safe. Methods throw StorageError.
class TableFile {
 public:
  virtual ~TableFile() = default;

  // The file and `range` must outlive the result. `is_sequential` suits a reader of most of the file.
  virtual std::unique_ptr<PageSource> open_pages(const KeyRange& range, bool is_sequential) const = 0;
  virtual std::string read_filter_bytes() const = 0;
  // Returns null if the table has none.
  virtual const ItemSummary* get_item_summary() const { return nullptr; }
  virtual size_t get_memory_bytes() const = 0;
};

// Opens a file of either version. It keeps its index in memory if that takes at most `max_index_bytes`.
std::unique_ptr<TableFile> open_table_file(StoreContext& context, const Path& path, size_t max_index_bytes);

}  // namespace tideline
