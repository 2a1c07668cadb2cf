// All items of one store at one clock, for visits that may take minutes. Thread-safe.
//
// It starts as a view. Before its first page, or when a checkpoint no longer needs the view's buffers, it
// replaces those with temporary tables of one value per item, and then needs almost no memory. No manifest
// names these tables, so a restart removes them. If the disk has no room for them, it keeps the buffers, and
// sorts them for each page.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <mutex>

#include "storage/buffer/buffer_cursors.h"
#include "storage/store/background_reads.h"
#include "storage/store/purge_blockers.h"
#include "storage/table/table_writer.h"

namespace tideline {

// Pins write tables only while the free space stays above the first, and give up their disk space below the
// second. Both are above the space at which a node that has refused writes accepts them again.
constexpr uint64_t get_pin_write_threshold(uint64_t reserve_bytes) {
  return reserve_bytes + reserve_bytes / 2;
}
constexpr uint64_t get_pin_release_threshold(uint64_t reserve_bytes) {
  return reserve_bytes + reserve_bytes / 4;
}

class PinnedRows {
 public:
  // The worker constructs it, after it has written all rows at or below `clock`. `directory` is the store's.
  PinnedRows(StoreContext& context, Path directory, const StoreView& view, uint64_t clock,
             std::shared_ptr<const Horizons> horizons, std::shared_ptr<PurgeBlockers> purge_blockers);

  bool has_buffers() const { return has_buffers_; }
  // True if replace_buffers could not write the tables, and `current_view` no longer has all the buffers.
  bool is_stuck_with_retired_buffers(const StoreView& current_view) const {
    return is_short_of_space_ && current_view.buffers.back().get() != oldest_buffer_;
  }
  // True if destroying this object would free disk space, given the tables that the store has now.
  bool holds_disk_space(const absl::flat_hash_set<const Table*>& current_tables) const;
  // These two use the disk.
  void replace_buffers();
  Page read_page(const PageRequest& request);

 private:
  // The memory of a cursor over the buffers.
  struct CursorMemory {
    SortMemory sort_memory;
    std::string base_value;
    std::string value;
  };

  // Yields the buffered items from `begin_key` on, with their values at the clock.
  std::unique_ptr<RowCursor> make_buffer_cursor(std::string_view begin_key, CursorMemory& memory) const;
  bool has_space_for_tables() const;
  // Returns false, and leaves no file, if the disk fails.
  bool write_tables();
  // Makes the tables of `infos` the newest run of `family`. They are removed with this object.
  void prepend_run(Family family, std::vector<TableInfo> infos);

  StoreContext& context_;
  const Path directory_;
  const uint64_t clock_;
  // Those at clock_, or null if no item has expired.
  const std::shared_ptr<const Horizons> horizons_;
  const std::shared_ptr<PurgeBlockers> purge_blockers_;
  // That of the view's checkpoint.
  const PurgeScope purge_scope_;
  // These two only identify what the view had.
  const WriteBuffer* const oldest_buffer_;
  std::vector<const Table*> store_tables_;
  std::atomic<bool> has_buffers_ = true;
  std::atomic<bool> has_own_tables_ = false;
  std::atomic<bool> is_short_of_space_ = false;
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
  PartitionSet partitions;
  Page page;

  PageRead(std::shared_ptr<PinnedRows> pinned_rows, const PageRequest& borrowed_request);
  PageRead(const PageRead&) = delete;
  PageRead& operator=(const PageRead&) = delete;
};

}  // namespace tideline
