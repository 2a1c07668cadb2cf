// An open table file: its root, and what else of it is kept in memory.
#pragma once

#include <memory>
#include <optional>

#include "storage/context/store_context.h"
#include "storage/io/direct_reader.h"
#include "storage/row/stored_key.h"
#include "storage/table/item_summary.h"
#include "storage/table/table_format.h"

namespace tideline {

// The memory of one block at a time.
struct BlockBuffer {
  ByteBuffer stored_bytes;
  std::string decompressed_bytes;
};

// Thread-safe. Methods throw StorageError.
class TableFile {
 public:
  // Keeps the index in memory if that takes at most `max_index_bytes`. A file without `table_id` is corrupt.
  TableFile(StoreContext& context, Path path, size_t max_index_bytes, uint64_t table_id);

  // Each later read then opens the file for itself, so that a merge of many tables holds few descriptors. No
  // other thread may use the object yet.
  void close_descriptor() { file_.reset(); }

  // Throws corruption unless they are a BloomFilter of `expected_size` bytes.
  std::string read_filter_bytes(size_t expected_size) const;
  // These two start to read, into the page cache, what a look-up of `key` needs. The second waits for the
  // index block.
  void prefetch_index_block(std::string_view key) const;
  void prefetch_page(std::string_view key) const;
  // The size of all pages, which start the file.
  uint64_t get_page_bytes() const { return root_.index.offset; }
  // Returns null if the table has none.
  const ItemSummary* get_item_summary() const {
    return item_summary_.intervals.empty() ? nullptr : &item_summary_;
  }
  size_t get_memory_bytes() const;

 private:
  friend class PageSource;

  const File& open_descriptor(std::optional<File>& file) const;
  [[noreturn]] void throw_invalid_index() const;
  void check_extent(const BlockExtent& extent) const;
  // These two read through `direct_reader`, or through the page cache if it is null. The result is valid
  // until the next use of that reader or of `buffer`.
  BlockContent read_block(const BlockExtent& extent, DirectReader* direct_reader, BlockBuffer& buffer) const;
  std::string_view read_extent(const BlockExtent& extent, DirectReader* direct_reader,
                               BlockBuffer& buffer) const;
  void prefetch_extent(const BlockExtent& extent) const;
  const IndexBlockEntry& find_index_block(std::string_view key) const;
  void read_root();
  void read_item_summary();
  std::string_view read_index_block(const BlockExtent& extent, BlockBuffer& buffer) const;

  StoreContext& context_;
  const Path path_;
  std::optional<File> file_;
  const uint64_t table_id_;
  uint64_t root_offset_ = 0;
  std::string root_bytes_;
  // Points into root_bytes_.
  TableRoot root_;
  // All index blocks, or empty if they are read on demand.
  std::string index_;
  ItemSummary item_summary_;
};

// Yields the pages that may hold the rows of a KeyRange, in its direction.
class PageSource {
 public:
  struct Page {
    std::string_view separator;
    BlockExtent extent;
  };

  // `file` and `range` must outlive it. `is_sequential` suits a reader of most of the file.
  PageSource(const TableFile& file, const KeyRange& range, bool is_sequential);

  // Moves to the next page, or at first to the first one. Returns false at the end.
  bool advance_page();
  // The results of these three are valid until the next call of any method that is not const.
  const Page& get_page() const { return pages_[page_index_]; }
  BlockContent read_page();
  StoredBlock read_stored_page();

 private:
  DirectReader* get_direct_reader() { return direct_reader_ ? &*direct_reader_ : nullptr; }
  void load_index_block(size_t block_index);
  // These two return false at the end of the range.
  bool move_forward();
  bool move_backward();

  const TableFile& file_;
  const KeyRange& range_;
  std::optional<DirectReader> direct_reader_;
  size_t block_index_ = 0;
  BlockBuffer index_buffer_;
  // The entries of the current index block.
  std::vector<Page> pages_;
  size_t page_index_ = 0;
  bool is_started_ = false;
  BlockBuffer page_buffer_;
};

// Throws corruption unless the footer of the table at `path` has that id.
void check_table_id(FileSystem& file_system, const Path& path, uint64_t expected_table_id);

}  // namespace tideline
