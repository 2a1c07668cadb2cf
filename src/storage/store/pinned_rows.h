// All items of one store at one clock, for visits that may take minutes. Thread-safe.
//
// It starts as a view. Before its first page, or when a checkpoint no longer needs the view's buffers, it
// replaces those with a sorted copy of one value per item, which takes a fraction of their memory.
#pragma once

#include <mutex>

#include "storage/store/background_reads.h"

namespace tideline {

class PinnedRows {
 public:
  // The worker constructs it, after it has written all rows at or below `clock`.
  PinnedRows(StoreContext& context, const StoreView& view, uint64_t clock);
  PinnedRows(const PinnedRows&) = delete;
  PinnedRows& operator=(const PinnedRows&) = delete;
  ~PinnedRows() { release_chunks(); }

  bool has_buffers() const { return has_buffers_; }
  // These two block. The second returns none if the copy has exceeded the node's RetentionBudget.
  void replace_buffers();
  std::optional<Page> read_page(const PageRequest& request);

 private:
  // Rows in key order. Each is the size of the prefix that it shares with the previous key of the chunk, the
  // rest of its key, and its encoded Value.
  struct Chunk {
    std::string first_key;
    // A block of the BlockPool, or for one larger row, `large_row`.
    char* bytes = nullptr;
    size_t size = 0;
    size_t capacity = 0;
    std::unique_ptr<char[]> large_row;
  };
  class ChunkCursor;

  // Returns false if the budget is exhausted.
  bool append_row(std::string_view previous_key, std::string_view key, std::string_view value);
  void release_chunks();

  StoreContext& context_;
  const uint64_t clock_;
  std::atomic<bool> has_buffers_ = true;
  // Guards the fields below while has_buffers_ is true. They are constant afterwards.
  std::mutex mutex_;
  // None if the copy has failed.
  std::optional<Version> version_;
  std::vector<std::shared_ptr<WriteBuffer>> buffers_;
  // The items of buffers_, in log order.
  std::vector<RowExtent> extents_;
  std::vector<Chunk> chunks_;
};

// A PageRequest that owns its bytes, and its result.
struct PageRead {
  std::shared_ptr<PinnedRows> rows;
  PageRequest request;
  std::string cursor;
  std::string partition_prefix;
  std::string item;
  std::optional<Page> page;

  PageRead(std::shared_ptr<PinnedRows> pinned_rows, const PageRequest& borrowed_request);
  PageRead(const PageRead&) = delete;
  PageRead& operator=(const PageRead&) = delete;
};

}  // namespace tideline
