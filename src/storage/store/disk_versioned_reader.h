// The VersionedReader of a DiskShardStore. journal/decisions/row-versions.md explains the design.
#pragma once

#include <map>

#include "storage/store/horizon_history.h"
#include "storage/store/item_cache.h"
#include "storage/store/pinned_rows.h"
#include "storage/store/read_executor.h"
#include "storage/store/retained_views.h"

namespace tideline {

class DiskVersionedReader final : public VersionedReader {
 public:
  // `directory` and `cache` are the store's. `on_activity_changed` follows each change of is_active.
  DiskVersionedReader(StoreContext& context, Path directory, std::shared_ptr<const StoreView> view,
                      std::optional<ItemCache>& cache, std::shared_ptr<PurgeBlockers> purge_blockers,
                      std::function<void()> wake_worker, std::function<void()> on_activity_changed);

  // True if a read or a scan has arrived recently. The store must then index the items of each new buffer.
  bool is_active() const { return is_active_; }
  // The store calls this at a fixed interval.
  void review_activity();
  void set_view(std::shared_ptr<const StoreView> view);
  void add_horizons(std::shared_ptr<const Horizons> horizons) {
    horizons_.add_horizons(std::move(horizons), views_.get_oldest_clock());
  }
  // The next views hold the rows of a snapshot.
  void discard_versions();
  // The store calls this in every iteration.
  void release_expired_versions() {
    if (views_.has_earlier_view()) views_.release_views(get_min_unsealed_clock());
    if (!sealed_pins_.empty() || (!unsealed_pins_.empty() && views_.has_earlier_view())) review_pins();
  }

  void set_checkpoint_clock(uint64_t clock) override { views_.reset_clock(clock); }
  uint64_t get_oldest_clock() const override { return views_.get_oldest_clock(); }
  std::optional<Value> read_cached(const RowKey& key, uint64_t clock) override;
  void start_read(ReadId id, const RowKey& key, uint64_t clock) override;
  void start_scan(ReadId id, const ScanRequest& request, uint64_t clock) override;
  bool create_pin(PinId id, uint64_t min_clock) override;
  bool seal_pin(PinId id, uint64_t clock) override;
  void release_pin(PinId id) override;
  void start_page(ReadId id, PinId pin, const PageRequest& request) override;
  void cancel_read(ReadId id) override;
  void poll_results(std::vector<VersionedResult>& results) override;

 private:
  uint64_t get_min_unsealed_clock() const;
  bool has_item_expired(std::string_view item, uint64_t clock) const;
  // Releases the pins whose memory or disk space the writes need.
  void review_pins();
  // Records a read. Returns true if the items of all buffers are indexed.
  bool activate_indexes();
  // Does a bounded amount of work.
  void extend_indexes();
  // Needs the indexes. `read` is a VersionedRead or a RangeScan, without its chains and its view.
  void queue_read(QueuedRead read);
  void take_finished_reads(std::vector<VersionedResult>& results);

  StoreContext& context_;
  const Path directory_;
  std::optional<ItemCache>& cache_;
  const std::shared_ptr<PurgeBlockers> purge_blockers_;
  const std::function<void()> wake_worker_;
  const std::function<void()> on_activity_changed_;
  RetainedViews views_;
  HorizonHistory horizons_;
  // The min_clock of each pin that is not sealed. The pointer is the token with which it blocks purges.
  std::map<PinId, std::shared_ptr<const uint64_t>> unsealed_pins_;
  std::map<PinId, std::shared_ptr<PinnedRows>> sealed_pins_;
  std::chrono::steady_clock::time_point next_pin_review_;
  // A thread of the maintenance pool sets it, and review_pins takes it.
  std::atomic<bool> lacks_disk_space_ = false;

  bool is_active_ = false;
  bool has_indexes_ = false;
  size_t idle_review_count_ = 0;
  // These wait for the indexes.
  std::vector<QueuedRead> waiting_reads_;
  std::vector<ReadId> too_old_read_ids_;
  KeyEncoder key_encoder_;
  std::string value_storage_;
  ReadExecutor read_executor_;

  std::atomic<bool> has_finished_reads_ = false;
  std::mutex finished_reads_mutex_;
  std::vector<QueuedRead> finished_reads_;
};

}  // namespace tideline
