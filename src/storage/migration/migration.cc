#include "storage/migration/migration.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "storage/io/checksum.h"
#include "storage/log/node_log.h"
#include "storage/migration/conversions.h"
#include "storage/migration/log_migration.h"
#include "storage/migration/progress_reporter.h"
#include "storage/migration/space_plan.h"
#include "storage/migration/store_migration.h"

namespace tideline {
namespace {

// Each thread holds one table in memory, whose rows have up to a sixteenth of the memory budget.
constexpr size_t kMaxThreadCount = 8;
// A leader restarts the packing of epochs after 16 MiB of records, so a suffix of this size can be unpacked
// without a checkpoint.
constexpr size_t kMaxUnpackedHistoryBytes = size_t{17} << 20;
// The new log keeps this much of each shard's checkpointed epochs, so that a follower that was slightly
// behind needs no snapshot.
constexpr size_t kRetainedHistoryBytes = size_t{4} << 20;

class Migration {
 public:
  Migration(const StorageConfig& config, FileSystem& file_system, DataDirectory& directory,
            MigrationState state)
      : config_(config),
        file_system_(file_system),
        directory_(directory),
        log_directory_(directory.get_log_directory()),
        state_(std::move(state)),
        stop_signal_([this](const StorageError& error) { first_error_ = error; }),
        context_(file_system, stop_signal_, MemoryBudget(config.options.memory_budget_bytes)) {}

  void run_migration(MissingVolumes missing_volumes) {
    read_directory();
    check_volumes(missing_volumes);
    if (old_log_) convert_log(*old_log_);
    remove_unneeded_files();
    const size_t thread_count = plan_space();

    // Until here, the earlier release can still open the directory.
    state_.start_id = context_.file_owner.start_id;
    write_migration_state(file_system_, directory_, state_);
    write_markers();
    replace_log();
    convert_stores(thread_count);
    replace_small_files();
    commit_migration(file_system_, directory_, state_);
    spdlog::info("the data directory has been migrated to format version {}", kStorageFormatVersion);
  }

 private:
  const Topology& get_topology() const { return *config_.location.topology; }

  std::vector<uint64_t> list_log_segments() const {
    return path_exists(log_directory_) ? list_segments(log_directory_) : std::vector<uint64_t>();
  }

  // Changes nothing.
  void read_directory() {
    spdlog::info("{} the migration of {} from format version {} to {}",
                 state_.has_begun() ? "resuming" : "preparing", directory_.get_path().string(),
                 state_.source_version, kStorageFormatVersion);
    std::vector<uint64_t> numbers = list_log_segments();
    if (!state_.has_begun()) {
      state_.node_record = read_node_record();
      state_.first_segment_number = numbers.empty() ? 1 : numbers.back() + 1;
    }
    std::erase_if(numbers, [this](uint64_t number) { return !is_live_segment(number); });
    // Each start adds a segment. Only the first one may be what `init` has left under a mount point.
    has_log_ = !numbers.empty() && (numbers.back() > 1 || path_exists(log_directory_ / "used") ||
                                    legacy::decode_node_record_header(state_.node_record).start_count == 0);
    const legacy::LogReader log_reader(file_system_, log_directory_, numbers, state_.owner);
    if (!state_.has_begun()) state_.old_start_id = log_reader.read_last_start_id();
    context_.file_owner = {.identity = state_.owner.identity,
                           .start_id = state_.has_begun() ? state_.start_id : generate_unique_id()};

    // Earlier releases saved only the message of a corruption error, which has the path of the file.
    const std::string reported_corruption =
        legacy::read_envelope(file_system_, directory_.get_path() / "corrupt")
            .value_or(legacy::Envelope())
            .payload;
    const auto is_reported = [&](const Path& path) {
      return reported_corruption.find("/" + path.lexically_relative(directory_.get_path()).string()) !=
             std::string::npos;
    };
    legacy::LogReadOptions options{.max_checkpointed_bytes = kMaxUnpackedHistoryBytes};
    for (const ShardId shard : directory_.get_shards()) {
      const Path path = directory_.get_store_directory(shard);
      StoreMigration& store =
          stores_.try_emplace(shard, context_, state_, get_topology(), shard, path).first->second;
      if (is_reported(path / "")) store.mark_damaged(reported_corruption);
      const EpochIndex index = store.get_old_manifest().index;
      options.checkpoint_indexes[shard] = store.is_damaged() && index == 0 ? UINT64_MAX : index;
      options.max_checkpointed_bytes =
          std::min(options.max_checkpointed_bytes, context_.budget.total / 4 / stores_.size());
    }
    for (const uint64_t number : numbers) {
      if (is_reported(get_segment_path(log_directory_, number))) options.corrupt_segment_number = number;
    }
    if (has_log_ && !state_.is_log_converted) old_log_ = log_reader.read_log(options);
  }

  std::string read_node_record() const {
    for (const Path& path : directory_.get_copy_directories()) {
      if (auto file = legacy::read_owned_file(file_system_, path / "record", "the node record", state_.owner))
        return std::move(file->payload);
    }
    return {};
  }

  bool is_live_segment(uint64_t number) const {
    return (number >= state_.first_segment_number) == state_.is_log_converted;
  }

  // True if the store has no checkpoint, although it is known to have had one.
  bool lacks_checkpoint(ShardId shard) const {
    if (stores_.at(shard).has_checkpoint()) return false;
    if (directory_.expects_checkpoint(shard)) return true;
    // Versions 2 and 3 have no marker outside the store's volume, so only the log tells.
    std::vector<std::string> names = list_volume_entries(directory_.get_store_directory(shard));
    std::erase(names, "present");
    return state_.owner.accepts_unowned_files && names.empty() && old_log_ &&
           old_log_->shards.at(shard).first_index > 1;
  }

  bool is_store_missing(ShardId shard) const {
    // In version 2, a store has no directory until its first checkpoint.
    const bool needs_directory = state_.source_version > legacy::kOldestVersion;
    return lacks_checkpoint(shard) ||
           (needs_directory && list_volume_entries(directory_.get_store_directory(shard)).empty());
  }

  std::optional<Path> find_missing_directory() const {
    if (const Path path = log_directory_.parent_path(); list_volume_entries(path).empty()) return path;
    if (!has_log_) return log_directory_;
    for (const ShardId shard : directory_.get_shards()) {
      if (is_store_missing(shard)) return directory_.get_store_directory(shard);
    }
    return std::nullopt;
  }

  void check_volumes(MissingVolumes missing_volumes) const {
    const std::optional<Path> missing_directory = find_missing_directory();
    if (missing_volumes == MissingVolumes::kExpect) return directory_.check_loss(missing_directory);
    if (missing_directory) directory_.throw_missing(*missing_directory);
    directory_.check_mounts();
  }

  // Calls `task` for each replica, on up to `thread_count` threads, and rethrows the first error.
  void run_for_shards(size_t thread_count, absl::FunctionRef<void(ShardId)> task) {
    const std::vector<ShardId> shards = directory_.get_shards();
    std::atomic<size_t> next_index = 0;
    std::vector<std::jthread> threads;
    while (threads.size() < std::min(thread_count, shards.size())) {
      threads.emplace_back([&] {
        for (size_t index = next_index++; index < shards.size(); index = next_index++)
          stop_signal_.run_task([&] { task(shards[index]); });
      });
    }
    threads.clear();
    if (first_error_) throw StorageError(*first_error_);
  }

  // Moves the epochs of `old_log` to new_log_.
  void convert_log(legacy::Log& old_log) {
    std::optional<legacy::NodeRecordHeader> record;
    if (!state_.node_record.empty()) record = legacy::decode_node_record_header(state_.node_record);
    const bool is_rolled_back = legacy::is_log_rolled_back(config_.local_witness_name, old_log);
    new_log_.sequence = old_log.sequence;
    for (auto& [shard, log] : old_log.shards) {
      for (const legacy::Epoch& epoch : log.epochs) check_record_format(epoch.payload, log_directory_);
      if (is_rolled_back) log.vote_state.verified_continuity_id = legacy::VoteState::kRolledBack;
      new_log_.shards[shard] = {convert_vote_state(log.vote_state, record), log.last_epoch, {}};
    }
    run_for_shards(kMaxThreadCount, [&](ShardId shard) {
      const legacy::Manifest& manifest = stores_.at(shard).get_old_manifest();
      ConvertedShardLog& log = new_log_.shards.at(shard);
      log.epochs =
          convert_epochs(std::move(old_log.shards.at(shard).epochs), manifest, get_topology(), shard);
      log.trim_checkpointed_epochs(manifest.index, kRetainedHistoryBytes);
    });
  }

  // Removes only files that the earlier release would also remove or overwrite, and those of an interrupted
  // migration.
  void remove_unneeded_files() const {
    for (const auto& [shard, store] : stores_) store.remove_unreferenced_tables();
    SegmentWriter::remove_unpublished_files(log_directory_);
    remove_path(NodeLog::get_retired_path(log_directory_));
    if (!state_.has_begun()) return;
    // The previous process may have stopped before its state was durable.
    for (const Path& path : directory_.get_copy_directories()) {
      if (path_exists(path)) sync_directory(file_system_, path);
    }
    remove_dead_segments();
  }

  void remove_dead_segments() const {
    for (const uint64_t number : list_log_segments()) {
      if (!is_live_segment(number)) remove_path(get_segment_path(log_directory_, number));
    }
    if (path_exists(log_directory_)) sync_directory(file_system_, log_directory_);
  }

  // Returns the number of stores that can be converted at a time. Throws if a volume is too full.
  size_t plan_space() {
    SpacePlan plan(file_system_);
    if (old_log_) {
      if (new_log_.estimate_disk_bytes() > file_system_.get_available_bytes(log_directory_) / 2) {
        for (auto& [shard, log] : new_log_.shards)
          log.trim_checkpointed_epochs(stores_.at(shard).get_old_manifest().index, 0);
      }
      uint64_t freed_bytes = 0;
      for (const uint64_t number : list_log_segments()) {
        const Path path = get_segment_path(log_directory_, number);
        if (!has_other_links(path)) freed_bytes += get_file_size(path);
      }
      plan.add_log(log_directory_, new_log_.estimate_disk_bytes(), freed_bytes);
    }
    for (const auto& [shard, store] : stores_) {
      if (store.has_checkpoint())
        plan.add_store(directory_.get_store_directory(shard), store.estimate_space());
    }
    return plan.choose_thread_count(kMaxThreadCount);
  }

  // Writes the markers by which NodeStorage, or a resumed migration, tells a store from a missing volume.
  void write_markers() {
    for (const auto& [shard, store] : stores_) {
      if (store.has_checkpoint() || lacks_checkpoint(shard)) directory_.expect_checkpoint(shard);
    }
    std::vector<ShardId> shards = directory_.get_shards();
    std::erase_if(shards, [this](ShardId shard) { return is_store_missing(shard); });
    directory_.create_store_directories(shards);
  }

  void replace_log() {
    if (!state_.is_log_converted) {
      if (has_log_)
        new_log_.write_segments(file_system_, log_directory_, context_.file_owner,
                                state_.first_segment_number);
      new_log_ = {};
      state_.is_log_converted = true;
      write_migration_state(file_system_, directory_, state_);
      remove_dead_segments();
    }
    // It describes the old segments, and the new vote states have what it proved.
    if (!config_.local_witness_name.empty()) LocalWitness::remove_witness(config_.local_witness_name);
  }

  void convert_stores(size_t thread_count) {
    uint64_t total_bytes = 0;
    for (const auto& [shard, store] : stores_) total_bytes += store.get_pending_bytes();
    ProgressReporter progress(total_bytes, thread_count);
    run_for_shards(thread_count, [&](ShardId shard) {
      stores_.at(shard).convert_store([&](uint64_t byte_count) { progress.add_bytes(byte_count); });
    });
  }

  void replace_small_files() const {
    const std::optional<std::string> record =
        state_.node_record.empty() ? std::nullopt : convert_node_record(state_.node_record, get_topology());
    // The next write of the identity syncs these directories.
    for (const Path& path : directory_.get_copy_directories()) {
      for (const char* name : {"record", "corrupt", "waiver"}) remove_path(path / name);
      if (record) context_.file_owner.write_file(file_system_, path / kRecordName, kRecordRole, *record);
    }
  }

  const StorageConfig& config_;
  FileSystem& file_system_;
  DataDirectory& directory_;
  const Path log_directory_;
  MigrationState state_;
  std::optional<StorageError> first_error_;
  StopSignal stop_signal_;
  StoreContext context_;
  std::map<ShardId, StoreMigration> stores_;
  bool has_log_ = false;
  // None if the log is missing or already converted.
  std::optional<legacy::Log> old_log_;
  ConvertedLog new_log_;
};

}  // namespace

absl::Status migrate_data_directory(const StorageConfig& config, MissingVolumes missing_volumes) {
  FileSystem operating_system;
  FileSystem& file_system = config.file_system != nullptr ? *config.file_system : operating_system;
  try {
    if (!path_exists(config.location.directory)) return absl::OkStatus();
    DataDirectory directory(config.location, file_system, DataDirectory::IfMissing::kRefuse);
    if (std::optional<MigrationState> state = read_migration_state(file_system, directory))
      Migration(config, file_system, directory, std::move(*state)).run_migration(missing_volumes);
    return absl::OkStatus();
  } catch (const StorageError& error) {
    return error.get_status();
  }
}

}  // namespace tideline
