// All items of one store at one clock, for visits that may take minutes. Thread-safe.
//
// It starts as a view. Before its first page, or when a checkpoint no longer needs the view's buffers, it
// replaces those with temporary tables of one value per item, and then needs almost no memory. No manifest
// names these tables, so a restart removes them.
#pragma once

#include <mutex>

#include "storage/store/background_reads.h"
#include "storage/table/table_writer.h"

namespace tideline {

class PinnedRows {
 public:
  // The worker constructs it, after it has written all rows at or below `clock`. `directory` is the store's.
  PinnedRows(StoreContext& context, Path directory, const StoreView& view, uint64_t clock);

  bool has_buffers() const { return has_buffers_; }
  // These two use the disk.
  void replace_buffers();
  Page read_page(const PageRequest& request);

 private:
  // Makes the tables of `writer` the newest run of `family`. They are removed with this object.
  void prepend_run(Family family, RunWriter& writer);

  StoreContext& context_;
  const Path directory_;
  const uint64_t clock_;
  std::atomic<bool> has_buffers_ = true;
  // Guards the fields below while has_buffers_ is true. They are constant afterwards.
  std::mutex mutex_;
  Version version_;
  std::vector<std::shared_ptr<WriteBuffer>> buffers_;
  // The items of buffers_, in log order.
  std::vector<RowExtent> extents_;
};

// A PageRequest that owns its bytes, and its result.
struct PageRead {
  std::shared_ptr<PinnedRows> rows;
  PageRequest request;
  std::string cursor;
  std::string partition_prefix;
  std::string item;
  Page page;

  PageRead(std::shared_ptr<PinnedRows> pinned_rows, const PageRequest& borrowed_request);
  PageRead(const PageRead&) = delete;
  PageRead& operator=(const PageRead&) = delete;
};

}  // namespace tideline
