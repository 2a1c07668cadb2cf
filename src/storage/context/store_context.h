#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "storage/buffer/block_pool.h"
#include "storage/buffer/buffer_cursors.h"
#include "storage/context/compaction_pacer.h"
#include "storage/context/completed_read_limiter.h"
#include "storage/context/merge_size.h"
#include "storage/context/open_table_cache.h"
#include "storage/context/space_ledger.h"
#include "storage/io/checksum.h"
#include "storage/io/file_owner.h"
#include "storage/io/thread_pool.h"
#include "storage/memory_budget.h"

namespace tideline {

// What a store is read for. A leader reads all rows, and a follower only items, at earlier clocks.
enum class StoreReadMode : uint8_t { kNone, kItems, kAll };

// Most of a leader's filters are those of requests.
constexpr size_t get_filter_weight(StoreReadMode mode) {
  return mode == StoreReadMode::kAll ? 4 : mode == StoreReadMode::kItems ? 1 : 0;
}

struct StoreCounters {
  std::atomic<uint64_t> checkpoint_count = 0;
  std::atomic<uint64_t> compaction_count = 0;
  std::atomic<uint64_t> concurrent_merge_count = 0;
  std::atomic<uint64_t> flushed_bytes = 0;
  std::atomic<uint64_t> compacted_bytes = 0;
  std::atomic<uint64_t> purged_table_count = 0;
  std::atomic<uint64_t> expired_table_count = 0;
  std::atomic<uint64_t> background_read_count = 0;
  std::atomic<uint64_t> scan_count = 0;
  std::atomic<uint64_t> snapshot_sent_bytes = 0;
  std::atomic<uint64_t> snapshot_install_count = 0;
  // Current values.
  std::atomic<size_t> table_bytes = 0;
  std::atomic<size_t> open_table_count = 0;
  std::atomic<size_t> open_table_bytes = 0;
  std::atomic<size_t> row_cache_bytes = 0;
  std::atomic<size_t> resident_table_bytes = 0;
  std::atomic<size_t> filter_bytes = 0;
  std::atomic<size_t> serving_store_count = 0;
  // The sum of get_filter_weight over the stores.
  std::atomic<size_t> filter_weight = 0;
};

// Refers to what the stores of one node share. Each store of a running node has its own context, so that its
// tasks can fail and stop alone.
struct StoreContext {
 private:
  struct SharedState;
  const std::shared_ptr<SharedState> shared_;

  StoreContext(std::shared_ptr<SharedState> shared, FileSystem& file_system, StopSignal& stop_signal,
               MemoryBudget budget);

 public:
  static constexpr size_t kCompactionThreadCount = 3;
  static constexpr size_t kPageThreadCount = 2;
  // With less free space, a volume counts as full.
  static constexpr uint64_t kMinFreeBytes = uint64_t{128} << 20;

  StoreContext(FileSystem& file_system, StopSignal& stop_signal, MemoryBudget budget);
  // Shares all with `parent`, but runs its tasks under `stop_signal`. Both must exist until stop_threads.
  StoreContext(const StoreContext& parent, StopSignal& stop_signal);

  // Waits for the running tasks of all contexts. The stores may be destroyed afterwards.
  void stop_threads();
  // The memory for the row cache of one serving store.
  size_t get_row_cache_share() const {
    const size_t taken_bytes =
        retention.get_bytes_taken_from_caches() +
        counters.resident_table_bytes.load(std::memory_order_relaxed) +
        std::max(counters.filter_bytes.load(std::memory_order_relaxed), budget.filters) - budget.filters;
    return (budget.row_caches - std::min(taken_bytes, budget.row_caches)) /
           std::max<size_t>(counters.serving_store_count.load(std::memory_order_relaxed), 1);
  }
  // The memory for further ResidentTables.
  size_t get_available_resident_bytes() const {
    return budget.resident_tables - std::min(counters.resident_table_bytes.load(), budget.resident_tables);
  }
  // The memory for the filters of one store.
  size_t get_filter_share(StoreReadMode mode) const {
    return budget.filters / std::max({counters.filter_weight.load(), get_filter_weight(mode), size_t{1}}) *
           get_filter_weight(mode);
  }
  // What the filters of one leader's requests may take from the row caches, which keep at least a quarter of
  // their memory.
  size_t get_borrowable_filter_bytes(StoreReadMode mode) const {
    if (mode != StoreReadMode::kAll) return 0;
    return (budget.row_caches - std::min(counters.resident_table_bytes.load(), budget.row_caches)) / 4 * 3 /
           std::max<size_t>(counters.serving_store_count, 1);
  }
  // The free space below which no write is admitted.
  uint64_t get_log_margin_bytes() const { return std::min(kMinFreeBytes, disk_reserve_bytes / 8); }
  // The free space that a snapshot transfer of `transfer_bytes` leaves to the log and to checkpoints. A small
  // one must also fit where missed epochs have stopped, which is at half of the margin.
  uint64_t get_min_free_bytes(uint64_t transfer_bytes = UINT64_MAX) const {
    const uint64_t margin_bytes = get_log_margin_bytes();
    return std::clamp(transfer_bytes, margin_bytes / 4, margin_bytes) +
           checkpoint_scheduler.get_memory_bytes();
  }
  // Freeing buffers and filters takes too long for a worker.
  void release_in_background(std::shared_ptr<const void> object) {
    maintenance_pool.post_task([object = std::move(object)] {});
  }
  // Flushes rarely overlap, so the node keeps the memory of one sort for the next.
  SortMemory take_sort_memory();
  void recycle_sort_memory(SortMemory memory);

  // Differs for each store that the node opens, also if it replaces one of the same shard.
  const uint64_t id = generate_unique_id();
  FileSystem& file_system;
  // Set before any store is opened.
  FileOwner& file_owner;
  StopSignal& stop_signal;
  const MemoryBudget budget;
  // Tables beyond this count are opened for each read.
  const size_t max_open_table_count;
  StoreCounters& counters;
  // The checkpoints and compactions of this context that are queued or running.
  std::atomic<size_t> unfinished_table_job_count = 0;
  // See NodeStorage::set_disk_reserve.
  std::atomic<uint64_t>& disk_reserve_bytes;
  // See NodeStorage::set_disk_space_low.
  std::atomic<bool>& is_disk_space_low;
  SpaceLedger& space_ledger;
  BlockPool& block_pool;
  CheckpointScheduler& checkpoint_scheduler;
  RetentionBudget& retention;
  OpenTableCache& open_tables;
  CompactionPacer& compaction_pacer;
  CompletedReadLimiter& completed_reads;

  // Transactions wait for these. A point read never queues behind a scan. A scan that exceeds the work limit
  // of its pool starts again in the next one, so it never queues behind a much more expensive scan.
  const PoolHandle read_pool;
  const PoolHandle scan_pool;
  const PoolHandle long_scan_pool;
  const PoolHandle unlimited_scan_pool;
  // Checkpoints and received snapshots.
  const PoolHandle flush_pool;
  // By MergeSize. An expiry counts as a medium merge.
  const std::array<PoolHandle, kMergeSizeCount> compaction_pools;
  // A purge reads a whole family, so it must not occupy the threads that bound the number of runs.
  const PoolHandle purge_pool;
  const PoolHandle digest_pool;
  // Visits of all items at a pinned clock.
  const PoolHandle page_pool;
  // Served snapshots, the loading of filters, and the release of memory.
  const PoolHandle maintenance_pool;
  // Obsolete tables.
  const PoolHandle removal_pool;
  // Delays the next request of snapshot transfers that wait for disk space.
  const PoolHandle retry_pool;
};

}  // namespace tideline
