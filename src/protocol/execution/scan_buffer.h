// The rows of one partition that a piece has read from the store. All its scans of that partition share them.
// From its first load until release_rows, the overlay keeps every write that the rows may lack (see
// ScanLoader).
#pragma once

#include <absl/container/btree_map.h>

#include <forward_list>
#include <span>
#include <string>

#include "protocol/execution/item_range.h"
#include "protocol/execution/overlay.h"

namespace tideline {

class ScanLoader;

// A page ends with the row that takes it past this size.
constexpr size_t kMaxScanPageBytes = kMaxResultBytes;

class ScanBuffer final : public ListHook<ScanBuffer> {
 public:
  struct Row {
    // Absent if trim_rows has dropped it. The store itself returns no absent value.
    Value value;
    // A scan has returned or compared this value, so the overlay did not replace it.
    bool is_used = false;
  };
  using Rows = absl::btree_map<std::string_view, Row>;

  // The waiters of `range_key` are notified whenever a load completes.
  ScanBuffer(ScanLoader& loader, Key& range_key);
  ScanBuffer(const ScanBuffer&) = delete;
  ScanBuffer& operator=(const ScanBuffer&) = delete;
  // Cancels the loads in progress.
  ~ScanBuffer();

  // Starts to read the first `row_count` rows of `range` in scan order, and as many more as the overlay is
  // expected to hide, unless the LoadBudget refuses that. The bounds of `range` must outlive the buffer.
  void start_load(const ItemRange& range, bool is_reverse, size_t row_count);
  // Like start_load, for a scan that has run out of rows. Each call doubles the margin for hidden rows, so
  // that a piece needs few of them.
  void continue_load(const ItemRange& range, bool is_reverse, size_t row_count);
  void finish_load(ReadId id, std::string page);
  void set_expected_hidden_count(size_t row_count) { hidden_row_margin_ = row_count; }
  bool is_loading() const { return !loads_.empty(); }

  // Frees all rows outside `kept_ranges`, and the values of the others that no scan has used.
  void trim_rows(std::span<const ItemRange> kept_ranges);
  // Cancels the loads in progress, and frees all rows.
  void release_rows();

  Key& get_range_key() const { return *range_key_; }
  // Every row that the store has in these ranges is in get_rows().
  const ItemRangeSet& get_loaded_ranges() const { return loaded_ranges_; }
  Rows& get_rows() { return rows_; }
  size_t get_byte_count() const { return byte_count_; }
  EpochIndex get_applied_index() const { return applied_index_; }

 private:
  struct Load {
    ReadId id = 0;
    ItemRange range;
    bool is_reverse = false;
    size_t max_entries = 0;
    size_t guaranteed_bytes = 0;
  };

  void cancel_loads();
  void set_byte_count(size_t byte_count);
  // Returns a copy of `bytes` that lives as long as the buffer.
  std::string_view store_bound(std::string_view bytes);

  ScanLoader& loader_;
  const KeyRef range_key_;
  // The store's applied index when the first of its present loads began.
  EpochIndex applied_index_ = 0;
  absl::InlinedVector<Load, 1> loads_;
  size_t hidden_row_margin_ = 0;
  // The size that the buffer would have had with the last page that the LoadBudget refused, or 0.
  size_t refused_byte_count_ = 0;

  // These own the bytes of rows_ and of the bounds of loaded_ranges_.
  std::forward_list<std::string> pages_;
  std::forward_list<std::string> bounds_;
  size_t byte_count_ = 0;
  Rows rows_;
  ItemRangeSet loaded_ranges_;
};

// Routes the store's results to the scan buffers of one leader, and keeps their writes in the overlay.
class ScanLoader {
 public:
  ScanLoader(StoreReader& reader, LoadBudget& budget) : reader_(reader), budget_(budget) {}

  // Returns the range key of the buffer that `read` belongs to, or null if that buffer no longer exists.
  Key* finish_load(ReadCompleted& read);
  // Records the store's applied index, and returns the index up to which writes may leave the overlay.
  EpochIndex advance_eviction_index(EpochIndex applied_index);

 private:
  friend class ScanBuffer;

  StoreReader& reader_;
  LoadBudget& budget_;
  EpochIndex applied_index_ = 0;
  // Those that have rows or loads, in order of their applied indexes.
  IntrusiveList<ScanBuffer, ScanBuffer> buffers_;
  absl::flat_hash_map<ReadId, ScanBuffer*> loading_buffers_;
};

}  // namespace tideline
