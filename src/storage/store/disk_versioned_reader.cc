#include "storage/store/disk_versioned_reader.h"

#include <algorithm>

namespace tideline {
namespace {

// Bounds the cache misses of one read on the worker.
constexpr size_t kMaxWorkerChainLength = 16;
// About 50 us of the worker per store and iteration.
constexpr size_t kMaxIndexedExtentsPerPoll = 2;
// A minute, at the default interval of reviews.
constexpr size_t kMaxIdleReviewCount = 8;
// The interval at which the node measures its free space for the writes.
constexpr auto kPinReviewInterval = std::chrono::milliseconds(100);

}  // namespace

DiskVersionedReader::DiskVersionedReader(StoreContext& context, Path directory,
                                         std::shared_ptr<const StoreView> view,
                                         std::optional<ItemCache>& cache,
                                         std::shared_ptr<PurgeBlockers> purge_blockers,
                                         std::function<void()> wake_worker,
                                         std::function<void()> on_activity_changed)
    : context_(context),
      directory_(std::move(directory)),
      cache_(cache),
      purge_blockers_(std::move(purge_blockers)),
      wake_worker_(std::move(wake_worker)),
      on_activity_changed_(std::move(on_activity_changed)),
      views_(context, std::move(view)),
      read_executor_(context, [this](std::vector<QueuedRead>& reads) {
        std::unique_lock lock(finished_reads_mutex_);
        std::ranges::move(reads, std::back_inserter(finished_reads_));
        const bool is_woken = has_finished_reads_.exchange(true);
        lock.unlock();
        if (!is_woken) wake_worker_();
      }) {}

void DiskVersionedReader::review_activity() {
  if (!is_active_ || !waiting_reads_.empty() || ++idle_review_count_ <= kMaxIdleReviewCount) return;
  is_active_ = has_indexes_ = false;
  on_activity_changed_();
}

void DiskVersionedReader::set_view(std::shared_ptr<const StoreView> view) {
  const RetainedViews::Change change = views_.set_view(std::move(view));
  if (change == RetainedViews::Change::kNoBufferRetired) return;
  for (auto next = sealed_pins_.begin(); next != sealed_pins_.end();) {
    const auto& [id, rows] = *next++;
    if (!rows->has_buffers()) continue;
    if (change == RetainedViews::Change::kBudgetExceeded) {
      // The pin would keep buffers that count against the budget of writes.
      release_pin(id);
      continue;
    }
    context_.page_pool.post_task([weak_rows = std::weak_ptr(rows)] {
      if (const std::shared_ptr<PinnedRows> locked_rows = weak_rows.lock()) locked_rows->replace_buffers();
    });
  }
}

void DiskVersionedReader::review_pins() {
  const auto now = std::chrono::steady_clock::now();
  if (now < next_pin_review_ && !lacks_disk_space_.load(std::memory_order_relaxed)) return;
  const bool lacks_disk_space = lacks_disk_space_.exchange(false);
  const StoreView& view = views_.get_current_view();
  absl::flat_hash_set<const Table*> tables;
  if (lacks_disk_space) {
    view.version->visit_tables([&](const auto& table) { tables.insert(table.get()); });
    // Unsealed pins keep the earlier views, and with them the inputs of compactions.
    views_.get_oldest_view().version->visit_tables([&](const auto& table) {
      if (!tables.contains(table.get())) unsealed_pins_.clear();
    });
  }
  for (auto next = sealed_pins_.begin(); next != sealed_pins_.end();) {
    const auto& [id, rows] = *next++;
    if ((lacks_disk_space && rows->holds_disk_space(tables)) ||
        (context_.retention.is_exceeded() && rows->is_stuck_with_retired_buffers(view))) {
      release_pin(id);
    }
  }
  const uint64_t min_bytes = get_pin_release_threshold(context_.disk_reserve_bytes);
  if (now < next_pin_review_) return;
  next_pin_review_ = now + kPinReviewInterval;
  if (min_bytes == 0) return;
  context_.maintenance_pool.post_task([this, min_bytes] {
    if (context_.file_system.get_available_bytes(directory_) >= min_bytes) return;
    lacks_disk_space_ = true;
    wake_worker_();
  });
}

void DiskVersionedReader::discard_versions() {
  views_.reset_clock(kNoReadableClock);
  unsealed_pins_.clear();
}

uint64_t DiskVersionedReader::get_min_unsealed_clock() const {
  uint64_t clock = kLatestClock;
  for (const auto& [id, min_clock] : unsealed_pins_) clock = std::min(clock, *min_clock);
  return clock;
}

bool DiskVersionedReader::has_item_expired(std::string_view item, uint64_t clock) const {
  if (!has_stamp_suffix(item)) return false;
  const std::shared_ptr<const Horizons> horizons = horizons_.find_item_horizons(clock);
  return horizons && horizons->has_item_expired(item);
}

bool DiskVersionedReader::activate_indexes() {
  idle_review_count_ = 0;
  if (!std::exchange(is_active_, true)) {
    on_activity_changed_();
    extend_indexes();
  }
  return has_indexes_;
}

void DiskVersionedReader::extend_indexes() {
  size_t extent_count = kMaxIndexedExtentsPerPoll;
  has_indexes_ = std::ranges::all_of(views_.get_oldest_view().buffers, [&](const auto& buffer) {
    return buffer->extend_index(kItemTree, extent_count);
  });
  if (!has_indexes_) return wake_worker_();
  for (QueuedRead& read : std::exchange(waiting_reads_, {})) queue_read(std::move(read));
}

std::optional<Value> DiskVersionedReader::read_cached(const RowKey& key, uint64_t clock) {
  const std::shared_ptr<const StoreView>* view = views_.find_view(clock);
  if (view == nullptr || !activate_indexes()) return std::nullopt;
  if (has_item_expired(key.item, clock)) return Value{};
  const std::string_view stored_key = key_encoder_.encode_key(key);
  ValueResolver resolver(clock);
  for (const ItemChain& chain : (*view)->collect_item_chains(stored_key)) {
    if (!chain.resolve_if_short(stored_key, kMaxWorkerChainLength, resolver)) return std::nullopt;
    if (resolver.is_complete()) return decode_value(resolver.get_value(value_storage_));
  }
  // The cache has the latest value, which is that of the view's tables only if no buffer has written the key,
  // and if it has not expired since.
  if (cache_ && !resolver.has_write() && !has_item_expired(key.item, kLatestClock)) {
    if (const auto value = cache_->find_value(hash_keyed(stored_key), stored_key))
      return decode_value(*value);
  }
  if ((*view)->version->may_contain_key(kItemTree, stored_key, hash_bytes(stored_key))) return std::nullopt;
  return decode_value(resolver.add_amount(encode(Value{}), value_storage_));
}

void DiskVersionedReader::start_read(ReadId id, const RowKey& key, uint64_t clock) {
  QueuedRead read{
      id,
      VersionedRead{std::string(key_encoder_.encode_key(key)), clock, {}, has_item_expired(key.item, clock)}};
  activate_indexes() ? queue_read(std::move(read)) : waiting_reads_.push_back(std::move(read));
}

void DiskVersionedReader::start_scan(ReadId id, const ScanRequest& request, uint64_t clock) {
  QueuedRead read{id, RangeScan::from_request(request, clock)};
  activate_indexes() ? queue_read(std::move(read)) : waiting_reads_.push_back(std::move(read));
}

void DiskVersionedReader::queue_read(QueuedRead read) {
  auto* point_read = std::get_if<VersionedRead>(&read.operation);
  auto* scan = std::get_if<RangeScan>(&read.operation);
  const std::shared_ptr<const StoreView>* view = views_.find_view(scan ? scan->clock : point_read->clock);
  if (view == nullptr) return too_old_read_ids_.push_back(read.id);
  read.view = *view;
  if (scan) scan->horizons = horizons_.find_item_horizons(scan->clock);
  (scan ? scan->chains : point_read->chains) =
      read.view->collect_item_chains(scan ? scan->range.begin : point_read->key);
  read_executor_.queue_read(std::move(read));
}

bool DiskVersionedReader::create_pin(PinId id, uint64_t min_clock) {
  const std::shared_ptr<const StoreView>* view = views_.find_view(min_clock);
  if (view == nullptr) return false;
  const auto token = std::make_shared<const uint64_t>(min_clock);
  TIDELINE_CHECK(!sealed_pins_.contains(id) && unsealed_pins_.emplace(id, token).second);
  purge_blockers_->add_blocker((*view)->version->horizons->purge, token);
  return true;
}

bool DiskVersionedReader::seal_pin(PinId id, uint64_t clock) {
  const std::shared_ptr<const StoreView>* view = views_.find_view(clock);
  // It blocks purges until the sealed pin does.
  const auto unsealed_pin = unsealed_pins_.extract(id);
  if (!unsealed_pin || view == nullptr) return false;
  sealed_pins_[id] = std::make_shared<PinnedRows>(context_, directory_, **view, clock,
                                                  horizons_.find_item_horizons(clock), purge_blockers_);
  purge_blockers_->add_blocker((*view)->version->horizons->purge, sealed_pins_[id]);
  return true;
}

void DiskVersionedReader::release_pin(PinId id) {
  unsealed_pins_.erase(id);
  if (auto entry = sealed_pins_.extract(id)) context_.release_in_background(std::move(entry.mapped()));
}

void DiskVersionedReader::start_page(ReadId id, PinId pin, const PageRequest& request) {
  const auto entry = sealed_pins_.find(pin);
  if (entry == sealed_pins_.end()) return too_old_read_ids_.push_back(id);
  read_executor_.queue_read({id, std::make_shared<PageRead>(entry->second, request)});
}

void DiskVersionedReader::cancel_read(ReadId id) {
  std::erase_if(waiting_reads_, [id](const QueuedRead& read) { return read.id == id; });
  std::erase(too_old_read_ids_, id);
  read_executor_.cancel_read(id);
}

void DiskVersionedReader::poll_results(std::vector<VersionedResult>& results) {
  if (is_active_ && !has_indexes_) extend_indexes();
  read_executor_.submit_reads();
  for (const ReadId id : too_old_read_ids_) results.push_back({.id = id, .is_too_old = true});
  too_old_read_ids_.clear();
  if (has_finished_reads_.load(std::memory_order_acquire)) take_finished_reads(results);
}

void DiskVersionedReader::take_finished_reads(std::vector<VersionedResult>& results) {
  std::unique_lock lock(finished_reads_mutex_);
  std::vector<QueuedRead> reads = std::exchange(finished_reads_, {});
  has_finished_reads_ = false;
  lock.unlock();
  for (QueuedRead& read : reads) {
    if (!read_executor_.acknowledge_read(read)) continue;
    VersionedResult& result = results.emplace_back(VersionedResult{.id = read.id});
    const auto* page_read = std::get_if<std::shared_ptr<PageRead>>(&read.operation);
    if (page_read == nullptr) {
      result.bytes = std::move(read.result);
    } else {
      result.page = std::move((*page_read)->page);
      result.page.entries = std::move(read.result);
    }
  }
}

}  // namespace tideline
