#include "storage/context/store_context.h"

#include <unistd.h>

namespace tideline {
namespace {

size_t get_max_open_table_count() { return sysconf(_SC_OPEN_MAX) / 4; }

}  // namespace

struct StoreContext::SharedState {
  SharedState(FileSystem& file_system, StopSignal& stop_signal, const MemoryBudget& budget)
      : space_ledger(file_system),
        block_pool(budget.row_caches + budget.write_buffers + budget.filters),
        checkpoint_scheduler(budget.write_buffers),
        retention(checkpoint_scheduler, budget.write_buffers),
        open_tables(get_max_open_table_count(), budget.open_tables, counters.open_table_count,
                    counters.open_table_bytes),
        completed_reads(budget.completed_reads),
        read_pool({"store-read", 8 + budget.scan_thread_count, 0, std::chrono::microseconds(250)},
                  stop_signal),
        scan_pool({"store-scan", MemoryBudget::kMaxScanThreadCount, 0, std::chrono::milliseconds(2),
                   std::chrono::milliseconds(1)},
                  stop_signal),
        long_scan_pool({"store-scan-long", budget.scan_thread_count / 2, 2}, stop_signal),
        unlimited_scan_pool({"store-scan-max", budget.scan_thread_count / 2, 5}, stop_signal),
        flush_pool({"store-flush", 4, 2}, stop_signal),
        small_merge_pool({"store-compact", kCompactionThreadCount, 5}, stop_signal),
        medium_merge_pool({"store-compact", 2, 5}, stop_signal),
        large_merge_pool({"store-compact", 2, 5}, stop_signal),
        purge_pool({"store-purge", 1, 5}, stop_signal),
        digest_pool({"store-digest", 2, 10}, stop_signal),
        page_pool({"store-page", kPageThreadCount, 5}, stop_signal),
        maintenance_pool({"store-maintain", 4, 5}, stop_signal),
        removal_pool({"store-remove", 1, 5}, stop_signal),
        retry_pool({"store-retry", 1, 5}, stop_signal) {}
  // A discarded task may post to any pool, so all stop before the first is destroyed.
  ~SharedState() { stop_threads(); }

  void stop_threads() {
    completed_reads.stop_waiting();
    for (ThreadPool* pool : {&read_pool, &scan_pool, &long_scan_pool, &unlimited_scan_pool, &flush_pool,
                             &small_merge_pool, &medium_merge_pool, &large_merge_pool, &purge_pool,
                             &digest_pool, &page_pool, &maintenance_pool, &removal_pool, &retry_pool})
      pool->stop_threads();
  }

  FileOwner file_owner;
  StoreCounters counters;
  std::atomic<uint64_t> disk_reserve_bytes = 0;
  std::atomic<bool> is_disk_space_low = false;
  SpaceLedger space_ledger;
  BlockPool block_pool;
  CheckpointScheduler checkpoint_scheduler;
  RetentionBudget retention;
  OpenTableCache open_tables;
  CompactionPacer compaction_pacer;
  CompletedReadLimiter completed_reads;
  std::mutex sort_memory_mutex;
  std::vector<SortMemory> sort_memories;
  ThreadPool read_pool;
  ThreadPool scan_pool;
  ThreadPool long_scan_pool;
  ThreadPool unlimited_scan_pool;
  ThreadPool flush_pool;
  ThreadPool small_merge_pool;
  ThreadPool medium_merge_pool;
  ThreadPool large_merge_pool;
  ThreadPool purge_pool;
  ThreadPool digest_pool;
  ThreadPool page_pool;
  ThreadPool maintenance_pool;
  ThreadPool removal_pool;
  ThreadPool retry_pool;
};

StoreContext::StoreContext(std::shared_ptr<SharedState> shared, FileSystem& file_system,
                           StopSignal& stop_signal, MemoryBudget budget)
    : shared_(std::move(shared)),
      file_system(file_system),
      file_owner(shared_->file_owner),
      stop_signal(stop_signal),
      budget(budget),
      max_open_table_count(get_max_open_table_count()),
      counters(shared_->counters),
      disk_reserve_bytes(shared_->disk_reserve_bytes),
      is_disk_space_low(shared_->is_disk_space_low),
      space_ledger(shared_->space_ledger),
      block_pool(shared_->block_pool),
      checkpoint_scheduler(shared_->checkpoint_scheduler),
      retention(shared_->retention),
      open_tables(shared_->open_tables),
      compaction_pacer(shared_->compaction_pacer),
      completed_reads(shared_->completed_reads),
      read_pool(shared_->read_pool, stop_signal),
      scan_pool(shared_->scan_pool, stop_signal),
      long_scan_pool(shared_->long_scan_pool, stop_signal),
      unlimited_scan_pool(shared_->unlimited_scan_pool, stop_signal),
      flush_pool(shared_->flush_pool, stop_signal),
      compaction_pools{{{shared_->small_merge_pool, stop_signal},
                        {shared_->medium_merge_pool, stop_signal},
                        {shared_->large_merge_pool, stop_signal}}},
      purge_pool(shared_->purge_pool, stop_signal),
      digest_pool(shared_->digest_pool, stop_signal),
      page_pool(shared_->page_pool, stop_signal),
      maintenance_pool(shared_->maintenance_pool, stop_signal),
      removal_pool(shared_->removal_pool, stop_signal),
      retry_pool(shared_->retry_pool, stop_signal) {}

StoreContext::StoreContext(FileSystem& file_system, StopSignal& stop_signal, MemoryBudget budget)
    : StoreContext(std::make_shared<SharedState>(file_system, stop_signal, budget), file_system, stop_signal,
                   budget) {}

// It does not own the shared state, because a thread of a pool may destroy it, and cannot join itself.
StoreContext::StoreContext(const StoreContext& parent, StopSignal& stop_signal)
    : StoreContext({std::shared_ptr<SharedState>(), parent.shared_.get()}, parent.file_system, stop_signal,
                   parent.budget) {}

SortMemory StoreContext::take_sort_memory() {
  const std::lock_guard lock(shared_->sort_memory_mutex);
  if (shared_->sort_memories.empty()) return {};
  SortMemory memory = std::move(shared_->sort_memories.back());
  shared_->sort_memories.pop_back();
  return memory;
}

void StoreContext::recycle_sort_memory(SortMemory memory) {
  size_t size = memory.get_memory_bytes();
  const std::lock_guard lock(shared_->sort_memory_mutex);
  for (const SortMemory& retained : shared_->sort_memories) size += retained.get_memory_bytes();
  if (size <= budget.retained_sort_memory) shared_->sort_memories.push_back(std::move(memory));
}

void StoreContext::stop_threads() { shared_->stop_threads(); }

}  // namespace tideline
