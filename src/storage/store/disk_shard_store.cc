#include "storage/store/disk_shard_store.h"

#include <algorithm>
#include <thread>

#include "base/check.h"

namespace tideline {
namespace {

// Reached only while the previous flush is stalled. It keeps the buffer within the range of its index.
constexpr size_t kMaxOpenBufferBytes = size_t{1} << 30;
// Scans pass over buffered tombstones. Beyond this many visits per row, a checkpoint is cheaper.
constexpr size_t kMaxScanVisitsPerRow = 32;
constexpr size_t kMinScanVisitsForCheckpoint = 1'000'000;
// Garbage is found only when the rows that replace it are flushed. So an idle store flushes a buffer that may
// hide garbage or has this size, and a busy one flushes the former after this many reviews.
constexpr size_t kMinIdleFlushBytes = size_t{1} << 20;
constexpr size_t kMaxGarbageReviewCount = 40;
// Reads at earlier clocks need all horizons since the last checkpoint.
constexpr size_t kMaxHorizonChangeCount = 256;
// A receiver keeps its files longer than a sender, since a later transfer can reuse them.
constexpr int kReceiverTimeoutFactor = 10;
constexpr std::chrono::milliseconds kSpaceRetryDelay(100);

}  // namespace

DiskShardStore::DiskShardStore(StoreContext& context, const Path& directory, size_t jitter, StoreHooks hooks)
    : context_(context),
      scheduler_(context.checkpoint_scheduler),
      hooks_(std::move(hooks)),
      scheduler_member_(scheduler_.add_member(hooks_.wake_worker)),
      versions_(context, directory, jitter,
                [this](const Version& version) {
                  if (std::exchange(durable_checkpoint_, version.checkpoint) != version.checkpoint) {
                    hooks_.on_durable_version(version);
                  }
                  resident_items_.request_load();
                  post_to_worker([] {});
                }),
      view_(std::make_shared<const StoreView>(StoreView{{}, versions_.get_version()})),
      started_checkpoint_index_(view_->version->checkpoint->index),
      read_executor_(context,
                     [this](std::vector<QueuedRead>& reads) {
                       post_to_worker([&] { std::ranges::move(reads, std::back_inserter(inbox_.reads)); });
                     }),
      versioned_reader_(context, directory, view_, cache_, versions_.get_purge_blockers(), hooks_.wake_worker,
                        [this] { update_read_mode(); }),
      commit_queue_(context.flush_pool),
      receiver_(context, versions_),
      sender_queue_(context.maintenance_pool),
      sender_(context, versions_),
      snapshot_request_(receiver_.make_request()) {
  replace_open_buffer({});
  adopt_checkpoint_horizons();
}

void DiskShardStore::adopt_checkpoint_horizons() {
  horizons_ = checkpoint_horizons_ = view_->version->horizons;
  versioned_reader_.add_horizons(horizons_);
  ownership_ = view_->version->ownership;
}

void DiskShardStore::set_horizons(const Horizons& horizons) {
  if (horizons.clock == horizons_->clock) return;
  horizons_ = std::make_shared<const Horizons>(horizons);
  versioned_reader_.add_horizons(horizons_);
  // The tables of the next checkpoint may lack items that are visible at earlier clocks.
  if (!horizons.history.empty()) open_buffer_->raise_max_clock(horizons.clock);
  is_garbage_checkpoint_due_ |=
      ++horizon_change_count_ > kMaxHorizonChangeCount || horizons.is_far_ahead_of(*checkpoint_horizons_);
}

void DiskShardStore::set_owned_partitions(const PartitionSet& partitions, uint64_t clock) {
  if (partitions == ownership_->partitions) return;
  ownership_ = std::make_shared<const StoreOwnership>(partitions);
  // The tables of the next checkpoint may lack rows that are visible at earlier clocks.
  open_buffer_->raise_max_clock(clock);
  is_garbage_checkpoint_due_ = true;
}

void DiskShardStore::fork_store(ShardId child, const Checkpoint& checkpoint, const PartitionSet& partitions) {
  const auto fork = std::make_shared<StoreFork>(StoreFork{
      child, checkpoint, partitions, {}, context_.stop_signal.get_reference(), started_checkpoint_count_});
  fork_ = fork;
  {
    const std::lock_guard lock(inbox_mutex_);
    waiting_fork_ = fork;
  }
  // The child needs no manifest of this store, so the flush starts the fork unless it is already past that
  // point. When this task runs, the last started checkpoint is durable, and no later one.
  commit_queue_.post_task([this] { start_waiting_fork(*versions_.get_version()); });
}

void DiskShardStore::start_waiting_fork(const Version& version) {
  std::unique_lock lock(inbox_mutex_);
  if (!waiting_fork_ || waiting_fork_->flushed_buffer_count != version.flushed_buffer_count) return;
  const std::shared_ptr<StoreFork> fork = std::move(waiting_fork_);
  lock.unlock();
  fork->version = std::make_shared<const Version>(version.copy_without_filters());
  hooks_.start_fork(fork);
}

void DiskShardStore::complete_purge(const PurgeScope& log_scope) {
  context_.maintenance_pool.post_task([this, log_scope] { versions_.complete_purge(log_scope); });
}

DiskShardStore::~DiskShardStore() {
  context_.counters.serving_store_count -= cache_ ? 1 : 0;
  context_.counters.filter_weight -= get_filter_weight(read_mode_);
  open_buffer_->close_buffer();
  scheduler_.remove_member(scheduler_member_);
}

void DiskShardStore::request_checkpoint(EpochIndex index) {
  requested_checkpoint_index_ = index;
  hooks_.wake_worker();
}

void DiskShardStore::run_maintenance(std::chrono::milliseconds snapshot_timeout) {
  post_to_worker([this] { inbox_.is_review_due = true; });
  sender_queue_.post_task([this, snapshot_timeout] { sender_.release_idle_snapshots(snapshot_timeout); });
  commit_queue_.post_task([this, snapshot_timeout] {
    receiver_.release_idle_reservation(snapshot_timeout);
    if (!receiver_.discard_idle_transfer(snapshot_timeout * kReceiverTimeoutFactor)) return;
    const std::lock_guard lock(inbox_mutex_);
    snapshot_request_ = receiver_.make_request();
  });
}

void DiskShardStore::set_serving(bool is_serving) {
  if (is_serving == cache_.has_value()) return;
  if (is_serving) {
    ++context_.counters.serving_store_count;
    cache_.emplace(context_);
    for (const auto& buffer : view_->buffers) buffer->enable_index();
  } else {
    --context_.counters.serving_store_count;
    cache_.reset();
  }
  update_read_mode();
}

void DiskShardStore::update_read_mode() {
  const StoreReadMode mode = cache_                          ? StoreReadMode::kAll
                             : versioned_reader_.is_active() ? StoreReadMode::kItems
                                                             : StoreReadMode::kNone;
  if (mode == read_mode_) return;
  context_.counters.filter_weight +=
      get_filter_weight(mode) - get_filter_weight(std::exchange(read_mode_, mode));
  versions_.set_read_mode(mode);
  context_.maintenance_pool.post_task([this] { versions_.refresh_version(); });
}

bool DiskShardStore::is_after_all_requests(std::string_view stored_key) const {
  return load_key_prefix(stored_key) >
         std::max(max_older_request_prefix_, open_buffer_->get_max_request_prefix());
}

void DiskShardStore::prefetch_row(const RowKey& key) {
  if (!cache_) return;
  const std::string_view stored_key = key_encoder_.encode_key(key);
  if (!is_request_row(key.kind)) return cache_->queue_prefetch(hash_keyed(stored_key));
  if (is_after_all_requests(stored_key)) return;
  const uint64_t chain_hash = compute_chain_hash(kRequestTree, stored_key);
  for (const auto& buffer : view_->buffers) buffer->prefetch_chain(kRequestTree, chain_hash);
  view_->version->prefetch_filters(kRequestTree, stored_key, hash_bytes(stored_key));
}

std::optional<Value> DiskShardStore::read_cached(const RowKey& key) {
  if (!cache_) return std::nullopt;
  const Tree tree = get_tree(key.kind);
  const std::string_view stored_key = key_encoder_.encode_key(key);
  if (tree == kRequestTree && is_after_all_requests(stored_key)) return Value{};
  if (tree == kItemTree) {
    if (const auto value = cache_->find_value(hash_keyed(stored_key), stored_key))
      return decode_value(*value);
  }
  const uint64_t chain_hash = compute_chain_hash(tree, stored_key);
  for (const auto& buffer : view_->buffers) {
    const RowSearch search = buffer->find_row(tree, stored_key, chain_hash);
    if (!search.is_complete) return std::nullopt;
    if (search.row != nullptr) return decode_value(search.row->get_value());
  }
  const MemoryLookup lookup = resident_items_.find_value(*view_->version, tree, stored_key);
  if (!lookup.is_complete) return std::nullopt;
  const Value value = decode_value(lookup.value);
  if (tree == kItemTree && value.is_present())
    cache_->add_row(key, hash_keyed(stored_key), stored_key, lookup.value);
  return value;
}

void DiskShardStore::start_read(ReadId id, const RowKey& key) {
  PointRead read{get_tree(key.kind), std::string(key_encoder_.encode_key(key)), {}};
  const uint64_t chain_hash = compute_chain_hash(read.tree, read.key);
  for (const auto& buffer : view_->buffers) {
    buffer->enable_index();
    if (const BufferedRow* row = buffer->find_row(read.tree, read.key, chain_hash).row)
      read.chains.push_back(row);
  }
  const uint64_t fill_id = cache_ && read.tree == kItemTree ? ++last_fill_id_ : 0;
  if (fill_id != 0) cache_->start_fill(fill_id, key, read.key);
  read_executor_.queue_read({id, std::move(read), view_, fill_id});
}

void DiskShardStore::start_scan(ReadId id, const ScanRequest& request) {
  RangeScan scan = RangeScan::from_request(request);
  for (const auto& buffer : view_->buffers) buffer->enable_index();
  if (!horizons_->history.empty()) scan.horizons = horizons_;
  scan.chains = view_->collect_item_chains(scan.range.begin);
  read_executor_.queue_read({id, std::move(scan), view_});
}

inline void DiskShardStore::record_write(Tree tree, const BufferedRow& row, const BufferedRow& copy) {
  has_recent_write_ = true;
  has_buffered_tombstone_ |= row.is_tombstone();
  if (tree == kRequestTree) {
    has_shadow_rows_ |= row.get_key().starts_with(kShadowKeyTag);
  } else {
    has_buffered_item_ = true;
    if (cache_) cache_->write_row(row, copy);
  }
}

void DiskShardStore::write_row(const RowKey& key, const Value& value, const RowVersion& version) {
  const BufferedRow& row = open_buffer_->append_row(key, value, version);
  record_write(get_tree(key.kind), row, row);
}

[[gnu::flatten]] void DiskShardStore::write_encoded_rows(Tree tree, std::string_view rows) {
  open_buffer_->append_rows(
      tree, rows, [&](const BufferedRow& row, const BufferedRow& copy) { record_write(tree, row, copy); });
}

bool DiskShardStore::is_backlogged() const {
  return scheduler_.is_backlogged() || scheduler_member_.open_buffer_bytes > kMaxOpenBufferBytes ||
         is_compaction_backlogged_ || hooks_.is_log_backlogged();
}

bool DiskShardStore::is_checkpoint_due() const {
  if (is_flushing_) return false;
  const size_t visit_count = read_executor_.get_buffered_visit_count();
  return scheduler_member_.is_checkpoint_requested || is_garbage_checkpoint_due_ ||
         requested_checkpoint_index_ > started_checkpoint_index_ || !waiting_followers_.empty() ||
         (visit_count > kMinScanVisitsForCheckpoint &&
          visit_count > kMinScanVisitsForCheckpoint + kMaxScanVisitsPerRow * open_buffer_->get_row_count());
}

void DiskShardStore::start_checkpoint(Checkpoint checkpoint) {
  ++started_checkpoint_count_;
  started_checkpoint_index_ = checkpoint.index;
  requested_checkpoint_index_ = 0;
  checkpoint_horizons_ = horizons_;
  horizon_change_count_ = 0;
  ++context_.unfinished_table_job_count;
  // Without the barrier, a crash could leave replaced epochs in the log below the checkpoint.
  commit_queue_.post_task([this, buffer = view_->buffers.front(), barrier = hooks_.make_log_barrier(),
                           horizons = horizons_, ownership = ownership_,
                           checkpoint = std::make_shared<const Checkpoint>(std::move(checkpoint))] {
    versions_.flush_buffer(*buffer, checkpoint, horizons, ownership, barrier,
                           [this](const Version& version) { start_waiting_fork(version); });
    --context_.unfinished_table_job_count;
  });
  replace_open_buffer(view_->buffers);
}

void DiskShardStore::replace_open_buffer(std::vector<std::shared_ptr<WriteBuffer>> older_buffers) {
  if (open_buffer_ != nullptr) open_buffer_->close_buffer();
  auto buffer = std::make_shared<WriteBuffer>(context_.block_pool, scheduler_, scheduler_member_);
  if (cache_) {
    cache_->apply_pending_writes();
    buffer->enable_index(open_buffer_);
  } else if (versioned_reader_.is_active()) {
    buffer->enable_index(kItemTree, open_buffer_);
  }
  open_buffer_ = buffer.get();
  older_buffers.insert(older_buffers.begin(), std::move(buffer));
  set_view({std::move(older_buffers), view_->version});
  read_executor_.reset_buffered_visit_count();
  has_buffered_tombstone_ = false;
  has_buffered_item_ = false;
  garbage_review_count_ = 0;
  is_garbage_checkpoint_due_ = false;
}

std::shared_ptr<const StoreView> DiskShardStore::set_view(StoreView view) {
  is_flushing_ = view.buffers.size() > 1;
  is_compaction_backlogged_ = view.version->is_backlogged;
  max_older_request_prefix_ = 0;
  for (const auto& buffer : view.buffers) {
    max_older_request_prefix_ = std::max(max_older_request_prefix_, buffer->get_max_request_prefix());
  }
  for (const Run& run : view.version->runs[kRequestTree]) {
    max_older_request_prefix_ = std::max(max_older_request_prefix_, run.last_prefix);
    has_shadow_rows_ |= run.get_first_key().starts_with(kShadowKeyTag);
  }
  auto previous_view = std::exchange(view_, std::make_shared<const StoreView>(std::move(view)));
  versioned_reader_.set_view(view_);
  return previous_view;
}

void DiskShardStore::start_digest(EpochIndex index) {
  BufferExtents extents;
  std::shared_ptr<WriteBuffer> buffer;
  if (open_buffer_->get_row_count() > 0) {
    buffer = view_->buffers.front();
    for (const Tree tree : kTrees) extents[tree].push_back(buffer->get_extents(tree));
  }
  // When this task runs, the tables have the rows of all older buffers, and no later row.
  commit_queue_.post_task([this, index, extents = std::move(extents), buffer = std::move(buffer)] {
    context_.digest_pool.post_task([this, index, extents, buffer,
                                    version = versions_.get_version()]() mutable {
      const uint64_t digest = compute_digest(extents, *std::exchange(version, nullptr), context_.stop_signal);
      // Equal digests must mean that the replica can send a snapshot, which also has filters and the
      // manifest.
      versions_.verify_files([this](size_t /*byte_count*/) { context_.stop_signal.throw_if_stopped(); });
      post_to_worker([&] { inbox_.events.emplace_back(DigestComputed{index, digest}); });
    });
  });
}

std::string DiskShardStore::get_snapshot_request() {
  const std::lock_guard lock(inbox_mutex_);
  return snapshot_request_;
}

void DiskShardStore::serve_snapshot_request(NodeId follower, EpochIndex min_index, std::string_view request) {
  waiting_followers_[follower] = {min_index, std::string(request)};
  serve_waiting_followers();
  if (!waiting_followers_.empty()) hooks_.wake_worker();
}

void DiskShardStore::serve_waiting_followers() {
  std::erase_if(waiting_followers_, [this](const auto& entry) {
    if (entry.second.min_index > view_->version->checkpoint->index) return false;
    sender_queue_.post_task([this, follower = entry.first, demand = entry.second] {
      std::string chunk = sender_.read_chunk(follower, demand.min_index, demand.request);
      hooks_.retain_epochs(sender_.get_snapshot_index(follower) + 1);
      post_to_worker([&] { inbox_.events.emplace_back(SnapshotChunkRead{follower, std::move(chunk)}); });
    });
    return true;
  });
}

void DiskShardStore::store_snapshot_chunk(EpochIndex min_index, std::string_view chunk) {
  ++pending_chunk_count_;
  commit_queue_.post_task([this, min_index, chunk = std::string(chunk)] {
    std::optional<Checkpoint> checkpoint = receiver_.store_chunk(min_index, chunk);
    if (receiver_.is_waiting_for_space()) return delay_chunk_event();
    post_to_worker([&] {
      snapshot_request_ = receiver_.make_request();
      inbox_.events.push_back(checkpoint ? StoreEvent(SnapshotInstalled{std::move(*checkpoint)})
                                         : StoreEvent(SnapshotChunkStored{}));
    });
  });
}

void DiskShardStore::discard_partial_snapshot() {
  commit_queue_.post_task([this] {
    receiver_.discard_tables();
    const std::lock_guard lock(inbox_mutex_);
    snapshot_request_ = receiver_.make_request();
  });
}

// The follower sends its next request at the event.
void DiskShardStore::delay_chunk_event() {
  {
    const std::lock_guard lock(inbox_mutex_);
    snapshot_request_ = receiver_.make_request();
  }
  context_.retry_pool.post_task([this, event = SnapshotChunkStored{receiver_.lacks_space()},
                                 deadline = std::chrono::steady_clock::now() + kSpaceRetryDelay] {
    std::this_thread::sleep_until(deadline);
    post_to_worker([&] { inbox_.events.emplace_back(event); });
  });
}

void DiskShardStore::poll_events(std::vector<StoreEvent>& events) {
  read_executor_.submit_reads();
  resident_items_.request_first_load();
  if (has_updates_.load(std::memory_order_acquire)) drain_inbox(events);
  if (cache_) cache_->update_capacity();
  versioned_reader_.release_expired_versions();
}

void DiskShardStore::post_to_worker(absl::FunctionRef<void()> update) {
  std::unique_lock lock(inbox_mutex_);
  update();
  const bool is_woken = has_updates_.exchange(true);
  lock.unlock();
  if (!is_woken) hooks_.wake_worker();
}

void DiskShardStore::drain_inbox(std::vector<StoreEvent>& events) {
  std::unique_lock lock(inbox_mutex_);
  Inbox inbox = std::exchange(inbox_, {});
  has_updates_ = false;
  lock.unlock();
  for (QueuedRead& read : inbox.reads) {
    const bool is_complete = read_executor_.acknowledge_read(read);
    if (cache_ && read.fill_id != 0) {
      cache_->finish_fill(read.fill_id, std::get<PointRead>(read.operation).key,
                          is_complete ? std::optional<std::string_view>(read.result) : std::nullopt);
    }
    if (is_complete) events.emplace_back(ReadCompleted{read.id, std::move(read.result)});
  }
  for (StoreEvent& event : inbox.events) {
    if (const auto* installed = std::get_if<SnapshotInstalled>(&event)) {
      started_checkpoint_index_ = installed->checkpoint.index;
      if (cache_) cache_.emplace(context_);
      versioned_reader_.discard_versions();
      replace_open_buffer({});
      adopt_durable_version();
      adopt_checkpoint_horizons();
    }
    if (std::holds_alternative<SnapshotInstalled>(event) ||
        std::holds_alternative<SnapshotChunkStored>(event)) {
      --pending_chunk_count_;
    }
    events.push_back(std::move(event));
  }
  // The tables of a snapshot must not appear before its event.
  if (pending_chunk_count_ == 0) adopt_durable_version();
  if (!inbox.is_review_due) return;
  review_garbage();
  versioned_reader_.review_activity();
}

void DiskShardStore::review_garbage() {
  const bool is_idle = !std::exchange(has_recent_write_, false);
  if (versions_.record_usage(is_idle, read_executor_.take_skipped_tombstone_count())) {
    context_.maintenance_pool.post_task([this] { versions_.refresh_version(); });
  }
  // A row of any size may replace a large one.
  uint64_t item_bytes = 0;
  for (const Family family : {kItemFamily, kStampedFamily}) {
    for (const Run& run : view_->version->runs[family]) item_bytes += run.get_size();
  }
  const bool may_hide_garbage =
      has_buffered_tombstone_ || (has_buffered_item_ && item_bytes > kMinIdleGarbageBytes);
  garbage_review_count_ += may_hide_garbage ? 1 : 0;
  if (garbage_review_count_ > (context_.is_disk_space_low ? 0 : kMaxGarbageReviewCount) ||
      (is_idle && (may_hide_garbage || scheduler_member_.open_buffer_bytes >= kMinIdleFlushBytes))) {
    is_garbage_checkpoint_due_ = true;
    hooks_.wake_worker();
  }
}

void DiskShardStore::adopt_durable_version() {
  std::shared_ptr<const Version> version = versions_.get_version();
  if (version == view_->version) return;
  const bool was_backlogged = is_compaction_backlogged_;
  StoreView view{view_->buffers, std::move(version)};
  view.buffers.resize(1 + started_checkpoint_count_ - view.version->flushed_buffer_count);
  context_.release_in_background(set_view(std::move(view)));
  serve_waiting_followers();
  // The worker may have tested these conditions earlier in its iteration.
  if (was_backlogged || is_checkpoint_due()) hooks_.wake_worker();
}

}  // namespace tideline
