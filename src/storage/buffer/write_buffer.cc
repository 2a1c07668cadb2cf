#include "storage/buffer/write_buffer.h"

#include "base/check.h"

namespace tideline {
namespace {

constexpr size_t kMaxPendingRowCount = 64;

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
  if (is_indexed_) index_row(tree, rows.extents.size() - 1, *row);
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
  update_memory_bytes();
}

void WriteBuffer::update_memory_bytes() {
  size_t bytes = blocks_.size() * BlockPool::kBlockBytes + large_row_bytes_;
  for (const TreeRows& rows : trees_) bytes += rows.chains.get_memory_bytes();
  scheduler_.add_memory(bytes - std::exchange(memory_bytes_, bytes));
}

void WriteBuffer::enable_index(const WriteBuffer* predecessor) {
  if (std::exchange(is_indexed_, true)) return;
  for (const Tree tree : kTrees) {
    TreeRows& rows = trees_[tree];
    if (predecessor != nullptr)
      rows.chains.reserve_entries(predecessor->trees_[tree].chains.get_entry_count());
    for (size_t index = 0; index < rows.extents.size(); ++index) {
      visit_rows(rows.extents[index], [&](const BufferedRow& row) { index_row(tree, index, row); });
    }
  }
  update_memory_bytes();
}

inline BufferedRow* WriteBuffer::TreeRows::get_row(uint64_t reference) const {
  if (reference == 0) return nullptr;
  return reinterpret_cast<BufferedRow*>(extents[reference / BlockPool::kBlockBytes - 1].begin +
                                        reference % BlockPool::kBlockBytes);
}

void WriteBuffer::index_row(Tree tree, size_t extent_index, const BufferedRow& row) {
  TreeRows& rows = trees_[tree];
  if (rows.pending_rows.size() == kMaxPendingRowCount) link_pending_rows(rows);
  const size_t offset = reinterpret_cast<const char*>(&row) - rows.extents[extent_index].begin;
  const uint64_t chain_hash = compute_chain_hash(tree, row.get_key());
  rows.pending_rows.push_back({chain_hash, (extent_index + 1) * BlockPool::kBlockBytes + offset});
}

void WriteBuffer::link_pending_rows(TreeRows& rows) {
  for (const PendingRow& row : rows.pending_rows) rows.chains.prefetch_entry(row.chain_hash);
  for (const auto& [chain_hash, reference] : rows.pending_rows) {
    rows.get_row(reference)->previous = rows.get_row(rows.chains.exchange_reference(chain_hash, reference));
  }
  rows.pending_rows.clear();
}

const BufferedRow* WriteBuffer::find_chain(Tree tree, uint64_t chain_hash) {
  TreeRows& rows = trees_[tree];
  if (!rows.pending_rows.empty()) link_pending_rows(rows);
  return rows.get_row(rows.chains.find_reference(chain_hash));
}

}  // namespace tideline
