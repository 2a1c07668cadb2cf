#include "storage/replica_manager.h"

#include <spdlog/spdlog.h>

#include "storage/store/store_fork.h"

namespace tideline {

ReplicaManager::ReplicaManager(Parts parts)
    : parts_(std::move(parts)),
      shard_workers_(parts_.config.shard_workers.value_or(parts_.config.location.topology->assign_workers(
          parts_.config.location.node, parts_.config.worker_count))),
      pool_({.thread_name = "store-change"}, parts_.context.stop_signal) {}

void ReplicaManager::stop_threads() {
  pool_.stop_threads();
  removal_detector_.reset();
  forks_.clear();
}

void ReplicaManager::finish_start() {
  DataDirectory& directory = parts_.directory;
  removal_detector_ = std::make_unique<RemovalDetector>(parts_.context.stop_signal);
  for (const Path& path : directory.get_copy_directories())
    removal_detector_->watch_directory(path, [&directory] { directory.check_files_exist(); });
  removal_detector_->watch_directory(directory.get_log_directory(),
                                     [this] { parts_.log->check_segments_exist(); });
  for (const ShardId shard : directory.get_shards()) watch_store(shard);
  update_write_buffer_budget();
  pool_.post_task([this] { remove_obsolete_files(); });
}

StoredReplica ReplicaManager::describe_replica(ShardId shard, RecoveredLog log) const {
  DiskShardStore& store = parts_.stores.get_store(shard);
  return {shard, &store, *store.get_durable_version()->checkpoint, std::move(log)};
}

void ReplicaManager::create_replica(ShardId shard, ReadyHandler on_ready) {
  post_change(shard, [this, shard, on_ready = std::move(on_ready)] {
    add_replica(
        shard, [] { return true; }, on_ready);
  });
}

void ReplicaManager::prepare_fork(ShardId parent, ShardId child) {
  pool_.post_task([this, parent, child] {
    if (!parts_.directory.has_replica(parent) || parts_.directory.has_replica(child)) return;
    // The fork's own checkpoint then has few rows to sort.
    parts_.stores.visit_store(parent, [](DiskShardStore& store, const StoreContext& /*context*/) {
      store.request_checkpoint(std::numeric_limits<EpochIndex>::max());
    });
    parts_.directory.prepare_store(child);
  });
}

void ReplicaManager::finish_fork(ShardId child, ReadyHandler on_ready) {
  post_change(child, [this, child, on_ready = std::move(on_ready)] {
    const auto entry = forks_.extract(child);
    if (!entry || entry.mapped()->stop_signal->is_stopped()) return;
    const auto fill_directory = [&] {
      const Path directory = parts_.directory.get_store_directory(child);
      if (write_forked_store(parts_.context, *entry.mapped(), directory)) return true;
      spdlog::warn("{} has no space for a copy of the tables of the shard that is being split",
                   directory.string());
      return false;
    };
    add_replica(child, fill_directory, on_ready);
  });
}

void ReplicaManager::delete_replica(ShardId shard) {
  post_change(shard, [this, shard] {
    removal_detector_->forget_directory(parts_.directory.get_store_directory(shard));
    close_store(shard);
    // A crash after this step leaves a replica that has lost its epochs.
    write_records({{.kind = LogRecordKind::kDiscardEpochs, .shard = shard}});
    parts_.log->set_checkpoint(shard, 0, 0);
    parts_.directory.remove_store(shard);
    report_replica_count();
    remove_obsolete_files();
  });
}

void ReplicaManager::rebuild_store(ShardId shard, const StorageError& damage, ReadyHandler on_ready) {
  post_change(shard, [this, shard, damage, on_ready = std::move(on_ready)] {
    // From here on, a start would do the same.
    parts_.directory.report_damage(damage);
    close_store(shard);
    const std::optional<VoteState> vote_state = parts_.log->find_vote_state_after_discard(shard);
    if (!vote_state) return parts_.context.stop_signal.report_error(damage);
    write_records({{.kind = LogRecordKind::kDiscardEpochs, .shard = shard},
                   {.kind = LogRecordKind::kVoteState, .shard = shard, .vote_state = *vote_state}});
    discard_damaged_store(shard);
    parts_.directory.clear_reported_damage();
    on_ready(describe_replica(shard, {*vote_state}));
  });
}

void ReplicaManager::post_change(ShardId shard, std::function<void()> change) {
  const uint64_t record_count = parts_.worker_logs[get_worker_index(shard)].get_record_count(shard);
  pool_.post_task([this, shard, record_count, change = std::move(change)] {
    parts_.log->wait_until_synced(shard, record_count + own_record_counts_[shard]);
    change();
  });
}

void ReplicaManager::write_records(std::vector<LogRecord> records) {
  const ShardId shard = records.front().shard;
  LogBatch batch{.records = std::move(records)};
  for (const LogRecord& record : batch.records) batch.encoded_size += get_encoded_size(record);
  own_record_counts_[shard] += batch.records.size();
  parts_.log->wait_for_sequence(parts_.log->submit_batch(std::move(batch)));
}

void ReplicaManager::add_replica(ShardId shard, absl::FunctionRef<bool()> fill_directory,
                                 const ReadyHandler& on_ready) {
  if (parts_.directory.has_replica(shard)) return;
  if (!parts_.directory.add_store(shard, fill_directory)) return remove_obsolete_files();
  open_store(shard);
  StoredReplica replica = describe_replica(shard, {});
  if (replica.checkpoint.index > 0) parts_.directory.expect_checkpoint(shard);
  parts_.log->set_checkpoint(shard, replica.checkpoint.index, replica.checkpoint.index);
  watch_store(shard);
  report_replica_count();
  on_ready(std::move(replica));
  parts_.directory.copy_replica_list();
}

bool ReplicaManager::has_checkpoint(ShardId shard) const {
  bool is_present = false;
  parts_.stores.visit_store(shard, [&](DiskShardStore& store, const StoreContext& /*context*/) {
    is_present = store.get_durable_version()->checkpoint->index > 0;
  });
  return is_present;
}

void ReplicaManager::discard_store(ShardId shard, std::string_view reason) {
  spdlog::error("shard {} has to recover: discarding the store in {}, because {}", shard,
                parts_.directory.get_store_directory(shard).string(), reason);
  close_store(shard);
  parts_.directory.discard_store(shard);
  parts_.log->set_checkpoint(shard, 0, 0);
  open_store(shard);
}

void ReplicaManager::discard_damaged_store(ShardId shard) {
  discard_store(shard, "it is damaged");
  ++rebuild_count_;
}

void ReplicaManager::open_store(ShardId shard) {
  parts_.stores.open_store(shard, parts_.directory.get_store_directory(shard),
                           shard + 3 * parts_.config.location.node, make_store_hooks(shard));
}

bool ReplicaManager::try_open_store(ShardId shard) {
  try {
    open_store(shard);
    return true;
  } catch (const StorageError& error) {
    if (!error.is_corruption()) throw;
    spdlog::error("{}", error.what());
    return false;
  }
}

void ReplicaManager::close_store(ShardId shard) {
  parts_.stores.close_store(shard);
  parts_.exporter.release_shard(shard);
}

StoreHooks ReplicaManager::make_store_hooks(ShardId shard) {
  const uint16_t worker_index = get_worker_index(shard);
  return {
      .wake_worker = [this, worker_index] { parts_.wake_worker(worker_index); },
      .is_log_backlogged = [this] { return parts_.log->is_backlogged(); },
      .make_log_barrier = [this, shard, worker_index,
                           own_record_count = own_record_counts_[shard]]() -> std::function<void()> {
        const uint64_t record_count =
            parts_.worker_logs[worker_index].get_record_count(shard) + own_record_count;
        return [this, shard, record_count] { parts_.log->wait_until_synced(shard, record_count); };
      },
      .on_durable_version =
          [this, shard, has_checkpoint = false,
           has_discarded_store =
               parts_.directory.has_discarded_store(shard)](const Version& version) mutable {
            if (version.checkpoint->index > 0 && !std::exchange(has_checkpoint, true))
              parts_.directory.expect_checkpoint(shard);
            parts_.log->set_checkpoint(shard, version.checkpoint->index, version.snapshot_index);
            // A rebuild from the leader's log needs no snapshot, whose arrival would have removed it.
            if (std::exchange(has_discarded_store, false)) parts_.directory.remove_discarded_store(shard);
          },
      .retain_epochs = [this,
                        shard](EpochIndex first_index) { parts_.log->retain_epochs(shard, first_index); },
      .has_checkpoint = [this](ShardId child) { return has_checkpoint(child); },
      .start_fork =
          [this, shard](std::shared_ptr<const StoreFork> fork) {
            parts_.exporter.get_archiver_positions().add_child(shard, fork->child);
            pool_.post_task([this, fork = std::move(fork)] {
              forks_[fork->child] = fork;
              parts_.config.on_fork(fork->child);
            });
          },
  };
}

void ReplicaManager::watch_store(ShardId shard) {
  const Path directory = parts_.directory.get_store_directory(shard);
  removal_detector_->watch_directory(directory, [this, shard, directory] {
    parts_.stores.visit_store(shard, [&](DiskShardStore& store, const StoreContext& /*context*/) {
      // A table's file stays as long as a Version refers to it.
      const std::shared_ptr<const Version> version = store.get_durable_version();
      if (version->checkpoint->index > 0) check_path_exists(directory / kManifestName);
      version->visit_tables([](const auto& table) { check_path_exists(table->get_path()); });
    });
  });
}

// Other changes run between two files.
void ReplicaManager::remove_obsolete_files() {
  if (parts_.directory.remove_obsolete_file()) pool_.post_task([this] { remove_obsolete_files(); });
}

void ReplicaManager::update_write_buffer_budget() {
  const size_t replica_count =
      std::min(parts_.directory.get_shards().size(), parts_.config.options.max_buffered_replica_count);
  parts_.context.checkpoint_scheduler.set_budget(
      MemoryBudget(parts_.context.budget.total, replica_count).write_buffers);
}

void ReplicaManager::report_replica_count() {
  update_write_buffer_budget();
  if (parts_.config.on_replica_count) parts_.config.on_replica_count(parts_.directory.get_shards().size());
}

}  // namespace tideline
