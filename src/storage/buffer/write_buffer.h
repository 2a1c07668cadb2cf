// The rows written since a checkpoint, in the order of their writes.
//
// One worker appends. Rows never move, so other threads may read the ones that the worker has passed to them.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "base/check.h"
#include "storage/buffer/block_pool.h"
#include "storage/buffer/chain_index.h"
#include "storage/buffer/checkpoint_scheduler.h"
#include "storage/buffer/item_chain.h"
#include "storage/buffer/retention_budget.h"

namespace tideline {

// The index links the items of one partition into a chain, and gives each request a chain of its own. Chains
// whose hashes collide are merged, so readers compare keys.
inline uint64_t compute_chain_hash(Tree tree, std::string_view stored_key) {
  if (tree == kRequestTree) return hash_keyed(stored_key);
  std::string_view partition;
  TIDELINE_CHECK(Decoder(stored_key.substr(sizeof(uint32_t))).read(partition));
  return hash_keyed(partition);
}

// Returns the newest row with `stored_key` in the chain that starts at `row`, or null.
inline const BufferedRow* find_in_chain(const BufferedRow* row, std::string_view stored_key) {
  while (row != nullptr && row->get_key() != stored_key) row = row->previous;
  return row;
}

struct RowSearch {
  // The newest row of the key, or null. If the search is incomplete, the row from which find_in_chain
  // continues.
  const BufferedRow* row = nullptr;
  bool is_complete = true;
};

class WriteBuffer {
 public:
  // The buffer reports its memory to `scheduler`, as the open buffer of `member` until close_buffer. It takes
  // no memory before its first row.
  WriteBuffer(BlockPool& pool, CheckpointScheduler& scheduler, CheckpointScheduler::Member& member)
      : pool_(pool), scheduler_(scheduler), member_(&member), trees_{TreeRows(pool), TreeRows(pool)} {}
  WriteBuffer(const WriteBuffer&) = delete;
  WriteBuffer& operator=(const WriteBuffer&) = delete;
  ~WriteBuffer();

  // Returns the new row.
  const BufferedRow& append_row(const RowKey& key, const Value& value, const RowVersion& version = {});
  // Appends the contiguous BufferedRows `rows`, and calls `visit` with each and with its copy. Reading
  // the copy would wait for its cache line.
  void append_rows(Tree tree, std::string_view rows, const auto& visit);
  const std::vector<RowExtent>& get_extents(Tree tree) const { return trees_[tree].extents; }
  size_t get_row_count() const { return trees_[kItemTree].row_count + trees_[kRequestTree].row_count; }
  // The largest load_key_prefix of a request, or 0.
  uint64_t get_max_request_prefix() const { return max_request_prefix_; }
  // The highest clock of an item, or 0.
  uint64_t get_max_clock() const { return max_clock_; }
  // For a change of the items that has no row, such as an expiry.
  void raise_max_clock(uint64_t clock) { max_clock_ = std::max(max_clock_, clock); }
  // No row follows.
  void close_buffer();
  // Reports the memory of a closed buffer to `budget` instead of the scheduler. Returns false if it does not
  // fit.
  [[nodiscard]] bool move_to_budget(RetentionBudget::Account& budget);

  // Indexes the existing rows and all later ones. `predecessor`, if not null, suggests the index's size.
  void enable_index(const WriteBuffer* predecessor = nullptr);
  void enable_index(Tree tree, const WriteBuffer* predecessor);
  // Like enable_index, but indexes at most `extent_count` extents, and subtracts their number. Returns true
  // if the index is complete.
  bool extend_index(Tree tree, size_t& extent_count);
  // These need the index.
  void prefetch_chain(Tree tree, uint64_t chain_hash) const {
    trees_[tree].chains.prefetch_entry(chain_hash);
  }
  // Returns the newest row of a chain, or null.
  const BufferedRow* find_chain(Tree tree, uint64_t chain_hash);
  // Its older_clock is 0.
  ItemChain find_item_chain(uint64_t chain_hash);
  // Does a bounded amount of work. Its amortized cost is independent of the length of the chain.
  RowSearch find_row(Tree tree, std::string_view stored_key, uint64_t chain_hash);

 private:
  struct PendingRow {
    uint64_t hash;
    // The row's extent, counted from 1, times the block size, plus its offset in the extent.
    uint64_t reference;
  };
  struct TreeRows {
    explicit TreeRows(BlockPool& pool) : chains(pool), keys(pool) {}

    // Returns null for 0.
    BufferedRow* get_row(uint64_t reference) const;
    uint64_t get_reference(size_t extent_index, const BufferedRow& row) const;

    std::vector<RowExtent> extents;
    // The end of the last extent's memory.
    char* limit = nullptr;
    size_t row_count = 0;
    ChainIndex chains;
    // Once `chains` covers all extents, it also gets each new row.
    size_t indexed_extent_count = 0;
    bool is_indexed = false;
    // Rows that are linked in a batch, so that their cache misses in `chains` overlap.
    std::vector<PendingRow> pending_rows;
    // The size for which `chains` is allocated with the first extent.
    size_t expected_chain_count = 0;
    // The newest row of each key, among the rows before the following position. Only the searches of long
    // chains extend it, so writes do not pay for it.
    ChainIndex keys;
    size_t keyed_extent_index = 0;
    size_t keyed_offset = 0;
  };

  // Returns the last extent, after adding one unless it has `size` free bytes. Each row reserves
  // BufferedRow::kMaxOverheadBytes, so an extent that one large row has sized has no room for another.
  RowExtent& reserve_extent(TreeRows& rows, size_t size) {
    if (rows.extents.empty() || size > static_cast<size_t>(rows.limit - rows.extents.back().end)) [[unlikely]]
      add_extent(rows, size);
    return rows.extents.back();
  }
  void add_extent(TreeRows& rows, size_t row_size);
  // Copies as many of `bytes` as one extent takes, and returns the copy.
  RowExtent copy_rows(TreeRows& rows, std::string_view bytes);
  // Counts and indexes `copy`, which is in the last extent and equals `row`.
  void register_row(Tree tree, const BufferedRow& row, const BufferedRow& copy) {
    if (tree == kRequestTree) {
      max_request_prefix_ = std::max(max_request_prefix_, load_key_prefix(row.get_key()));
    } else {
      max_clock_ = std::max(max_clock_, row.get_clock());
    }
    TreeRows& rows = trees_[tree];
    ++rows.row_count;
    if (rows.is_indexed) index_row(tree, rows.extents.size() - 1, copy, row.get_key());
  }
  void index_row(Tree tree, size_t extent_index, const BufferedRow& row, std::string_view stored_key);
  void link_pending_rows(TreeRows& rows);
  // Adds a bounded number of rows to `rows.keys`. Returns true if it then covers all rows.
  bool extend_key_index(TreeRows& rows);
  void update_memory_bytes();

  BlockPool& pool_;
  CheckpointScheduler& scheduler_;
  // Null once the buffer is closed.
  CheckpointScheduler::Member* member_;
  // Null until move_to_budget.
  RetentionBudget::Account* retention_ = nullptr;
  std::array<TreeRows, kTreeCount> trees_;
  std::vector<char*> blocks_;
  // The first extents, and those of large rows.
  std::vector<std::unique_ptr<char[]>> heap_extents_;
  size_t heap_extent_bytes_ = 0;
  size_t memory_bytes_ = 0;
  uint64_t max_request_prefix_ = 0;
  uint64_t max_clock_ = 0;
  SortedChainSet sorted_chains_;
};

[[gnu::always_inline]] inline void WriteBuffer::append_rows(Tree tree, std::string_view rows,
                                                            const auto& visit) {
  for (const char* source = rows.data(); source != rows.end();) {
    const RowExtent extent = copy_rows(trees_[tree], {source, rows.end()});
    for (const char* position = extent.begin; position != extent.end;) {
      const auto& row = *reinterpret_cast<const BufferedRow*>(source);
      const auto& copy = *reinterpret_cast<const BufferedRow*>(position);
      position += row.get_end() - source;
      source = row.get_end();
      register_row(tree, row, copy);
      visit(row, copy);
    }
  }
}

}  // namespace tideline
