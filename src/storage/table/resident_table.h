// The pages and the filter of a table in memory, so that a worker can read its rows without a system call.
// journal/decisions/resident-tables.md explains the design.
#pragma once

#include "storage/table/column_page.h"
#include "storage/table/loaded_filter.h"
#include "storage/table/manifest.h"
#include "storage/table/row_page.h"
#include "storage/table/table_file.h"

namespace tideline {

// The result of a look-up that uses no disk.
struct MemoryLookup {
  // False if only a read from the disk can tell.
  bool is_complete = true;
  // An encoded Value, or empty if there is no row.
  std::string_view value;
};

// Immutable, and so thread-safe.
class ResidentTable {
 public:
  // The memory of one look-up at a time.
  struct LookupBuffer {
    std::string decompressed_bytes;
    ColumnPageReader columns;
    RowPageReader rows;
  };

  // True if the rows of the table are so small that its pages hold several times as many per byte as a row
  // cache.
  static bool is_dense(const TableInfo& info);
  static size_t estimate_memory_bytes(const TableInfo& info);

  // Reads all pages of `file`, which is that of `info`. Throws StorageError.
  ResidentTable(StoreContext& context, const TableFile& file, const TableInfo& info);
  ResidentTable(const ResidentTable&) = delete;
  ResidentTable& operator=(const ResidentTable&) = delete;
  ~ResidentTable();

  const LoadedFilter& get_filter() const { return filter_; }
  // The value is valid until the next use of `buffer`.
  MemoryLookup find_value(std::string_view key, LookupBuffer& buffer) const;

 private:
  struct BlockDeleter {
    BlockPool* pool;
    void operator()(char* block) const { pool->release_block(block); }
  };
  struct Page {
    std::string separator;
    // Null if the page is too large for a worker to decode.
    const char* bytes = nullptr;
    uint16_t size = 0;
    uint16_t content_size = 0;
    BlockCodec codec = BlockCodec::kPlain;
  };

  // `remaining_bytes` bounds the size of this page and all later ones.
  const char* copy_payload(std::string_view payload, size_t remaining_bytes);
  const Page& find_page(std::string_view key) const;

  StoreContext& context_;
  const LoadedFilter filter_;
  // For each of pages_, the load_key_prefix of its separator.
  std::vector<uint64_t> prefixes_;
  std::vector<Page> pages_;
  // The pages share the pool with the row caches, whose memory they replace. Those that would fill less than
  // a block are in last_block_.
  std::vector<std::unique_ptr<char, BlockDeleter>> blocks_;
  std::string last_block_;
  std::span<char> free_bytes_;
  // Without the filter, which counts itself.
  size_t memory_bytes_ = 0;
};

}  // namespace tideline
