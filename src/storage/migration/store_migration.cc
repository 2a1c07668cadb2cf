#include "storage/migration/store_migration.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <set>

#include "storage/io/checksum.h"
#include "storage/migration/conversions.h"
#include "storage/migration/unconvertible_data.h"
#include "storage/store/garbage_tracking.h"
#include "storage/store/version_set.h"

namespace tideline {
namespace {

constexpr std::string_view kProgressName = "migration";
constexpr std::string_view kProgressRole = "the progress of a migration";

struct ProgressEntry {
  uint64_t file_id = 0;
  TablesByFamily tables;

  TIDELINE_FIELDS(file_id, tables[kItemFamily], tables[kRequestFamily], tables[kStampedFamily])
};

// Appends `table` to the first of `runs` that ends before it, or to a new run. Only the tables of requests
// can overlap after their conversion. Requests are never replaced, so the order of their runs is free.
void append_table(const TableInfo& table, std::vector<std::vector<TableInfo>>& runs) {
  const auto run = std::ranges::find_if(
      runs, [&](const std::vector<TableInfo>& tables) { return tables.back().last_key < table.first_key; });
  (run == runs.end() ? runs.emplace_back() : *run).push_back(table);
}

// Returns a sample that ignores newer runs.
RunSample draw_sample(const Run& run) {
  // With `run` as an older run, the sampler accepts every tombstone.
  RunSampler sampler({&run, 1}, generate_unique_id());
  for (const auto rows = run.make_sequential_cursor(kAllKeys); rows->advance_row();)
    sampler.accept_row(rows->get_key(), rows->get_value());
  return sampler.make_sample();
}

// Version 2 has no samples, without which the store cannot estimate its garbage.
void add_missing_samples(StoreContext& context, const Path& directory, Family family, Manifest& manifest) {
  std::vector<Run> newer_runs;
  for (const std::vector<TableInfo>& tables : manifest.runs[family]) {
    Run run;
    for (const TableInfo& table : tables)
      run.append_table(std::make_shared<Table>(context, directory, table));
    if (RunSample& sample = manifest.samples[family][newer_runs.size()]; sample.row_count == 0) {
      run.sample = std::make_shared<const RunSample>(draw_sample(run));
      update_sample_from_disk(run, newer_runs);
      sample = *run.sample;
    }
    newer_runs.push_back(std::move(run));
  }
}

}  // namespace

void check_record_format(std::string_view bytes, const Path& path) {
  uint32_t version = 0;
  if (!Decoder(bytes).read(version) || legacy::is_released_record_format(version)) return;
  throw StorageError(absl::StatusCode::kFailedPrecondition,
                     fmt::format("{} has records of format version {}, which this program cannot read",
                                 path.string(), version));
}

StoreMigration::StoreMigration(StoreContext& context, const MigrationState& state, const Topology& topology,
                               ShardId shard, Path directory)
    : context_(context), topology_(topology), shard_(shard), directory_(std::move(directory)) {
  const Path path = directory_ / kManifestName;
  if (!path_exists(path) && !path_exists(directory_ / kCheckpointMarkerName)) {
    status_ = Status::kEmpty;
  } else if (const auto envelope = legacy::read_envelope(context_.file_system, path);
             envelope && envelope->version > legacy::kNewestVersion) {
    // NodeStorage checks its owner and its start id.
    status_ = Status::kConverted;
  } else if (envelope && envelope->version < legacy::kOwnerVersion && !state.owner.accepts_unowned_files &&
             path_exists(Path(directory_).concat(".upgraded-empty"))) {
    throw_misplaced_file(path, "is on a volume that was not mounted during the upgrade to format version 4");
  } else {
    try {
      read_old_manifest(state);
      check_shard();
      if (state.has_begun()) read_progress();
      check_tables();
    } catch (const StorageError& error) {
      if (!error.is_corruption()) throw;
      mark_damaged(error.what());
    }
  }
}

void StoreMigration::read_old_manifest(const MigrationState& state) {
  const Path path = directory_ / kManifestName;
  const std::optional<legacy::OwnedFile> file = legacy::read_owned_file(
      context_.file_system, path, "the manifest of " + directory_.filename().string(), state.owner);
  std::optional<legacy::Manifest> manifest = file ? legacy::decode_manifest(file->payload) : std::nullopt;
  if (!file || !manifest) throw_corruption(path, "{} is missing or damaged");
  if (state.old_start_id != 0 && std::ranges::count(file->start_ids, state.old_start_id) == 0)
    throw_corruption(path, "{} lacks the start id {} of the log", state.old_start_id);
  check_record_format(manifest->metadata, path);
  const auto old_metadata = legacy::decode_checkpoint_metadata(manifest->metadata);
  std::optional<std::string> metadata =
      old_metadata ? convert_checkpoint(*old_metadata, topology_, shard_) : std::nullopt;
  if (!metadata) throw_unconvertible_data("the checkpoint in " + path.string());
  converted_metadata_ = std::move(*metadata);
  old_manifest_ = std::move(*manifest);
}

// Before version 4, only its items tell which shard a store belongs to.
void StoreMigration::check_shard() const {
  for (const Family family : {kItemFamily, kStampedFamily}) {
    const auto& runs = old_manifest_.runs[family];
    if (runs.empty() || runs.front().empty()) continue;
    const std::string_view key = runs.front().front().first_key;
    std::string_view partition;
    if (!Decoder(key.substr(std::min(sizeof(PartitionTag), key.size()))).read(partition)) continue;
    if (const ShardId owner = topology_.find_shard(partition); owner != shard_) {
      throw_misplaced_file(directory_ / kManifestName,
                           fmt::format("has items of shard {}, not of shard {}", owner, shard_));
    }
  }
}

void StoreMigration::read_progress() {
  const Path path = directory_ / kProgressName;
  const std::optional<std::string> bytes =
      context_.file_owner.read_file(context_.file_system, path, kProgressRole);
  if (!bytes) return;
  std::vector<ProgressEntry> entries;
  if (!decode(*bytes, entries)) throw_corruption(path, "{} is malformed");
  for (ProgressEntry& entry : entries) replacements_[entry.file_id] = std::move(entry.tables);
}

void StoreMigration::write_progress() const {
  std::vector<ProgressEntry> entries;
  entries.reserve(replacements_.size());
  for (const auto& [file_id, tables] : replacements_) entries.push_back({file_id, tables});
  // The names of the new tables must be durable before the file that refers to them.
  sync_directory(context_.file_system, directory_);
  context_.file_owner.write_file(context_.file_system, directory_ / kProgressName, kProgressRole,
                                 encode(entries));
}

void StoreMigration::check_tables() const {
  const Manifest manifest = make_manifest();
  visit_table_infos(manifest, [&](const TableInfo& table) {
    check_table_size(directory_, table);
    legacy::check_table_format(context_.file_system, get_table_path(directory_, table.file_id));
  });
}

std::map<uint64_t, StoreMigration::PendingTable> StoreMigration::list_pending_tables() const {
  std::map<uint64_t, PendingTable> tables;
  if (status_ != Status::kOld) return tables;
  for (const Family family : kFamilies) {
    for (const std::vector<legacy::TableInfo>& run : old_manifest_.runs[family]) {
      for (const legacy::TableInfo& table : run) {
        if (needs_rewrite(table, get_tree(family)) && !replacements_.contains(table.file_id))
          tables[table.file_id] = {&table, get_tree(family)};
      }
    }
  }
  return tables;
}

uint64_t StoreMigration::get_pending_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [file_id, pending] : list_pending_tables()) byte_count += pending.table->size;
  return byte_count;
}

SpaceEstimate StoreMigration::estimate_space() const {
  // For the samples of the manifest, and the padding of the files.
  constexpr uint64_t kMarginBytes = uint64_t{256} << 10;
  // A table of requests grows by at most its size divided by this.
  constexpr uint64_t kRequestGrowthDivisor = 8;
  if (status_ != Status::kOld) return {};
  SpaceEstimate estimate;
  for (const auto& [file_id, pending] : list_pending_tables()) {
    const uint64_t size = pending.table->size;
    estimate.temporary_bytes = std::max(estimate.temporary_bytes, size + size / kRequestGrowthDivisor);
    if (pending.tree == kRequestTree) estimate.growth_bytes += size / kRequestGrowthDivisor;
    if (has_other_links(get_table_path(directory_, file_id))) estimate.growth_bytes += size;
  }
  // Two versions of the progress file, or one and the new manifest.
  estimate.temporary_bytes += kMarginBytes + 4 * get_file_size(directory_ / kManifestName);
  return estimate;
}

std::vector<TableInfo> StoreMigration::get_current_tables(const legacy::TableInfo& table,
                                                          Family family) const {
  const auto replacement = replacements_.find(table.file_id);
  if (replacement == replacements_.end()) return {convert_table_info(table)};
  return replacement->second[family];
}

Manifest StoreMigration::make_manifest() const {
  Manifest manifest{.index = old_manifest_.index, .snapshot_index = old_manifest_.snapshot_index};
  for (const Family family : kFamilies) {
    // Version 2 may name a file in several runs, of which the newest hides the others.
    std::set<uint64_t> file_ids;
    for (size_t index = 0; index < old_manifest_.runs[family].size(); ++index) {
      const legacy::RunSample& old_sample = old_manifest_.samples[family][index];
      RunSample sample{old_sample.row_count, old_sample.live_keys};
      std::vector<std::vector<TableInfo>> runs;
      for (const legacy::TableInfo& old_table : old_manifest_.runs[family][index]) {
        // The sample of a mixed run has rows of the other family.
        if (old_table.is_mixed) sample = {};
        if (!file_ids.insert(old_table.file_id).second) continue;
        for (const TableInfo& table : get_current_tables(old_table, family)) append_table(table, runs);
      }
      manifest.runs[family].insert(manifest.runs[family].end(), runs.begin(), runs.end());
      manifest.samples[family].resize(manifest.runs[family].size(), sample);
    }
  }
  return manifest;
}

void StoreMigration::write_manifest() const {
  Manifest manifest = make_manifest();
  for (const Family family : {kItemFamily, kStampedFamily})
    add_missing_samples(context_, directory_, family, manifest);
  write_manifest_file(context_, directory_,
                      encode_manifest(manifest, make_cord_reference(converted_metadata_)));
}

void StoreMigration::mark_damaged(std::string_view cause) {
  if (status_ != Status::kOld) return;
  spdlog::error("shard {} is not converted, and will be rebuilt from its peers: {}", shard_, cause);
  status_ = Status::kDamaged;
}

void StoreMigration::remove_unreferenced_tables() const {
  if (status_ != Status::kOld) return;
  // Otherwise a power loss could bring back an older manifest or progress file, which needs other tables.
  sync_directory(context_.file_system, directory_);
  remove_unreferenced_files(directory_, make_manifest());
}

void StoreMigration::convert_store(absl::FunctionRef<void(uint64_t)> on_progress) {
  if (status_ == Status::kEmpty) return;
  try {
    for (const auto& [file_id, pending] : list_pending_tables()) {
      replacements_[file_id] = rewrite_table(context_, directory_, *pending.table, pending.tree);
      write_progress();
      remove_path(get_table_path(directory_, file_id));
      on_progress(pending.table->size);
    }
    if (status_ == Status::kOld) write_manifest();
  } catch (const StorageError& error) {
    if (!error.is_corruption()) throw;
    mark_damaged(error.what());
  }
  if (const Path path = directory_ / kManifestName; is_damaged() && path_exists(path)) {
    // With this marker and no manifest, NodeStorage finds the store damaged and records the loss.
    const File marker(context_.file_system, directory_ / kCheckpointMarkerName, O_WRONLY | O_CREAT);
    sync_directory(context_.file_system, directory_);
    rename_path(path, Path(path).concat(".damaged"));
  }
  // The progress file is needed until the old manifest is durably gone, which may be another process's work.
  sync_directory(context_.file_system, directory_);
  remove_path(directory_ / kProgressName);
  sync_directory(context_.file_system, directory_);
}

}  // namespace tideline
