// Runs the reads and scans of one store on the node's thread pools.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "storage/store/background_reads.h"

namespace tideline {

struct PageRead;

struct QueuedRead {
  ReadId id = 0;
  std::variant<PointRead, VersionedRead, RangeScan, std::shared_ptr<PageRead>> operation;
  // The view at the time of the call. A page has none.
  std::shared_ptr<const StoreView> view;
  // Nonzero if the result may fill the cache.
  uint64_t fill_id = 0;
  std::shared_ptr<std::atomic<bool>> is_cancelled;
  // Incomplete if the read was cancelled. For a page, its entries.
  std::string result;
};

// The store's worker calls all methods.
class ReadExecutor {
 public:
  // Other threads call `on_finished` with every read, also with a cancelled one.
  ReadExecutor(StoreContext& context, std::function<void(std::vector<QueuedRead>&)> on_finished)
      : context_(context), on_finished_(std::move(on_finished)) {}

  void queue_read(QueuedRead read);
  // Passes the queued reads to other threads, in batches.
  void submit_reads();
  void cancel_read(ReadId id);
  // Must be called for each finished read. Returns false if it was cancelled.
  bool acknowledge_read(const QueuedRead& read);

  // The rows of write buffers that scans have visited since the last reset.
  size_t get_buffered_visit_count() const { return buffered_visit_count_; }
  void reset_buffered_visit_count() { buffered_visit_count_ = 0; }
  // Returns a lower bound of the tombstones of tables that scans have passed since the last call.
  size_t take_skipped_tombstone_count() { return skipped_tombstone_count_.exchange(0); }

 private:
  // A thread pool, and the work after which a scan leaves it for the next tier.
  struct Tier {
    PoolHandle pool;
    size_t max_batch_size;
    size_t max_scan_work;
  };
  static constexpr size_t kPointReadTierIndex = 0;
  static constexpr size_t kFirstScanTierIndex = 1;
  static constexpr size_t kPageTierIndex = 4;

  // Empties `reads`.
  void post_batches(std::vector<QueuedRead>& reads, size_t tier_index);
  void run_batch(std::vector<QueuedRead>& reads, size_t tier_index);
  // Returns false if `read` needs more than `max_scan_work`.
  bool run_read(QueuedRead& read, size_t max_scan_work);

  StoreContext& context_;
  const std::function<void(std::vector<QueuedRead>&)> on_finished_;
  // Scans wait for the disk, so a small budget limits the work of each in the first tier, not their threads.
  const std::array<Tier, 5> tiers_ = {{{context_.read_pool, 16, size_t{1} << 12},
                                       {context_.scan_pool, 16, context_.budget.scan_thread_count << 12},
                                       {context_.long_scan_pool, 1, size_t{1} << 19},
                                       {context_.unlimited_scan_pool, 1, SIZE_MAX},
                                       {context_.page_pool, 1, SIZE_MAX}}};
  std::vector<QueuedRead> queued_reads_;
  std::vector<QueuedRead> queued_scans_;
  std::vector<QueuedRead> queued_pages_;
  // The flags of the reads that are neither cancelled nor acknowledged.
  absl::flat_hash_map<ReadId, std::shared_ptr<std::atomic<bool>>> cancellation_flags_;
  std::atomic<size_t> buffered_visit_count_ = 0;
  std::atomic<size_t> skipped_tombstone_count_ = 0;
};

}  // namespace tideline
