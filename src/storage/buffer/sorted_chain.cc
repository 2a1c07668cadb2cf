#include "storage/buffer/sorted_chain.h"

#include <algorithm>
#include <vector>

namespace tideline {
namespace {

constexpr size_t kWorkPerIndexedRow = 4;
// An entry of the tree or of a list, with the unused capacity around it.
constexpr size_t kBytesPerIndexedRow = 72;

}  // namespace

std::optional<SortedChainPrefix> SortedChainSet::update_chain(uint64_t chain_hash,
                                                              const BufferedRow* newest_row,
                                                              size_t buffer_row_count, ScanBudget& budget) {
  std::unique_lock set_lock(mutex_);
  SortedChain& chain = chains_[chain_hash];
  set_lock.unlock();
  const std::lock_guard lock(chain.mutex);
  if (buffer_row_count < chain.buffer_row_count) {
    const ItemWrites& writes = chain.writes_by_key.at(newest_row->get_key());
    const auto newest_write = std::ranges::find(writes.rbegin(), writes.rend(), newest_row, &ItemWrite::row);
    return SortedChainPrefix{&chain, newest_write->chain_index + 1};
  }
  std::vector<const BufferedRow*> new_rows;
  for (const BufferedRow* row = newest_row; row != chain.newest_row; row = row->previous) {
    if (!budget.add_work(kWorkPerIndexedRow)) return std::nullopt;
    new_rows.push_back(row);
  }
  std::ranges::reverse(new_rows);
  for (const BufferedRow* row : new_rows) {
    // Stamped rows ascend, so the hint is usually right.
    append_write(chain.writes_by_key.try_emplace(chain.writes_by_key.end(), row->get_key())->second, *row,
                 chain.length++);
  }
  chain.newest_row = newest_row;
  chain.buffer_row_count = buffer_row_count;
  memory_bytes_ += new_rows.size() * kBytesPerIndexedRow;
  return SortedChainPrefix{&chain, chain.length};
}

}  // namespace tideline
