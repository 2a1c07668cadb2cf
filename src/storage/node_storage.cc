#include "storage/node_storage.h"

#include <spdlog/spdlog.h>

#include <cstdlib>
#include <numeric>

#include "storage/data_directory.h"
#include "storage/io/checksum.h"
#include "storage/log/log_scan.h"
#include "storage/log/worker_log.h"
#include "storage/log_purger.h"
#include "storage/replica_manager.h"
#include "storage/scrubber.h"
#include "storage/store_set.h"

namespace tideline {
namespace {

FileSystem& get_file_system(FileSystem* override_file_system) {
  static FileSystem operating_system;
  return override_file_system != nullptr ? *override_file_system : operating_system;
}

class DiskNodeStorage final : public NodeStorage {
 public:
  // Throws StorageError.
  explicit DiskNodeStorage(const StorageConfig& config)
      : config_(config),
        directory_(config.location, get_file_system(config.file_system), DataDirectory::IfMissing::kRefuse),
        stop_signal_([this](const StorageError& error) { report_failure(error); }),
        context_(get_file_system(config.file_system), stop_signal_,
                 MemoryBudget(config.options.memory_budget_bytes,
                              std::min(config.location.topology->count_replicas(config.location.node),
                                       config.options.max_buffered_replica_count),
                              config.options.max_small_merge_bytes)),
        stores_(context_,
                [this](ShardId shard, const StorageError& error) { handle_store_failure(shard, error); }),
        record_pool_({.thread_name = "node-record"}, stop_signal_) {
    if (const auto rate = config.options.compaction_bytes_per_second)
      context_.compaction_pacer.set_base_rate(*rate);
    directory_.check_contents();
    FileOwner& owner = context_.file_owner = directory_.get_owner();
    owner.start_id = generate_unique_id();
    owner.previous_start_id = read_last_start_id(context_.file_system, directory_.get_log_directory(), owner);
    free_full_volumes();
    take_waiver();
    record_ = directory_.recover_record();
    // The log would otherwise remove the catch-up files of absent archivers. Below kVersion6, this only
    // reads.
    replica_exporter_.get_archiver_positions().sync_file(directory_.get_log_directory(), kVersion5);
    recover_replicas();
    directory_.mark_log_used();
    recovered_sequence_ = log_->get_synced_sequence();
    replicas_.finish_start();
    start_scrubber();
    timer_thread_ = std::jthread([this](const std::stop_token& stop_token) { run_timer(stop_token); });
  }

  ~DiskNodeStorage() override {
    is_closing_ = true;
    timer_thread_ = {};
    log_->stop_threads();
    record_pool_.stop_threads();
    stop_signal_.request_stop();
    replicas_.stop_threads();
    scrubber_.reset();
    context_.stop_threads();
  }

  const std::optional<std::string>& get_recovered_record() const override { return record_; }
  LogSequence get_recovered_sequence() const override { return recovered_sequence_; }
  const IncarnationList& get_incarnations() const override { return log_->get_incarnations(); }
  const SiteWaiver& get_waiver() const override { return waiver_; }
  Log& get_log(uint16_t worker_index) override { return worker_logs_.at(worker_index); }
  LogSequence get_synced_sequence() const override { return log_->get_synced_sequence(); }
  void request_log_sync(std::chrono::steady_clock::time_point next_deadline) override {
    log_->request_sync(next_deadline);
  }

  std::vector<StoredReplica> take_replicas(uint16_t worker_index) override {
    std::vector<StoredReplica> replicas;
    for (const ShardId shard : directory_.get_shards()) {
      if (replicas_.get_worker_index(shard) == worker_index)
        replicas.push_back(replicas_.describe_replica(shard, log_->take_recovered_log(shard)));
    }
    return replicas;
  }

  void rebuild_store(ShardId shard, const StorageError& damage,
                     std::function<void(StoredReplica)> on_ready) override {
    replicas_.rebuild_store(shard, damage, std::move(on_ready));
  }
  void create_replica(ShardId shard, std::function<void(StoredReplica)> on_ready) override {
    replicas_.create_replica(shard, std::move(on_ready));
  }
  void delete_replica(ShardId shard) override { replicas_.delete_replica(shard); }
  void prepare_fork(ShardId parent, ShardId child) override { replicas_.prepare_fork(parent, child); }
  void finish_fork(ShardId child, std::function<void(StoredReplica)> on_ready) override {
    replicas_.finish_fork(child, std::move(on_ready));
  }
  std::vector<ShardId> list_shards() const override { return directory_.get_shards(); }
  bool has_deleted_epochs() const override { return log_->has_deleted_epochs(stores_.list_shards()); }

  std::map<ShardId, uint64_t> get_store_sizes() const override {
    std::map<ShardId, uint64_t> store_sizes;
    for (const ShardId shard : stores_.list_shards()) {
      stores_.visit_store(shard, [&](DiskShardStore& store, const StoreContext& /*context*/) {
        store_sizes[shard] = store.get_durable_version()->get_table_bytes();
      });
    }
    return store_sizes;
  }

  void save_record(std::string record, std::function<void()> on_saved) override {
    record_pool_.post_task([this, record = std::move(record), on_saved = std::move(on_saved)] {
      directory_.write_record(record);
      on_saved();
    });
  }

  size_t request_checkpoints() override {
    scheduler_.request_all_buffers();
    return scheduler_.get_memory_bytes();
  }

  void set_disk_reserve(uint64_t byte_count) override { context_.disk_reserve_bytes = byte_count; }
  void set_disk_space_low(bool is_low) override { context_.is_disk_space_low = is_low; }

  uint64_t get_pending_disk_bytes(uint64_t device) const override {
    return scheduler_.get_memory_bytes() + context_.space_ledger.get_reserved_bytes(device);
  }

  uint64_t get_largest_store_bytes() const override { return list_largest_store_sizes(1).front(); }
  bool is_writing_tables() const override {
    size_t job_count = 0;
    stores_.visit_stores([&](DiskShardStore& /*store*/, const StoreContext& context) {
      job_count += context.unfinished_table_job_count;
    });
    return job_count > 0;
  }

  uint64_t get_working_disk_bytes() const override {
    // Each thread may rewrite a whole store before it removes the inputs.
    const std::vector<uint64_t> store_sizes = list_largest_store_sizes(StoreContext::kCompactionThreadCount);
    const uint64_t retention_bytes = config_.options.log_retention_bytes;
    const uint64_t log_growth_bytes =
        retention_bytes - std::min<uint64_t>(retention_bytes, log_->get_statistics().retained_bytes);
    return std::accumulate(store_sizes.begin(), store_sizes.end(),
                           log_growth_bytes + scheduler_.get_memory_bytes());
  }

  ReplicaExporter& get_replica_exporter() override { return replica_exporter_; }

  std::vector<StorageStatistic> get_statistics() const override {
    const NodeLog::Statistics log = log_->get_statistics();
    const StoreCounters& store = context_.counters;
    std::vector<StorageStatistic> statistics;
    const auto add = [&](std::string name, std::string description, const auto& value) {
      statistics.push_back({std::move(name), std::move(description), static_cast<double>(value)});
    };
    add("log_written_bytes_total", "Bytes written to the log.", log.written_bytes);
    add("log_syncs_total", "Syncs of the log.", log.sync_count);
    add("log_sync_seconds_total", "Time spent writing and syncing the log.", log.sync_seconds);
    add("log_retained_bytes", "Size of the log on disk.", log.retained_bytes);
    add("log_catch_up_bytes", "Size of the older epochs that are kept on disk for copies that lack them.",
        log.catch_up_bytes);
    add("log_repairs_total", "1 if the start has found a damaged or missing log segment.",
        log_->was_damaged());
    add("log_memory_bytes", "Memory of the log's index and unsynced batches.", log.memory_bytes);
    add("store_checkpoints_total", "Completed checkpoints.", store.checkpoint_count);
    add("store_compactions_total", "Completed compactions.", store.compaction_count);
    add("store_concurrent_merges_total", "Compactions that started beside a larger one of the same rows.",
        store.concurrent_merge_count);
    add("store_flushed_bytes_total", "Table bytes written by checkpoints.", store.flushed_bytes);
    add("store_compacted_bytes_total", "Table bytes written by compactions.", store.compacted_bytes);
    add("store_purged_tables_total", "Tables that purges have rewritten or removed.",
        store.purged_table_count);
    add("store_expired_tables_total", "Tables that were removed unread, because all their rows had expired.",
        store.expired_table_count);
    add("store_background_reads_total", "Reads that memory could not answer.", store.background_read_count);
    add("store_scans_total", "Completed scans.", store.scan_count);
    add("store_snapshot_sent_bytes_total", "Snapshot bytes served.", store.snapshot_sent_bytes);
    add("store_snapshots_installed_total", "Installed snapshots.", store.snapshot_install_count);
    add("store_rebuilds_total", "Damaged stores that were discarded, also at the start.",
        replicas_.get_rebuild_count());
    add("store_table_bytes", "Size of the tables on disk.", store.table_bytes);
    add("store_write_buffer_bytes", "Memory of the write buffers.", scheduler_.get_memory_bytes());
    add("store_retained_version_bytes", "Memory kept only for reads at earlier clocks.",
        context_.retention.get_bytes());
    add("store_row_cache_bytes", "Memory of the row caches.", store.row_cache_bytes);
    add("store_resident_table_bytes", "Memory of the tables of small items that are kept in memory.",
        store.resident_table_bytes);
    add("store_filter_bytes", "Memory of the Bloom filters.", store.filter_bytes);
    add("store_open_table_bytes", "Estimated memory of the open tables.", store.open_table_bytes);
    add("storage_scrub_passes_total", "Completed passes that verified all files.",
        scrubber_->get_pass_count());
    add("storage_scrub_bytes_total", "Bytes that those passes have verified.",
        scrubber_->get_verified_bytes());
    add("storage_scrub_progress_ratio", "The share of the tables that the current pass has verified.",
        scrubber_->get_progress());
    add("storage_memory_budget_bytes", "The part of the memory budget that is for storage.",
        context_.budget.total);
    return statistics;
  }

 private:
  void handle_store_failure(ShardId shard, const StorageError& error) {
    if (!config_.on_damaged_store ||
        error.get_corrupt_path().parent_path() != directory_.get_store_directory(shard))
      return stop_signal_.report_error(error);
    spdlog::error("{}", error.what());
    config_.on_damaged_store(shard, error);
  }

  // It must precede the opening of the log, which changes the local witness.
  void take_waiver() {
    const Waiver waiver = directory_.take_waiver();
    if (waiver.scope.sites.empty() || waiver.token.redeem_token(config_.local_witness_name)) {
      waiver_ = waiver.scope;
    } else {
      spdlog::warn(
          "ignoring the waiver, because it is from before an earlier start or a reboot, or because "
          "waive-site "
          "had another /dev/shm, user or peer address");
    }
  }

  // A start has to write files, so it first removes the unneeded ones of the volumes that are full.
  void free_full_volumes() {
    const auto is_full = [this](const Path& path) {
      return path_exists(path) &&
             context_.file_system.get_available_bytes(path) < StoreContext::kMinFreeBytes;
    };
    const Path log_directory = directory_.get_log_directory();
    const bool is_log_full = is_full(log_directory);
    if (is_log_full) {
      remove_path(NodeLog::get_retired_path(log_directory));
      CatchUpFiles::remove_all_files(log_directory);
    }
    if (is_log_full || is_full(directory_.get_path() / "data")) directory_.remove_obsolete_tables();
    std::map<ShardId, EpochIndex> checkpoint_indexes;
    // No epoch of a deleted replica is needed.
    for (ShardId shard = 0; shard < config_.location.topology->shards.size(); ++shard)
      checkpoint_indexes[shard] = std::numeric_limits<EpochIndex>::max();
    for (const ShardId shard : directory_.get_shards()) {
      checkpoint_indexes.erase(shard);
      const Path path = directory_.get_store_directory(shard);
      const bool needs_manifest = is_log_full || is_full(path);
      if (const std::optional<Manifest> manifest =
              needs_manifest ? read_durable_manifest(context_, path) : std::nullopt) {
        checkpoint_indexes[shard] = manifest->index;
        remove_unreferenced_files(path, *manifest);
      }
      if (is_full(path)) SnapshotReceiver::remove_incoming_tables(path);
    }
    if (!is_log_full) return;
    remove_checkpointed_segments(checkpoint_indexes);
    if (is_full(log_directory)) SegmentWriter::remove_unpublished_files(log_directory);
  }

  // Frees space for the start and for a checkpoint of the epochs that it replays. The other segments stay for
  // followers.
  void remove_checkpointed_segments(const std::map<ShardId, EpochIndex>& checkpoint_indexes) {
    // Without that id, nothing shows that the manifests belong to this log.
    if (context_.file_owner.previous_start_id == 0) return;
    const Path directory = directory_.get_log_directory();
    for (const uint64_t number :
         find_checkpointed_segments(context_.file_system, directory, context_.file_owner, checkpoint_indexes,
                                    LocalWitness::read_segment_salt(config_.local_witness_name))) {
      if (get_available_log_bytes() >= StoreContext::kMinFreeBytes + context_.budget.write_buffers) return;
      remove_path(get_segment_path(directory, number));
      // A power loss must not leave a gap between segments.
      sync_directory(context_.file_system, directory);
    }
  }

  // A damaged store is discarded only after the log has durably recorded the loss in its vote state.
  void recover_replicas() {
    const ReportedDamage reported = directory_.read_reported_damage();
    KnownDamage damage{.segment_number = reported.segment_number, .is_record_lost = !record_};
    std::map<ShardId, ShardLog> shard_logs;
    // A shard without a replica has only the vote state of an arbiter.
    for (ShardId shard = 0; shard < config_.location.topology->shards.size(); ++shard) shard_logs[shard];
    for (const ShardId shard : directory_.get_shards()) {
      ShardLog& log = shard_logs[shard];
      if (reported.shard == shard || !replicas_.try_open_store(shard)) {
        damage.shards.insert(shard);
        continue;
      }
      const std::shared_ptr<const Version> version = stores_.get_store(shard).get_durable_version();
      if (version->checkpoint->index > 0) directory_.expect_checkpoint(shard);
      log = {.had_replica = true,
             .checkpoint_index = version->checkpoint->index,
             .snapshot_index = version->snapshot_index};
    }
    open_log(std::move(shard_logs), damage);
    for (const ShardId shard : damage.shards) replicas_.discard_damaged_store(shard);
    directory_.clear_reported_damage();
    discard_stores_without_space();
  }

  // A replica that has lost its epochs continues from its checkpoint if the leader's log reaches back to it.
  // Otherwise it stores a snapshot beside that checkpoint, and so it keeps one only if the disk can hold
  // both.
  void discard_stores_without_space() {
    uint64_t reserved_bytes = config_.options.log_retention_bytes;
    for (const ShardId shard : directory_.get_shards()) {
      if (!log_->has_lost_all_epochs(shard)) continue;
      const uint64_t store_bytes = stores_.get_store(shard).get_durable_version()->get_table_bytes();
      if (store_bytes == 0) continue;
      const Path path = directory_.get_store_directory(shard);
      if (reserved_bytes + store_bytes <= context_.file_system.get_available_bytes(path)) {
        reserved_bytes += store_bytes;
      } else {
        replicas_.discard_store(shard, "the disk has no space for a snapshot beside it");
      }
    }
  }

  void open_log(std::map<ShardId, ShardLog> shard_logs, const KnownDamage& known_damage) {
    NodeLogConfig config{
        .directory = directory_.get_log_directory(),
        .owner = context_.file_owner,
        .local_witness_name = config_.local_witness_name,
        .known_damage = known_damage,
        .budget = context_.budget,
        .retention_bytes = config_.options.log_retention_bytes,
        .catch_up_timeout = config_.options.snapshot_timeout,
        .get_spare_bytes = [this] { return get_spare_log_bytes(); },
        .is_volume_nearly_full = [this] { return is_log_volume_nearly_full(); },
        .can_retain_epochs =
            [this] { return get_available_log_bytes() >= 2 * context_.get_log_margin_bytes(); },
        .get_store_bytes =
            [this](ShardId shard) {
              uint64_t byte_count = 0;
              stores_.visit_store(shard, [&](DiskShardStore& store, const StoreContext& /*context*/) {
                byte_count = store.get_durable_version()->get_table_bytes();
              });
              return byte_count;
            },
        .list_archived_indexes = [this] { return replica_exporter_.get_archiver_positions().list_indexes(); },
        .worker_count = config_.worker_count,
        .wake_worker = [this](uint16_t index) { wake_worker(index); },
        .request_checkpoint =
            [this](ShardId shard, EpochIndex index) {
              stores_.visit_store(shard, [&](DiskShardStore& store, const StoreContext& /*context*/) {
                store.request_checkpoint(index);
              });
            },
    };
    log_ = std::make_unique<NodeLog>(std::move(config), std::move(shard_logs), context_.file_system,
                                     stop_signal_);
    for (uint16_t index = 0; index < config_.worker_count; ++index) {
      worker_logs_.emplace_back(*log_, index, [this, index] { wake_worker(index); });
    }
  }

  // Returns `count` sizes in descending order, padded with zeros.
  std::vector<uint64_t> list_largest_store_sizes(size_t count) const {
    std::vector<uint64_t> store_sizes;
    for (const auto& [shard, byte_count] : get_store_sizes()) store_sizes.push_back(byte_count);
    std::ranges::sort(store_sizes, std::greater());
    store_sizes.resize(count);
    return store_sizes;
  }

  uint64_t get_available_log_bytes() const {
    return context_.file_system.get_available_bytes(directory_.get_log_directory());
  }

  // Twice the reserve leaves room for pins and incoming snapshots.
  uint64_t get_spare_log_bytes() const {
    const uint64_t available_bytes = get_available_log_bytes();
    return available_bytes - std::min(available_bytes, 2 * context_.disk_reserve_bytes);
  }

  // Above the reserve's margin of 512 MiB, the reserve covers the growth of the log.
  bool is_log_volume_nearly_full() const {
    return get_available_log_bytes() <
           std::min<uint64_t>(context_.disk_reserve_bytes, 4 * StoreContext::kMinFreeBytes);
  }

  void wake_worker(uint16_t worker_index) const {
    if (!is_closing_) config_.wake_worker(worker_index);
  }

  void run_timer(const std::stop_token& stop_token) {
    const std::chrono::milliseconds timeout = config_.options.snapshot_timeout;
    ArchiverPositions& archiver_positions = replica_exporter_.get_archiver_positions();
    LogPurger log_purger(timeout / 2, archiver_positions);
    while (sleep_unless_stopped(stop_token, timeout / 4)) {
      archiver_positions.sync_file(directory_.get_log_directory(), config_.get_cluster_version());
      log_purger.advance_purge(*log_, stores_, LogPurger::Clock::now());
      stores_.visit_stores(
          [&](DiskShardStore& store, const StoreContext& /*context*/) { store.run_maintenance(timeout); });
      replica_exporter_.release_checkpoints(timeout);
      log_->start_retirement();
    }
  }

  void verify_store(ShardId shard, Scrubber::ReadHandler on_read) const {
    stores_.visit_store(shard, [&](DiskShardStore& store, const StoreContext& context) {
      store.verify_files([&](size_t byte_count) {
        context.stop_signal.throw_if_stopped();
        on_read(byte_count);
      });
    });
  }

  void start_scrubber() {
    Scrubber::Config config{.verify_node_files =
                                [this](Scrubber::ReadHandler on_read) {
                                  directory_.verify_files();
                                  log_->verify_segments(on_read);
                                },
                            .verify_store = std::bind_front(&DiskNodeStorage::verify_store, this),
                            .get_store_sizes = [this] { return get_store_sizes(); },
                            .interval = config_.options.scrub_interval,
                            .min_bytes_per_second = config_.options.scrub_bytes_per_second,
                            .position_path = config_.location.directory / "scrub"};
    scrubber_ = std::make_unique<Scrubber>(std::move(config), context_.file_system, stop_signal_);
  }

  void report_failure(const StorageError& error) {
    try {
      if (error.is_corruption()) directory_.report_damage(error);
    } catch (const StorageError& marker_error) {
      spdlog::error("cannot record the corruption: {}", marker_error.what());
    }
    if (config_.on_failure) return config_.on_failure(error.get_status());
    spdlog::critical("stopping after a storage failure: {}", error.what());
    spdlog::default_logger()->flush();
    std::_Exit(EXIT_FAILURE);
  }

  const StorageConfig config_;
  DataDirectory directory_;
  std::optional<std::string> record_;
  std::atomic<bool> is_closing_ = false;
  StopSignal stop_signal_;
  StoreContext context_;
  CheckpointScheduler& scheduler_ = context_.checkpoint_scheduler;
  StoreSet stores_;
  // It outlives the log, whose threads read its positions, also if the constructor throws.
  ReplicaExporter replica_exporter_{context_, stores_, log_};
  std::unique_ptr<NodeLog> log_;
  std::deque<WorkerLog> worker_logs_;
  LogSequence recovered_sequence_ = 0;
  SiteWaiver waiver_;
  ThreadPool record_pool_;
  std::unique_ptr<Scrubber> scrubber_;
  ReplicaManager replicas_{{config_, directory_, context_, stores_, log_, worker_logs_, replica_exporter_,
                            [this](uint16_t index) { wake_worker(index); }}};
  std::jthread timer_thread_;
};

absl::Status update_directory(const StorageLocation& location, DataDirectory::IfMissing if_missing,
                              absl::FunctionRef<void(DataDirectory&)> update) {
  try {
    DataDirectory directory(location, get_file_system(nullptr), if_missing);
    update(directory);
    return absl::OkStatus();
  } catch (const StorageError& error) {
    return error.get_status();
  }
}

}  // namespace

absl::Status NodeStorage::create_storage(const StorageLocation& location, std::string_view record) {
  return update_directory(location, DataDirectory::IfMissing::kCreate,
                          [&](DataDirectory& directory) { directory.initialize_contents(record); });
}

absl::Status NodeStorage::declare_loss(const StorageLocation& location) {
  return update_directory(location, DataDirectory::IfMissing::kCreate,
                          [](DataDirectory& directory) { directory.declare_loss(); });
}

absl::Status NodeStorage::waive_sites(const StorageLocation& location, const std::string& local_witness_name,
                                      const SiteWaiver& waiver) {
  return update_directory(location, DataDirectory::IfMissing::kRefuse, [&](DataDirectory& directory) {
    directory.check_contents();
    directory.write_waiver(waiver, local_witness_name);
  });
}

absl::StatusOr<std::unique_ptr<NodeStorage>> NodeStorage::open_storage(StorageConfig config) {
  if (config.options.memory_budget_bytes < MemoryBudget::kMinTotalBytes) {
    return absl::InvalidArgumentError(fmt::format("memory_budget_bytes is {}, but must be at least {}",
                                                  config.options.memory_budget_bytes,
                                                  MemoryBudget::kMinTotalBytes));
  }
  try {
    return std::make_unique<DiskNodeStorage>(config);
  } catch (const StorageError& error) {
    return error.get_status();
  }
}

}  // namespace tideline
