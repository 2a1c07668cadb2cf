// The reads that a worker passes to other threads. Each sees the rows that were written before it was
// created.
#pragma once

#include <absl/container/inlined_vector.h>

#include "storage/buffer/write_buffer.h"
#include "storage/row/scan_budget.h"
#include "storage/store/version.h"

namespace tideline {

// For the buffers of a StoreView that have the partition, newest first.
using ItemChainList = absl::InlinedVector<ItemChain, 2>;

// Keeps a store's rows alive.
struct StoreView {
  // Newest first. The first is still appended to.
  std::vector<std::shared_ptr<WriteBuffer>> buffers;
  std::shared_ptr<const Version> version;

  // For the worker. The items of the buffers must be indexed.
  ItemChainList collect_item_chains(std::string_view stored_key) const;
};

// For the buffers of a StoreView, newest first: the row from which a read follows a chain.
using ChainList = absl::InlinedVector<const BufferedRow*, 2>;

struct PointRead {
  Tree tree = kItemTree;
  std::string key;
  ChainList chains;

  // Returns an encoded Value.
  std::string read_value(const Version& version) const;
};

// A read of an item at a clock.
struct VersionedRead {
  std::string key;
  uint64_t clock = 0;
  ItemChainList chains;
  bool has_expired = false;

  // Returns an encoded Value. Returns none if it exhausts `budget`.
  std::optional<std::string> read_value(const Version& version, ScanBudget& budget) const;
};

// Returns the least key after all that start with the result of get_partition_prefix.
std::string get_partition_end(std::string_view partition_prefix);

struct RangeScan {
  KeyRange range;
  // The same range without the partition's prefix.
  KeyRange item_range;
  size_t partition_prefix_size = 0;
  size_t max_entries = 0;
  size_t max_bytes = 0;
  uint64_t clock = kLatestClock;
  ItemChainList chains;
  // Null if no item has expired.
  std::shared_ptr<const Horizons> horizons;

  // Sets everything but `chains` and `horizons`.
  static RangeScan from_request(const ScanRequest& request, uint64_t clock = kLatestClock);
  std::string_view get_partition_prefix() const {
    return std::string_view(range.begin).substr(0, partition_prefix_size);
  }
  // Returns concatenated encoded Entries. Returns none if it exhausts `budget`.
  std::optional<std::string> read_entries(const Version& version, ScanBudget& budget) const;
};

// For each tree, the rows of each buffer of a StoreView.
using BufferExtents = std::array<std::vector<std::vector<RowExtent>>, kTreeCount>;

// Hashes the present rows in key order, so the result is independent of how they are stored.
uint64_t compute_digest(const BufferExtents& extents, const Version& version, const StopSignal& stop_signal);

}  // namespace tideline
