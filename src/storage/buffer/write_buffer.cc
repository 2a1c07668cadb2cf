#include "storage/buffer/write_buffer.h"

#include <span>

#include "base/check.h"

namespace tideline {
namespace {

constexpr size_t kMaxPendingRowCount = 64;
// A search that has not ended after this many rows of a chain uses the index of keys.
constexpr size_t kMaxChainSearchLength = 16;
// Bounds the time for which one search delays the worker.
constexpr size_t kMaxKeyBatchCountPerSearch = 128;
// The first extents of a tree double in size, so that the memory of many replicas is proportional to their
// rows.
constexpr size_t kFirstExtentBytes = 1024;
constexpr size_t kSmallExtentCount = 5;

// Faster than write_encoded, but the integer may overwrite kMaxVarintBytes.
char* write_padded_encoding(char* output, const auto& value) {
  return run_encoder(codec_internal::PaddedSink{output}, value).cursor;
}

// Chains whose hashes collide are merged.
constexpr auto kMatchAnyChain = [](uint64_t /*reference*/) { return true; };

}  // namespace

WriteBuffer::~WriteBuffer() {
  for (char* block : blocks_) pool_.release_block(block);
  retention_ != nullptr ? retention_->remove_bytes(memory_bytes_) : scheduler_.release_memory(memory_bytes_);
}

[[gnu::flatten]] const BufferedRow& WriteBuffer::append_row(const RowKey& key, const Value& value,
                                                            const RowVersion& version) {
  const Tree tree = get_tree(key.kind);
  const size_t key_size = key.partition.size() + key.item.size();
  TIDELINE_CHECK(BufferedRow::can_hold(key_size, value.bytes.size()));
  RowExtent& extent = reserve_extent(
      trees_[tree], sizeof(BufferedRow) + key_size + value.bytes.size() + BufferedRow::kMaxOverheadBytes);
  char* const key_end = write_stored_key(key, extent.end + sizeof(BufferedRow));
  char* const value_end = write_padded_encoding(key_end, value);
  char* end = value_end;
  if (tree == kItemTree) {
    std::memcpy(end, &version.clock, sizeof(version.clock));
    end += sizeof(version.clock);
    if (version.delta_amount) end = write_padded_encoding(end, *version.delta_amount);
  }
  const BufferedRow& row =
      BufferedRow::write_header(std::exchange(extent.end, end), key.kind, key_end, value_end, end);
  register_row(tree, row, row);
  return row;
}

RowExtent WriteBuffer::copy_rows(TreeRows& rows, std::string_view bytes) {
  const auto get_row_end = [&](size_t offset) -> size_t {
    return reinterpret_cast<const BufferedRow*>(bytes.data() + offset)->get_end() - bytes.data();
  };
  RowExtent& extent = reserve_extent(rows, get_row_end(0) + BufferedRow::kMaxOverheadBytes);
  const size_t max_size = rows.limit - extent.end - BufferedRow::kMaxOverheadBytes;
  size_t size = bytes.size();
  if (size > max_size) {
    for (size = 0; get_row_end(size) <= max_size;) size = get_row_end(size);
  }
  std::memcpy(extent.end, bytes.data(), size);
  extent.end += size;
  return {extent.end - size, extent.end};
}

[[gnu::noinline]] void WriteBuffer::add_extent(TreeRows& rows, size_t row_size) {
  TIDELINE_CHECK((rows.extents.size() + 2) * BlockPool::kBlockBytes <= uint64_t{1}
                                                                           << ChainIndex::kReferenceBits);
  const bool is_in_pool = row_size <= BlockPool::kBlockBytes / 4 && rows.extents.size() >= kSmallExtentCount;
  const size_t small_extent_bytes =
      rows.extents.size() < kSmallExtentCount ? kFirstExtentBytes << rows.extents.size() : 0;
  const size_t extent_bytes = is_in_pool ? BlockPool::kBlockBytes : std::max(row_size, small_extent_bytes);
  char* memory = is_in_pool
                     ? blocks_.emplace_back(pool_.allocate_block())
                     : heap_extents_.emplace_back(std::make_unique_for_overwrite<char[]>(extent_bytes)).get();
  heap_extent_bytes_ += is_in_pool ? 0 : extent_bytes;
  rows.extents.push_back({memory, memory});
  rows.limit = memory + extent_bytes;
  rows.chains.reserve_entries(rows.expected_chain_count);
  update_memory_bytes();
}

void WriteBuffer::update_memory_bytes() {
  size_t bytes = blocks_.size() * BlockPool::kBlockBytes + heap_extent_bytes_;
  for (const TreeRows& rows : trees_) bytes += rows.chains.get_memory_bytes() + rows.keys.get_memory_bytes();
  // Whole blocks, because each report takes a lock.
  bytes += sorted_chains_.get_memory_bytes() / BlockPool::kBlockBytes * BlockPool::kBlockBytes;
  const size_t added_bytes = bytes - std::exchange(memory_bytes_, bytes);
  if (added_bytes == 0) return;
  retention_ != nullptr ? retention_->add_bytes(added_bytes) : scheduler_.add_memory(added_bytes, member_);
}

void WriteBuffer::close_buffer() { scheduler_.close_buffer(*std::exchange(member_, nullptr)); }

bool WriteBuffer::move_to_budget(RetentionBudget::Account& budget) {
  if (!budget.try_add_bytes(memory_bytes_)) return false;
  retention_ = &budget;
  scheduler_.release_memory(memory_bytes_);
  return true;
}

void WriteBuffer::enable_index(const WriteBuffer* predecessor) {
  for (const Tree tree : kTrees) enable_index(tree, predecessor);
}

void WriteBuffer::enable_index(Tree tree, const WriteBuffer* predecessor) {
  if (predecessor != nullptr) {
    trees_[tree].expected_chain_count = predecessor->trees_[tree].chains.get_entry_count();
  }
  size_t extent_count = SIZE_MAX;
  extend_index(tree, extent_count);
}

bool WriteBuffer::extend_index(Tree tree, size_t& extent_count) {
  TreeRows& rows = trees_[tree];
  if (rows.is_indexed) return true;
  // Growing a large index would take milliseconds. A payment writes two rows of a partition.
  if (extent_count > 0) rows.chains.reserve_entries(rows.row_count / 2);
  for (; extent_count > 0 && rows.indexed_extent_count < rows.extents.size(); --extent_count) {
    const size_t index = rows.indexed_extent_count++;
    visit_rows(rows.extents[index],
               [&](const BufferedRow& row) { index_row(tree, index, row, row.get_key()); });
  }
  update_memory_bytes();
  rows.is_indexed = rows.indexed_extent_count == rows.extents.size();
  return rows.is_indexed;
}

inline BufferedRow* WriteBuffer::TreeRows::get_row(uint64_t reference) const {
  if (reference == 0) return nullptr;
  return reinterpret_cast<BufferedRow*>(extents[reference / BlockPool::kBlockBytes - 1].begin +
                                        reference % BlockPool::kBlockBytes);
}

inline uint64_t WriteBuffer::TreeRows::get_reference(size_t extent_index, const BufferedRow& row) const {
  const size_t offset = reinterpret_cast<const char*>(&row) - extents[extent_index].begin;
  return (extent_index + 1) * BlockPool::kBlockBytes + offset;
}

[[gnu::flatten]] void WriteBuffer::index_row(Tree tree, size_t extent_index, const BufferedRow& row,
                                             std::string_view stored_key) {
  TreeRows& rows = trees_[tree];
  if (rows.pending_rows.size() == kMaxPendingRowCount) link_pending_rows(rows);
  rows.pending_rows.push_back({compute_chain_hash(tree, stored_key), rows.get_reference(extent_index, row)});
}

[[gnu::noinline]] void WriteBuffer::link_pending_rows(TreeRows& rows) {
  const size_t initial_bytes = rows.chains.get_memory_bytes();
  for (const PendingRow& row : rows.pending_rows) rows.chains.prefetch_entry(row.hash);
  for (const auto& [hash, reference] : rows.pending_rows) {
    rows.get_row(reference)->previous =
        rows.get_row(rows.chains.exchange_reference(hash, reference, kMatchAnyChain));
  }
  rows.pending_rows.clear();
  if (rows.chains.get_memory_bytes() != initial_bytes) update_memory_bytes();
}

const BufferedRow* WriteBuffer::find_chain(Tree tree, uint64_t chain_hash) {
  TreeRows& rows = trees_[tree];
  if (!rows.pending_rows.empty()) link_pending_rows(rows);
  return rows.get_row(rows.chains.find_reference(chain_hash, kMatchAnyChain));
}

ItemChain WriteBuffer::find_item_chain(uint64_t chain_hash) {
  // Earlier reads may have extended sorted_chains_.
  update_memory_bytes();
  return {find_chain(kItemTree, chain_hash), &sorted_chains_, chain_hash, trees_[kItemTree].row_count};
}

RowSearch WriteBuffer::find_row(Tree tree, std::string_view stored_key, uint64_t chain_hash) {
  const BufferedRow* row = find_chain(tree, chain_hash);
  for (size_t length = 0; length < kMaxChainSearchLength; ++length, row = row->previous) {
    if (row == nullptr || row->get_key() == stored_key) return {row};
  }
  if (row == nullptr) return {};
  TreeRows& rows = trees_[tree];
  const bool is_complete = extend_key_index(rows);
  update_memory_bytes();
  if (!is_complete) return {row, false};
  return {rows.get_row(rows.keys.find_reference(hash_keyed(stored_key), [&](uint64_t reference) {
    return rows.get_row(reference)->get_key() == stored_key;
  }))};
}

bool WriteBuffer::extend_key_index(TreeRows& rows) {
  std::array<PendingRow, kMaxPendingRowCount> batch;
  for (size_t batch_count = 0; batch_count < kMaxKeyBatchCountPerSearch; ++batch_count) {
    size_t row_count = 0;
    while (row_count < batch.size()) {
      const RowExtent& extent = rows.extents[rows.keyed_extent_index];
      if (extent.begin + rows.keyed_offset != extent.end) {
        const auto& row = *reinterpret_cast<const BufferedRow*>(extent.begin + rows.keyed_offset);
        batch[row_count++] = {hash_keyed(row.get_key()), rows.get_reference(rows.keyed_extent_index, row)};
        rows.keyed_offset = row.get_end() - extent.begin;
      } else if (rows.keyed_extent_index + 1 < rows.extents.size()) {
        ++rows.keyed_extent_index;
        rows.keyed_offset = 0;
      } else {
        break;
      }
    }
    for (const PendingRow& row : std::span(batch).first(row_count)) rows.keys.prefetch_entry(row.hash);
    for (const PendingRow& row : std::span(batch).first(row_count)) {
      rows.keys.exchange_reference(row.hash, row.reference, [&](uint64_t reference) {
        return rows.get_row(reference)->get_key() == rows.get_row(row.reference)->get_key();
      });
    }
    if (row_count < batch.size()) return true;
  }
  return false;
}

}  // namespace tideline
