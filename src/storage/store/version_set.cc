#include "storage/store/version_set.h"

#include <absl/container/flat_hash_map.h>
#include <fcntl.h>

#include <algorithm>

#include "storage/buffer/buffer_cursors.h"
#include "storage/io/checksum.h"
#include "storage/table/table_writer.h"

namespace tideline {
namespace {

constexpr size_t kMinCompactionRunCount = 8;
constexpr size_t kCompactionJitterRunCount = 7;
// Writes wait while a compaction of this many runs is due.
constexpr size_t kBackloggedRunCount = 128;
constexpr uint64_t kRequestFilterWeight = 32;
constexpr std::string_view kManifestName = "manifest";
// An empty file that distinguishes a store that has lost its manifest from one that never had one. The log
// cannot tell, because it lacks the epochs that came in a snapshot.
constexpr std::string_view kMarkerName = "checkpointed";

Version make_version(const Manifest& manifest,
                     absl::FunctionRef<std::shared_ptr<Table>(const TableInfo&)> get_table) {
  Version version{std::make_shared<const Checkpoint>(Checkpoint{manifest.index, manifest.metadata}),
                  manifest.snapshot_index};
  for (const Tree tree : kTrees) {
    for (const std::vector<TableInfo>& tables : manifest.runs[tree]) {
      Run& run = version.runs[tree].emplace_back();
      for (const TableInfo& info : tables) run.append_table(get_table(info));
    }
  }
  for (size_t index = 0; index < manifest.samples.size(); ++index) {
    version.runs[kItemTree][index].sample = std::make_shared<const RunSample>(manifest.samples[index]);
  }
  return version;
}

// Returns a measure of the filter bytes per read that they save. Every write tests the request runs whose
// range contains its id, which is probably near the newest run. Time-ordered ids leave the other runs unread.
uint64_t estimate_filter_cost(const Version& version, Tree tree, const Run& run) {
  if (tree == kItemTree) return run.get_size();
  const Run& newest_run = version.runs[kRequestTree].front();
  const bool is_tested =
      run.get_first_key() <= newest_run.get_last_key() && newest_run.get_first_key() <= run.get_last_key();
  return is_tested ? run.get_size() / kRequestFilterWeight : run.get_size() * kRequestFilterWeight;
}

}  // namespace

VersionSet::VersionSet(StoreContext& context, Path directory, size_t jitter,
                       std::function<void(const Version&)> on_published)
    : context_(context),
      directory_(std::move(directory)),
      min_compaction_run_count_(kMinCompactionRunCount + jitter % kCompactionJitterRunCount),
      on_published_(std::move(on_published)) {
  const Path manifest_path = directory_ / kManifestName;
  Manifest manifest;
  if (const std::optional<std::string> bytes = read_envelope_file(context_.file_system, manifest_path)) {
    if (!decode_manifest(*bytes, manifest)) throw_corruption("{} is malformed", manifest_path.string());
    // The previous process may have stopped before this manifest was durable.
    write_envelope_file(context_.file_system, manifest_path, *bytes);
    ensure_marker();
  } else if (path_exists(directory_ / kMarkerName)) {
    throw_corruption("{} is missing", manifest_path.string());
  }
  // A manifest may name a file twice. Its one Table then lives until no run needs it.
  absl::flat_hash_map<std::string, std::shared_ptr<Table>> tables_by_name;
  version_ = std::make_shared<const Version>(make_version(manifest, [&](const TableInfo& info) {
    const Path path = get_table_path(directory_, info.file_id);
    if (!path_exists(path) || get_file_size(path) != info.size) {
      throw_corruption("{} is missing, or its size is not {} bytes", path.string(), info.size);
    }
    std::shared_ptr<Table>& table = tables_by_name[path.filename().string()];
    if (!table) table = std::make_shared<Table>(context_, directory_, info);
    return table;
  }));
  if (!path_exists(directory_)) return;
  for (const std::string& name : list_directory(directory_)) {
    if (name.ends_with(".sst") && !tables_by_name.contains(name)) remove_path(directory_ / name);
  }
}

std::shared_ptr<const Version> VersionSet::get_version() const {
  const std::lock_guard lock(version_mutex_);
  return version_;
}

bool VersionSet::record_usage(bool is_idle, uint64_t skipped_tombstone_count) {
  is_idle_ = is_idle;
  skipped_tombstone_count_ += skipped_tombstone_count;
  return is_full_compaction_due(summarize_garbage(*get_version()));
}

void VersionSet::ensure_directory() {
  if (!has_directory_) create_directory(context_.file_system, directory_);
  has_directory_ = true;
}

void VersionSet::flush_buffer(const WriteBuffer& buffer, std::shared_ptr<const Checkpoint> checkpoint,
                              absl::FunctionRef<void()> before_commit) {
  ensure_directory();
  SortMemory sort_memory = context_.take_sort_memory();
  std::array<Run, kTreeCount> new_runs;
  // Compactions add no key, so these runs cover the keys of those that will be behind the new one.
  const std::vector<Run> older_runs = get_version()->runs[kItemTree];
  RunSampler sampler(older_runs, generate_unique_id());
  for (const Tree tree : kTrees) {
    new_runs[tree] = make_run(*make_sorted_cursor(buffer.get_extents(tree), sort_memory),
                              tree == kItemTree ? &sampler : nullptr, /*pacer=*/nullptr);
    context_.counters.flushed_bytes += new_runs[tree].get_size();
  }
  context_.recycle_sort_memory(std::move(sort_memory));
  before_commit();
  const std::lock_guard lock(commit_mutex_);
  Version version = *get_version();
  version.checkpoint = std::move(checkpoint);
  ++version.flushed_buffer_count;
  for (Run& run : version.runs[kItemTree]) sampler.update_sample(run, new_runs[kItemTree]);
  for (const Tree tree : kTrees) {
    if (!new_runs[tree].tables.empty()) version.runs[tree].insert(version.runs[tree].begin(), new_runs[tree]);
  }
  commit_version(std::move(version));
  ++context_.counters.checkpoint_count;
}

void VersionSet::install_snapshot(const Manifest& manifest,
                                  absl::FunctionRef<std::shared_ptr<Table>(const TableInfo&)> get_table) {
  const std::lock_guard lock(commit_mutex_);
  Version version = make_version(manifest, get_table);
  ++snapshot_count_;
  version.snapshot_index = manifest.index;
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
  if (!read_envelope_file(context_.file_system, manifest_path) && !tables.empty()) {
    throw_corruption("{} is missing", manifest_path.string());
  }
  for (const std::weak_ptr<Table>& weak_table : tables) {
    if (const std::shared_ptr<Table> table = weak_table.lock()) table->verify_checksum(on_read);
  }
}

Run VersionSet::make_run(RowCursor& rows, RunSampler* sampler, CompactionPacer* pacer) {
  const auto accept_row = [sampler](std::string_view key, std::string_view value) {
    return sampler->accept_row(key, value);
  };
  RunWriteOptions options{sampler != nullptr ? kItemTree : kRequestTree, is_serving_, pacer};
  if (sampler != nullptr) options.accept_row.emplace(accept_row);
  Run run;
  for (const TableInfo& info : write_run(context_, directory_, rows, options)) {
    run.append_table(std::make_shared<Table>(context_, directory_, info));
  }
  if (sampler != nullptr) run.sample = std::make_shared<const RunSample>(sampler->make_sample());
  return run;
}

void VersionSet::ensure_marker() {
  if (std::exchange(has_marker_, true)) return;
  const File marker(context_.file_system, directory_ / kMarkerName, O_WRONLY | O_CREAT);
  sync_directory(context_.file_system, directory_);
}

void VersionSet::commit_version(Version version) {
  // The names of new tables must be durable before the manifest that refers to them.
  sync_directory(context_.file_system, directory_);
  write_envelope_file(context_.file_system, directory_ / kManifestName,
                      encode_manifest(version.make_manifest()));
  ensure_marker();
  get_version()->visit_tables([](const auto& table) { table->set_obsolete(true); });
  version.visit_tables([](const auto& table) { table->set_obsolete(false); });
  publish_version(std::move(version));
}

void VersionSet::publish_version(Version version) {
  assign_filters(version);
  version.is_backlogged = false;
  for (const Tree tree : kTrees) {
    const RunWindow window = pick_window(version, tree);
    const auto overdue_count = static_cast<ptrdiff_t>(window.overdue_run_count);
    context_.compaction_pacer.add_overdue_runs(overdue_count -
                                               std::exchange(overdue_run_counts_[tree], overdue_count));
    version.is_backlogged |= window.overdue_run_count > 0 && window.run_count >= kBackloggedRunCount;
    if (window.run_count > 0 && !std::exchange(is_compacting_[tree], true)) {
      context_.compaction_pool.post_task([this, tree] { compact_tree(tree); });
    }
  }
  auto exchanged_version = std::make_shared<const Version>(std::move(version));
  {
    const std::lock_guard lock(version_mutex_);
    version_.swap(exchanged_version);
  }
  on_published_(*get_version());
}

void VersionSet::assign_filters(Version& version) const {
  size_t available_bytes = is_serving_ ? context_.get_serving_share(context_.budget.filters) : 0;
  std::vector<std::pair<uint64_t, Run*>> runs_by_cost;
  for (const Tree tree : kTrees) {
    for (Run& run : version.runs[tree])
      runs_by_cost.emplace_back(estimate_filter_cost(version, tree, run), &run);
  }
  std::ranges::stable_sort(runs_by_cost, {}, &std::pair<uint64_t, Run*>::first);
  for (const auto& [cost, run] : runs_by_cost) {
    for (RunTable& entry : run->tables) {
      const size_t size = entry.table->get_info().filter_size;
      if (size > available_bytes) {
        entry.filter = nullptr;
        continue;
      }
      available_bytes -= size;
      if (!entry.filter) entry.filter = entry.table->read_filter();
    }
  }
}

RunWindow VersionSet::pick_window(const Version& version, Tree tree) const {
  std::vector<RunSummary> summaries;
  for (const Run& run : version.runs[tree]) {
    summaries.push_back({run.get_size(), run.get_first_key(), run.get_last_key()});
  }
  const RunWindow window = pick_compaction(summaries, min_compaction_run_count_);
  if (window.run_count > 0 || tree != kItemTree) return window;
  const GarbageSummary garbage = summarize_garbage(version);
  if (!is_full_compaction_due(garbage)) return {};
  // This compaction is optional, so it must not fill the disk, even beside the node's other compactions.
  const uint64_t output_bytes = garbage.total_bytes - garbage.garbage_bytes;
  if (output_bytes * StoreContext::kCompactionThreadCount >
      context_.file_system.get_available_bytes(directory_))
    return {};
  return {0, summaries.size()};
}

GarbageSummary VersionSet::summarize_garbage(const Version& version) const {
  GarbageSummary summary{.skipped_tombstone_count = skipped_tombstone_count_, .is_idle = is_idle_};
  for (const Run& run : version.runs[kItemTree]) {
    const uint64_t size = run.get_size();
    const uint64_t row_count = run.sample->row_count;
    summary.total_bytes += size;
    if (row_count == 0) {
      summary.unsampled_bytes += size;
    } else {
      summary.garbage_bytes += size * (row_count - run.sample->live_keys.size()) / row_count;
    }
  }
  return summary;
}

Run VersionSet::merge_runs(Tree tree, std::span<const Run> inputs, std::span<const Run> older_runs) {
  CursorList cursors;
  for (const Run& run : inputs) cursors.push_back(run.make_sequential_cursor());
  MergeCursor rows(std::move(cursors), /*is_reverse=*/false);
  RunSampler sampler(older_runs, generate_unique_id());
  return make_run(rows, tree == kItemTree ? &sampler : nullptr, &context_.compaction_pacer);
}

void VersionSet::compact_tree(Tree tree) {
  std::unique_lock lock(commit_mutex_);
  std::vector<Run> initial_runs = get_version()->runs[tree];
  const RunWindow window = pick_window(*get_version(), tree);
  const uint64_t initial_snapshot_count = snapshot_count_;
  lock.unlock();
  const auto inputs = std::span(initial_runs).subspan(window.first_index, window.run_count);
  const auto older_runs = std::span(initial_runs).subspan(window.first_index + window.run_count);
  Run output = merge_runs(tree, inputs, older_runs);
  context_.counters.compacted_bytes += output.get_size();

  // Most reads for the sample precede the commit, so that they delay no checkpoint.
  lock.lock();
  std::vector<Run> checked_runs = get_version()->runs[tree];
  // Without a snapshot, runs have only been added at the front.
  checked_runs.resize(snapshot_count_ == initial_snapshot_count
                          ? checked_runs.size() - inputs.size() - older_runs.size()
                          : 0);
  lock.unlock();
  update_sample_from_disk(output, checked_runs);

  lock.lock();
  is_compacting_[tree] = false;
  Version version = *get_version();
  if (inputs.empty() || snapshot_count_ != initial_snapshot_count) {
    for (const RunTable& entry : output.tables) entry.table->set_obsolete(true);
    return publish_version(std::move(version));
  }
  std::vector<Run>& runs = version.runs[tree];
  const auto inputs_end = runs.end() - std::ssize(older_runs);
  const auto position = runs.erase(inputs_end - std::ssize(inputs), inputs_end);
  update_sample_from_disk(output, {runs.begin(), position - std::ssize(checked_runs)});
  if (!output.tables.empty()) runs.insert(position, output);
  if (tree == kItemTree && inputs.size() == initial_runs.size()) skipped_tombstone_count_ = 0;
  commit_version(std::move(version));
  ++context_.counters.compaction_count;
}

}  // namespace tideline
