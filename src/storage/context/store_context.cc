#include "storage/context/store_context.h"

#include <unistd.h>

namespace tideline {

StoreContext::StoreContext(FileSystem& file_system, StopSignal& stop_signal, MemoryBudget budget)
    : file_system(file_system),
      stop_signal(stop_signal),
      budget(budget),
      max_open_table_count(sysconf(_SC_OPEN_MAX) / 4),
      block_pool(budget.row_caches + budget.write_buffers),
      read_pool({"store-read", 8, 0, std::chrono::microseconds(250)}, stop_signal),
      scan_pool({"store-scan", budget.scan_thread_count, 0, std::chrono::milliseconds(2),
                 std::chrono::milliseconds(1)},
                stop_signal),
      long_scan_pool({"store-scan-long", budget.scan_thread_count / 2, 2}, stop_signal),
      unlimited_scan_pool({"store-scan-max", budget.scan_thread_count / 2, 5}, stop_signal),
      flush_pool({"store-flush", 4, 2}, stop_signal),
      compaction_pool({"store-compact", kCompactionThreadCount, 5}, stop_signal),
      purge_pool({"store-purge", 1, 5}, stop_signal),
      digest_pool({"store-digest", 2, 10}, stop_signal),
      page_pool({"store-page", kPageThreadCount, 5}, stop_signal),
      maintenance_pool({"store-maintain", 4, 5}, stop_signal),
      removal_pool({"store-remove", 1, 5}, stop_signal),
      retry_pool({"store-retry", 1, 5}, stop_signal) {}

SortMemory StoreContext::take_sort_memory() {
  const std::lock_guard lock(sort_memory_mutex_);
  return std::exchange(sort_memory_, {});
}

void StoreContext::recycle_sort_memory(SortMemory memory) {
  const size_t size = memory.get_memory_bytes();
  const std::lock_guard lock(sort_memory_mutex_);
  if (size > sort_memory_.get_memory_bytes() && size <= budget.retained_sort_memory)
    std::swap(sort_memory_, memory);
}

void StoreContext::stop_threads() {
  completed_reads.stop_waiting();
  for (ThreadPool* pool :
       {&read_pool, &scan_pool, &long_scan_pool, &unlimited_scan_pool, &flush_pool, &compaction_pool,
        &purge_pool, &digest_pool, &page_pool, &maintenance_pool, &removal_pool, &retry_pool})
    pool->stop_threads();
}

}  // namespace tideline
