#include "storage/store/version_set.h"

#include <fcntl.h>

#include <algorithm>
#include <set>

#include "storage/buffer/buffer_cursors.h"
#include "storage/store/expiry_filter.h"
#include "storage/store/filter_assignment.h"
#include "storage/store/foreign_rows.h"
#include "storage/store/run_builder.h"

namespace tideline {
namespace {

// Runs of requests are concatenated only from this fraction of the memory budget, which a flush under load
// exceeds. Smaller ones are merged first, so that a store does not collect tiny files.
constexpr size_t kBudgetPerConcatenatedByte = 8192;
// Once a store has this many small tables of requests, it merges further ones before it concatenates them.
constexpr size_t kMaxSmallTableCount = 256;
// Checkpoints wait while filters are loaded, so a new leader loads them in steps of this size.
constexpr size_t kMaxFilterReadBytes = size_t{16} << 20;
// Metadata has the open records of a shard, which can be as large as their transactions. It is needed only to
// rewrite or send the manifest, so a larger one is read from the file then.
constexpr size_t kMaxCachedMetadataBytes = size_t{256} << 10;
// An unchanged store looks for a periodic purge this often.
constexpr std::chrono::hours kRefreshInterval(1);

Version make_version(const Manifest& manifest,
                     absl::FunctionRef<std::shared_ptr<Table>(const TableInfo&)> get_table) {
  Version version{
      .checkpoint = std::make_shared<const Checkpoint>(Checkpoint{manifest.index, manifest.metadata}),
      .snapshot_index = manifest.snapshot_index,
      .horizons = std::make_shared<const Horizons>(manifest.horizons),
      .purged_scope = manifest.purged_scope,
      .ownership = std::make_shared<const StoreOwnership>(manifest.ownership)};
  for (const Family family : kFamilies) {
    for (size_t index = 0; index < manifest.runs[family].size(); ++index) {
      Run& run = version.runs[family].emplace_back();
      for (const TableInfo& info : manifest.runs[family][index]) run.append_table(get_table(info));
      run.sample = std::make_shared<const RunSample>(manifest.samples[family][index]);
    }
  }
  return version;
}

// Appends runs of requests to older runs that end before them, which rewrites nothing. A request has at
// most one row that has not expired, so their order is free. Neighboring runs of time-ordered ids overlap a
// little, and so end up in two runs. The newest run stays apart, for assign_filters.
// Those of `merges` stay unchanged.
void concatenate_disjoint_runs(std::vector<Run>& runs, const MergeClaims& merges,
                               const MemoryBudget& budget) {
  const auto is_small = [&](const RunTable& entry) {
    return is_small_table(entry.table->get_info(), budget);
  };
  size_t small_table_count = 0;
  for (const Run& run : runs) small_table_count += std::ranges::count_if(run.tables, is_small);
  std::vector<bool> is_excluded = merges.mark_inputs(runs);
  for (size_t index = 0; index < runs.size(); ++index) {
    if (runs[index].get_size() < budget.total / kBudgetPerConcatenatedByte) is_excluded[index] = true;
  }
  for (size_t source = runs.size(); source-- > 1;) {
    if (is_excluded[source] ||
        (small_table_count > kMaxSmallTableCount && std::ranges::all_of(runs[source].tables, is_small)))
      continue;
    for (size_t destination = source + 1; destination < runs.size(); ++destination) {
      if (is_excluded[destination] || runs[destination].get_last_key() >= runs[source].get_first_key())
        continue;
      for (const RunTable& entry : runs[source].tables)
        runs[destination].append_table(entry.table, entry.filter);
      runs.erase(runs.begin() + static_cast<ptrdiff_t>(source));
      is_excluded.erase(is_excluded.begin() + static_cast<ptrdiff_t>(source));
      break;
    }
  }
}

CompactionPlanner make_planner(Family family, size_t jitter) {
  return {family, jitter, std::chrono::steady_clock::now()};
}

std::string get_manifest_role(const Path& directory) {
  return "the manifest of " + directory.filename().string();
}

}  // namespace

std::optional<std::string> read_manifest_file(const StoreContext& context, const Path& directory,
                                              std::vector<uint64_t>* stored_start_ids) {
  const FileOwner& owner = context.file_owner;
  const Path path = directory / kManifestName;
  std::vector<uint64_t> start_ids;
  std::optional<std::string> bytes =
      owner.read_file(context.file_system, path, get_manifest_role(directory), &start_ids);
  const auto is_expected = [&](uint64_t id) { return id == owner.previous_start_id || id == owner.start_id; };
  if (bytes && owner.previous_start_id != 0 && std::ranges::none_of(start_ids, is_expected))
    throw_corruption(path, "{} is from another start of this node than its log");
  if (stored_start_ids != nullptr) *stored_start_ids = std::move(start_ids);
  return bytes;
}

void write_manifest_file(const StoreContext& context, const Path& directory, const absl::Cord& manifest) {
  context.file_owner.write_file(context.file_system, directory / kManifestName, get_manifest_role(directory),
                                manifest, {context.file_owner.start_id});
}

std::optional<Manifest> read_durable_manifest(const StoreContext& context, const Path& directory) {
  Manifest manifest;
  try {
    const std::optional<std::string> bytes = read_manifest_file(context, directory);
    if (bytes ? !decode_manifest(*bytes, manifest) : path_exists(directory / kCheckpointMarkerName))
      return std::nullopt;
  } catch (const StorageError& error) {
    if (!error.is_corruption()) throw;
    return std::nullopt;
  }
  bool has_all_tables = true;
  visit_table_infos(manifest, [&](const TableInfo& info) {
    has_all_tables &= path_exists(get_table_path(directory, info.file_id));
  });
  if (!has_all_tables) return std::nullopt;
  // Otherwise a power loss could bring back an older manifest, which needs other tables and older epochs.
  sync_directory(context.file_system, directory);
  return manifest;
}

void remove_unreferenced_files(const Path& directory, const Manifest& manifest) {
  if (!path_exists(directory)) return;
  std::set<std::string> names;
  visit_table_infos(manifest, [&](const TableInfo& info) {
    names.insert(get_table_path(directory, info.file_id).filename());
  });
  for (const std::string& name : list_directory(directory)) {
    if (name.ends_with(".sst") && !names.contains(name)) remove_path(directory / name);
  }
  remove_path((directory / kManifestName).concat(".tmp"));
}

VersionSet::VersionSet(StoreContext& context, Path directory, size_t jitter,
                       std::function<void(const Version&)> on_published)
    : context_(context),
      directory_(std::move(directory)),
      on_published_(std::move(on_published)),
      next_refresh_time_(std::chrono::steady_clock::now() + kRefreshInterval),
      families_{{{make_planner(kItemFamily, jitter)},
                 {make_planner(kRequestFamily, jitter)},
                 {make_planner(kStampedFamily, jitter)}}} {
  const Path manifest_path = directory_ / kManifestName;
  Manifest manifest;
  std::vector<uint64_t> start_ids;
  if (const std::optional<std::string> bytes = read_manifest_file(context_, directory_, &start_ids)) {
    if (!decode_manifest(*bytes, manifest)) throw_corruption(manifest_path, "{} is malformed");
    manifest_bytes_ = bytes->size();
    const FileOwner& owner = context_.file_owner;
    if (owner.start_id != 0 && start_ids == std::vector{owner.start_id}) {
      // A fork of this process has written both files durably.
      has_marker_ = path_exists(directory_ / kCheckpointMarkerName);
    } else {
      // The previous process may have stopped before this manifest was durable. The log names this start only
      // after every manifest does.
      owner.write_file(context_.file_system, manifest_path, get_manifest_role(directory_), *bytes,
                       {owner.previous_start_id, owner.start_id});
    }
    ensure_marker();
  } else if (path_exists(directory_ / kCheckpointMarkerName)) {
    throw_corruption(manifest_path, "{} is missing");
  }
  version_ = std::make_shared<const Version>(make_version(manifest, [&](const TableInfo& info) {
    check_table_size(directory_, info);
    check_table_id(context_.file_system, get_table_path(directory_, info.file_id), info.table_id);
    return std::make_shared<Table>(context_, directory_, info);
  }));
  remove_unreferenced_files(directory_, manifest);
  reset_purges(manifest.purged_scope);
  // An expiry or a purge may have been interrupted.
  has_deferred_compaction_ = manifest.horizons.clock != 0 || manifest.ownership.id != 0;
}

void VersionSet::reset_purges(const PurgeScope& purged_scope) {
  for (FamilyState& state : families_) {
    state.expired_scope = purged_scope;
    state.planner.get_purge_schedule().reset_requests(purged_scope);
  }
  pending_purge_ = {};
}

std::shared_ptr<const Version> VersionSet::get_version() const {
  const std::lock_guard lock(version_mutex_);
  return version_;
}

bool VersionSet::record_usage(bool is_idle, uint64_t skipped_tombstone_count) {
  is_idle_ = is_idle;
  bool is_due = has_deferred_compaction_.exchange(false) || context_.is_disk_space_low;
  if (const auto now = std::chrono::steady_clock::now(); now >= next_refresh_time_) {
    next_refresh_time_ = now + kRefreshInterval;
    is_due = true;
  }
  for (const Family family : {kItemFamily, kStampedFamily}) {
    families_[family].skipped_tombstone_count += skipped_tombstone_count;
    is_due |= is_full_compaction_due(summarize_garbage(*get_version(), family));
  }
  return is_due;
}

void VersionSet::ensure_directory() {
  if (!has_directory_) create_directory(context_.file_system, directory_);
  has_directory_ = true;
}

void VersionSet::flush_buffer(const WriteBuffer& buffer, std::shared_ptr<const Checkpoint> checkpoint,
                              std::shared_ptr<const Horizons> horizons,
                              std::shared_ptr<const StoreOwnership> ownership,
                              absl::FunctionRef<void()> before_commit,
                              const std::function<void(const Version&)>& on_tables_synced) {
  ensure_directory();
  SortMemory sort_memory = context_.take_sort_memory();
  // Compactions add no key, so these runs cover the keys of those that will be behind the new ones.
  const std::shared_ptr<const Version> older_version = get_version();
  const bool is_narrowed = ownership->id != older_version->ownership->id;
  std::array<std::optional<RunBuilder>, kFamilyCount> builders;
  for (const Family family : kFamilies)
    builders[family].emplace(context_, directory_, get_write_options(family, /*pacer=*/nullptr, horizons),
                             older_version->runs[family]);
  for (const Tree tree : kTrees) {
    std::unique_ptr<RowCursor> rows =
        make_sorted_cursor(buffer.get_extents(tree), sort_memory,
                           tree == kItemTree ? RowOrder::kByFamilyAndKey : RowOrder::kByKey);
    if (tree == kItemTree ? !horizons->history.empty()
                          : horizons->request_ids.clock != 0 || horizons->results.clock != 0)
      rows = make_filtered_cursor(std::move(rows), tree, *horizons);
    if (is_narrowed) rows = make_owned_cursor(std::move(rows), tree, ownership->partitions);
    while (rows->advance_row()) builders[get_family(tree, rows->get_key())]->add_row(*rows);
  }
  context_.recycle_sort_memory(std::move(sort_memory));
  for (std::optional<RunBuilder>& builder : builders) builder->get_writer().write_remainder();
  for (std::optional<RunBuilder>& builder : builders)
    context_.counters.flushed_bytes += builder->finish_run(*ownership).get_size();
  before_commit();
  const std::lock_guard lock(commit_mutex_);
  Version version = *get_version();
  version.checkpoint = std::move(checkpoint);
  version.horizons = std::move(horizons);
  if (is_narrowed) narrow_version(version, std::move(ownership));
  version.is_metadata_on_disk = false;
  ++version.flushed_buffer_count;
  for (const Family family : kFamilies) {
    const size_t run_count = version.runs[family].size();
    builders[family]->prepend_run(version.runs[family]);
    if (version.runs[family].size() > run_count)
      families_[family].planner.get_purge_schedule().record_change();
  }
  if (on_tables_synced) on_tables_synced(version);
  commit_version(std::move(version));
  ++context_.counters.checkpoint_count;
}

void VersionSet::install_snapshot(const Manifest& manifest,
                                  absl::FunctionRef<std::shared_ptr<Table>(const TableInfo&)> get_table) {
  const std::lock_guard lock(commit_mutex_);
  Version version = make_version(manifest, get_table);
  ++snapshot_count_;
  for (FamilyState& state : families_) {
    state.planner.get_purge_schedule().record_change();
    state.merges.forget_inputs();
  }
  version.snapshot_index = manifest.index;
  reset_purges(manifest.purged_scope);
  // The sender's purges have not covered the log of this node.
  version.purged_scope = std::min(manifest.purged_scope, get_version()->purged_scope);
  version.flushed_buffer_count = get_version()->flushed_buffer_count;
  commit_version(std::move(version));
  ++context_.counters.snapshot_install_count;
}

void VersionSet::refresh_version() {
  const std::lock_guard lock(commit_mutex_);
  publish_version(*get_version());
}

void VersionSet::verify_files(absl::FunctionRef<void(size_t)> on_read) const {
  // The pass is slow, so it must not keep the files that compactions replace meanwhile.
  std::vector<std::weak_ptr<Table>> tables;
  get_version()->visit_tables([&](const auto& table) { tables.emplace_back(table); });
  const Path manifest_path = directory_ / kManifestName;
  if (!read_manifest_file(context_, directory_) && !tables.empty()) {
    throw_corruption(manifest_path, "{} is missing");
  }
  for (const std::weak_ptr<Table>& weak_table : tables) {
    if (const std::shared_ptr<Table> table = weak_table.lock()) table->verify_checksum(on_read);
  }
}

void VersionSet::ensure_marker() {
  if (std::exchange(has_marker_, true)) return;
  const File marker(context_.file_system, directory_ / kCheckpointMarkerName, O_WRONLY | O_CREAT);
  sync_directory(context_.file_system, directory_);
}

absl::Cord VersionSet::encode_complete_manifest(const Version& version) const {
  const Manifest manifest = version.make_manifest();
  if (!version.is_metadata_on_disk) {
    absl::Cord metadata = make_cord_reference(version.checkpoint->metadata, version.checkpoint);
    metadata.Append(version.checkpoint->metadata_suffix);
    return encode_manifest(manifest, metadata);
  }
  const Path path = directory_ / kManifestName;
  Manifest stored_manifest;
  if (const std::optional<std::string> bytes = read_manifest_file(context_, directory_);
      !bytes || !decode_manifest(*bytes, stored_manifest) || stored_manifest.index != manifest.index)
    throw_corruption(path, "{} is missing, malformed or not at index {}", manifest.index);
  return encode_manifest(manifest, absl::Cord(std::move(stored_manifest.metadata)));
}

std::pair<std::shared_ptr<const Version>, std::string> VersionSet::read_manifest() const {
  std::shared_ptr<const Version> version = get_version();
  std::unique_lock lock(commit_mutex_, std::defer_lock);
  if (version->is_metadata_on_disk) {
    lock.lock();
    version = get_version();
  }
  return {version, std::string(encode_complete_manifest(*version))};
}

void VersionSet::commit_version(Version version) {
  // A table may have expired before any manifest has named it.
  std::vector<std::shared_ptr<Table>> old_tables = drop_expired_tables(version);
  if (const FamilyState& state = families_[kRequestFamily]; !state.is_rewriting)
    concatenate_disjoint_runs(version.runs[kRequestFamily], state.merges, context_.budget);
  // The names of new tables must be durable before the manifest that refers to them.
  sync_directory(context_.file_system, directory_);
  {
    const absl::Cord manifest = encode_complete_manifest(version);
    manifest_bytes_ = manifest.size();
    write_manifest_file(context_, directory_, manifest);
  }
  // The checkpoint with which the store was opened stays in memory, because its replica may not have read it
  // yet.
  const bool is_new_checkpoint = version.flushed_buffer_count > 0 || snapshot_count_ > 0;
  const size_t metadata_bytes =
      version.checkpoint->metadata.size() + version.checkpoint->metadata_suffix.size();
  if (is_new_checkpoint && metadata_bytes > kMaxCachedMetadataBytes) {
    version.checkpoint = std::make_shared<const Checkpoint>(Checkpoint{.index = version.checkpoint->index});
    version.is_metadata_on_disk = true;
  }
  ensure_marker();
  get_version()->visit_tables([&](const auto& table) { old_tables.push_back(table); });
  for (const auto& table : old_tables) table->set_obsolete(true);
  version.visit_tables([](const auto& table) { table->set_obsolete(false); });
  std::erase_if(obsolete_files_, [](const auto& token) { return token.expired(); });
  for (const auto& table : std::exchange(old_tables, {})) {
    if (table->is_obsolete()) obsolete_files_.push_back(table->get_file_token());
  }
  publish_version(std::move(version));
}

void VersionSet::publish_version(Version version) {
  update_filters(version);
  version.is_backlogged = false;
  for (const Family family : kFamilies) schedule_compaction(version, family);
  auto exchanged_version = std::make_shared<const Version>(std::move(version));
  {
    const std::lock_guard lock(version_mutex_);
    version_.swap(exchanged_version);
  }
  on_published_(*get_version());
}

void VersionSet::update_filters(Version& version) {
  const StoreReadMode mode = read_mode_;
  if (assign_filters(version, mode,
                     {context_.get_filter_share(mode), context_.get_borrowable_filter_bytes(mode),
                      kMaxFilterReadBytes}) ||
      is_filter_load_queued_.exchange(true))
    return;
  context_.maintenance_pool.post_task([this] {
    is_filter_load_queued_ = false;
    refresh_version();
  });
}

}  // namespace tideline
