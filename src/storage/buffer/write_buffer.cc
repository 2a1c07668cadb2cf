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

// Chains whose hashes collide are merged.
constexpr auto kMatchAnyChain = [](uint64_t /*reference*/) { return true; };

}  // namespace

WriteBuffer::~WriteBuffer() {
  for (char* block : blocks_) pool_.release_block(block);
  scheduler_.release_memory(memory_bytes_);
}

const BufferedRow& WriteBuffer::append_row(const RowKey& key, const Value& value) {
  const Tree tree = get_tree(key.kind);
  TreeRows& rows = trees_[tree];
  const size_t key_size = get_stored_key_size(key);
  const size_t value_size = get_encoded_size(value);
  TIDELINE_CHECK(key_size <= UINT16_MAX && value_size <= UINT32_MAX);
  const size_t row_size = sizeof(BufferedRow) + key_size + value_size;
  if (rows.extents.empty() || row_size > static_cast<size_t>(rows.limit - rows.extents.back().end)) {
    add_extent(rows, row_size);
  }
  char* position = std::exchange(rows.extents.back().end, rows.extents.back().end + row_size);
  // Many buffers are appended to in turn, which the hardware prefetcher does not follow.
  constexpr size_t kPrefetchDistance = 256;
  prefetch_memory(position + kPrefetchDistance);
  prefetch_memory(position + kPrefetchDistance + 64);
  auto* row =
      new (position) BufferedRow{nullptr, static_cast<uint32_t>(value_size), static_cast<uint16_t>(key_size)};
  write_stored_key(key, position + sizeof(BufferedRow));
  write_encoded(position + sizeof(BufferedRow) + key_size, value);
  ++row_count_;
  if (tree == kRequestTree)
    max_request_prefix_ = std::max(max_request_prefix_, load_key_prefix(row->get_key()));
  if (is_indexed_) {
    // Reading the partition back from the new row would wait for its stores.
    index_row(tree, rows.extents.size() - 1, *row,
              tree == kItemTree ? hash_keyed(key.partition) : compute_chain_hash(tree, row->get_key()));
  }
  return *row;
}

void WriteBuffer::add_extent(TreeRows& rows, size_t row_size) {
  TIDELINE_CHECK((rows.extents.size() + 2) * BlockPool::kBlockBytes <= uint64_t{1}
                                                                           << ChainIndex::kReferenceBits);
  const bool is_large = row_size > BlockPool::kBlockBytes / 4;
  char* memory = is_large ? large_rows_.emplace_back(std::make_unique_for_overwrite<char[]>(row_size)).get()
                          : blocks_.emplace_back(pool_.allocate_block());
  large_row_bytes_ += is_large ? row_size : 0;
  rows.extents.push_back({memory, memory});
  rows.limit = memory + (is_large ? row_size : BlockPool::kBlockBytes);
  rows.chains.reserve_entries(rows.expected_chain_count);
  update_memory_bytes();
}

void WriteBuffer::update_memory_bytes() {
  size_t bytes = blocks_.size() * BlockPool::kBlockBytes + large_row_bytes_;
  for (const TreeRows& rows : trees_) bytes += rows.chains.get_memory_bytes() + rows.keys.get_memory_bytes();
  if (bytes != memory_bytes_) scheduler_.add_memory(bytes - std::exchange(memory_bytes_, bytes), member_);
}

void WriteBuffer::close_buffer() { scheduler_.close_buffer(*std::exchange(member_, nullptr)); }

void WriteBuffer::enable_index(const WriteBuffer* predecessor) {
  if (std::exchange(is_indexed_, true)) return;
  for (const Tree tree : kTrees) {
    TreeRows& rows = trees_[tree];
    if (predecessor != nullptr)
      rows.expected_chain_count = predecessor->trees_[tree].chains.get_entry_count();
    for (size_t index = 0; index < rows.extents.size(); ++index) {
      visit_rows(rows.extents[index], [&](const BufferedRow& row) {
        index_row(tree, index, row, compute_chain_hash(tree, row.get_key()));
      });
    }
  }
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

void WriteBuffer::index_row(Tree tree, size_t extent_index, const BufferedRow& row, uint64_t chain_hash) {
  TreeRows& rows = trees_[tree];
  if (rows.pending_rows.size() == kMaxPendingRowCount) link_pending_rows(rows);
  rows.pending_rows.push_back({chain_hash, rows.get_reference(extent_index, row)});
}

void WriteBuffer::link_pending_rows(TreeRows& rows) {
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
        rows.keyed_offset = row.get_value().end() - extent.begin;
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
