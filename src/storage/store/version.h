// One durable state of a store: a checkpoint and the tables that hold its rows. A published Version is
// immutable, and keeps its files from being removed.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "storage/table/table_cursor.h"

namespace tideline {

// A stored key, and what the runs of its family test before they read it.
struct KeyProbe {
  // `hash` is hash_bytes(key).
  KeyProbe(Tree tree, std::string_view key, uint64_t hash);

  std::string_view key;
  Family family;
  // The filters of stamped rows hold only partitions, since their clocks tell the runs apart.
  uint64_t filter_hash;
};

struct RunTable {
  std::shared_ptr<Table> table;
  // Null unless the store's StoreReadMode needs it and the filter fits the memory budget.
  std::shared_ptr<const LoadedFilter> filter;
};

// Tables with ascending, disjoint key ranges. It is never empty.
struct Run {
  std::vector<RunTable> tables;
  // The load_key_prefix of the first and the last key, which exclude most keys without a cache miss.
  uint64_t first_prefix = 0;
  uint64_t last_prefix = 0;
  // The same for each table.
  std::vector<std::pair<uint64_t, uint64_t>> table_prefixes;
  // Covers those of the tables.
  ClockRange stamp_clocks;
  // Empty in a run of requests, which are never replaced.
  std::shared_ptr<const RunSample> sample = std::make_shared<const RunSample>();
  // For a leader's requests: the probability that a new id passes its filters.
  double reads_per_new_id = 0;

  // Identifies the run among those of a Version.
  uint64_t get_id() const { return tables.front().table->get_info().file_id; }
  void append_table(std::shared_ptr<Table> table, std::shared_ptr<const LoadedFilter> filter = nullptr);
  // Returns a copy in which `replacements`, which lie within its key range, stand for `table`. It may be
  // empty.
  Run replace_table(const Table& table, std::span<const RunTable> replacements) const;
  void release_filters() {
    for (RunTable& entry : tables) entry.filter = nullptr;
  }
  std::string_view get_first_key() const { return tables.front().table->get_info().first_key; }
  std::string_view get_last_key() const { return tables.back().table->get_info().last_key; }
  uint64_t get_size() const;
  // Returns the table whose range contains `key`, or null.
  const RunTable* find_table(std::string_view key) const;
  // Of these two, only find_value uses the disk. It returns an encoded Value.
  bool may_contain_key(const KeyProbe& probe) const { return find_candidate_table(probe) != nullptr; }
  std::optional<std::string> find_value(const KeyProbe& probe) const;
  // Returns the tables that may have rows of `range`, which is within the partition whose prefix has the hash
  // `partition_hash`.
  TableList select_tables(const KeyRange& range, uint64_t partition_hash) const;
  // Returns an input for a MergeCursor, with the rows of the forward `range`. The run and `range`
  // must outlive the cursor.
  std::unique_ptr<RowCursor> make_sequential_cursor(const KeyRange& range) const;
  // Returns such a cursor for all rows, without expired data and foreign rows. The arguments must outlive it.
  std::unique_ptr<RowCursor> make_live_cursor(Tree tree, const Horizons& horizons,
                                              const StoreOwnership& ownership) const;

 private:
  const Table* find_candidate_table(const KeyProbe& probe) const;
};

struct Version {
  std::shared_ptr<const Checkpoint> checkpoint = std::make_shared<const Checkpoint>();
  // `checkpoint` lacks its metadata, which only the manifest file has. Never true of a store's first Version.
  bool is_metadata_on_disk = false;
  EpochIndex snapshot_index = 0;
  // As in Manifest.
  std::shared_ptr<const Horizons> horizons = std::make_shared<const Horizons>();
  PurgeScope purged_scope;
  std::shared_ptr<const StoreOwnership> ownership = std::make_shared<const StoreOwnership>();
  // Newest first. Only the first run of requests has a significant position.
  std::array<std::vector<Run>, kFamilyCount> runs;
  // How many write buffers have been flushed since the store was opened.
  uint64_t flushed_buffer_count = 0;
  // Compaction has fallen so far behind that writes must wait.
  bool is_backlogged = false;

  // The result has no metadata.
  Manifest make_manifest() const;
  // A reader that keeps the copy for long then keeps no memory that the node has budgeted for newer tables.
  Version copy_without_filters() const;
  void visit_tables(absl::FunctionRef<void(const std::shared_ptr<Table>&)> visit) const;
  uint64_t get_table_bytes() const;

  // `hash` is hash_bytes(key) in these three. Only read_value uses the disk.
  void prefetch_filters(Tree tree, std::string_view key, uint64_t hash) const;
  bool may_contain_key(Tree tree, std::string_view key, uint64_t hash) const;
  // Returns an encoded Value.
  std::string read_value(Tree tree, std::string_view key, uint64_t hash) const;

  // These append inputs for a MergeCursor, newest first. The Version and the ranges must outlive them.
  // `range` is within one partition, and `item_range` is that range without `partition_prefix`.
  void append_scan_cursors(const KeyRange& range, std::string_view partition_prefix,
                           const KeyRange& item_range, CursorList& cursors) const;
  // These cursors omit expired data and foreign rows.
  void append_sequential_cursors(Tree tree, CursorList& cursors) const;
  // For a forward visit of the items of all partitions in `range`. If the visit needs only `item`, the
  // cursors omit the family that cannot have it.
  void append_visit_cursors(const KeyRange& range, std::optional<std::string_view> item,
                            CursorList& cursors) const;
};

}  // namespace tideline
