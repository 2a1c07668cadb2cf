// Runs the merges and purges that the CompactionPlanners of a VersionSet choose.
#include "storage/io/processor_yield.h"
#include "storage/store/foreign_rows.h"
#include "storage/store/run_builder.h"
#include "storage/store/version_set.h"

namespace tideline {
namespace {

// Writes wait while a merge of this many runs is due.
constexpr size_t kBackloggedRunCount = 128;
// A compaction measures the free space after writing rows of this size.
constexpr size_t kSpaceCheckIntervalBytes = size_t{1} << 20;
// For the pacer, reading this many bytes of rows counts as writing one byte.
constexpr size_t kReadBytesPerPacedByte = 16;

// Calls `add_row` for each of `rows`. Returns false, and discards the run of `writer`, if the rest no longer
// fits on the volume.
bool copy_rows(auto& rows, RunWriter& writer, CompactionSpace& space, const auto& add_row) {
  for (size_t unchecked_bytes = 0; rows.advance_row();) {
    add_row();
    unchecked_bytes += rows.get_key().size() + rows.get_value().size();
    if (unchecked_bytes < kSpaceCheckIntervalBytes) continue;
    unchecked_bytes = 0;
    if (!space.renew_reservation(writer.get_written_bytes())) {
      writer.discard_run();
      return false;
    }
  }
  return true;
}

std::span<const Run> select_runs(std::span<const Run> runs, const RunWindow& window) {
  return runs.subspan(window.first_index, window.run_count);
}

MergeSize classify_merge(std::span<const Run> inputs, const MemoryBudget& budget) {
  uint64_t input_bytes = 0;
  for (const Run& run : inputs) input_bytes += run.get_size();
  return *std::ranges::find_if(
      kMergeSizes, [&](MergeSize size) { return input_bytes <= get_max_merge_bytes(size, budget); });
}

}  // namespace

VersionSet::~VersionSet() {
  for (const FamilyState& state : families_)
    context_.compaction_pacer.add_overdue_runs(-state.overdue_run_count);
}

void VersionSet::schedule_compaction(Version& version, Family family) {
  FamilyState& state = families_[family];
  state.planner.get_purge_schedule().request_purge(version.horizons->purge);
  // The compaction plans again when it starts.
  CompactionSpace space(context_, directory_, manifest_bytes_);
  const std::vector<Run>& runs = version.runs[family];
  const size_t running_size = state.merges.find_smallest_size();
  const CompactionPlan plan = running_size == kSmallMerge
                                  ? CompactionPlan()
                                  : plan_compaction(version, family, space, kMergeSizes[running_size - 1]);
  state.is_merge_due = plan.kind == CompactionPlan::Kind::kTieringMerge;
  const auto post_job = [&](const PoolHandle& pool, std::function<void()> job) {
    ++context_.unfinished_table_job_count;
    pool.post_task([this, job = std::move(job)] {
      job();
      --context_.unfinished_table_job_count;
    });
  };
  if (plan.is_merge() && !state.is_rewriting) {
    const MergeSize size = classify_merge(select_runs(runs, plan.window), context_.budget);
    state.merges.claim_runs(size, runs, plan.window);
    post_job(context_.compaction_pools[size], [this, family, size] { merge_family(family, size); });
  }
  const RunWindow window =
      std::ranges::max(plan.window, state.merges.find_latest_merge(runs), {}, &RunWindow::overdue_run_count);
  const auto overdue_count = static_cast<ptrdiff_t>(window.overdue_run_count);
  context_.compaction_pacer.add_overdue_runs(overdue_count -
                                             std::exchange(state.overdue_run_count, overdue_count));
  version.is_backlogged |= overdue_count > 0 && window.run_count >= kBackloggedRunCount;
  const bool needs_expiry =
      state.expired_scope < version.horizons->purge || !list_expiring_tables(version, family).empty();
  state.is_expiry_due = needs_expiry && Clock::now() >= state.next_expiry_time;
  if (needs_expiry || version.purged_scope < version.horizons->purge) has_deferred_compaction_ = true;
  if (state.is_rewriting || !state.merges.is_empty()) return;
  if (state.is_expiry_due) {
    if (!std::exchange(state.is_expiry_queued, true))
      post_job(context_.compaction_pools[kMediumMerge], [this, family] { expire_family(family); });
  } else if (plan.kind == CompactionPlan::Kind::kPurge && !std::exchange(state.is_purge_queued, true)) {
    post_job(context_.purge_pool, [this, family] { purge_family(family); });
  }
}

CompactionPlan VersionSet::plan_compaction(const Version& version, Family family, CompactionSpace& space,
                                           MergeSize size) {
  const std::vector<Run>& runs = version.runs[family];
  const RunWindow available = families_[family].merges.find_available_runs(size, runs);
  FamilySummary summary{
      .garbage = summarize_garbage(version, family),
      .is_serving = read_mode_ != StoreReadMode::kNone,
      .has_older_runs = available.first_index + available.run_count < runs.size(),
      .max_merge_bytes = get_max_merge_bytes(families_[family].merges.find_max_size(size), context_.budget)};
  for (const Run& run : select_runs(runs, available))
    summary.runs.push_back({run.get_size(), run.get_first_key(), run.get_last_key(), run.reads_per_new_id});
  CompactionPlan plan = families_[family].planner.plan_compaction(
      summary, Clock::now(), [&](uint64_t output_bytes) { return space.try_reserve_output(output_bytes); });
  plan.window.first_index += available.first_index;
  if (plan.lacks_space) has_deferred_compaction_ = true;
  return plan;
}

GarbageSummary VersionSet::summarize_garbage(const Version& version, Family family) const {
  GarbageSummary summary{.skipped_tombstone_count = families_[family].skipped_tombstone_count,
                         .is_idle = is_idle_,
                         .is_disk_low = context_.is_disk_space_low};
  for (const Run& run : version.runs[family]) {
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

void VersionSet::merge_family(Family family, MergeSize size) {
  FamilyState& state = families_[family];
  std::unique_lock lock(commit_mutex_);
  CompactionSpace space(context_, directory_, manifest_bytes_);
  const CompactionPlan plan = plan_compaction(*get_version(), family, space, size);
  if (!plan.is_merge() || plan.window.run_count == 0 ||
      classify_merge(select_runs(get_version()->runs[family], plan.window), context_.budget) > size) {
    space.release_reservation();
    state.merges.release_claim(size);
    return publish_version(*get_version());
  }
  const RunWindow window = plan.window;
  // A long merge must not keep the newer runs, which smaller merges replace, nor filters that are resized.
  std::vector<Run> initial_runs = get_version()->runs[family];
  state.merges.claim_runs(size, initial_runs, window);
  if (state.merges.find_max_size(size) != kLargeMerge) ++context_.counters.concurrent_merge_count;
  const bool has_all_runs = window.run_count == initial_runs.size();
  initial_runs.erase(initial_runs.begin(), initial_runs.begin() + static_cast<ptrdiff_t>(window.first_index));
  for (Run& run :
       std::span(initial_runs).first(family == kRequestFamily ? initial_runs.size() : window.run_count))
    run.release_filters();
  const uint64_t initial_snapshot_count = snapshot_count_;
  const std::shared_ptr<const Horizons> horizons = get_version()->horizons;
  const std::shared_ptr<const StoreOwnership> ownership = get_version()->ownership;
  lock.unlock();
  const auto inputs = std::span(initial_runs).first(window.run_count);
  const auto older_runs = std::span(initial_runs).subspan(window.run_count);
  const Clock::time_point start_time = Clock::now();
  CursorList cursors;
  uint64_t input_bytes = 0;
  for (const Run& run : inputs) {
    cursors.push_back(run.make_live_cursor(get_tree(family), *horizons, *ownership));
    input_bytes += run.get_size();
  }
  RunBuilder builder(context_, directory_, get_write_options(family, &context_.compaction_pacer, horizons),
                     older_runs);
  if (MergeCursor rows(std::move(cursors), /*is_reverse=*/false);
      !copy_rows(rows, builder.get_writer(), space, [&] { builder.add_row(rows); })) {
    lock.lock();
    state.merges.release_claim(size);
    if (space.has_exceeded_estimate()) {
      state.planner.record_overflow(window, input_bytes, space.get_written_bytes() + kSpaceCheckIntervalBytes,
                                    start_time, Clock::now());
    }
    return publish_version(*get_version());
  }
  Run output = builder.finish_run(*ownership);
  space.release_reservation();
  context_.counters.compacted_bytes += output.get_size();

  // Most reads for the sample precede the commit, so that they delay no checkpoint.
  lock.lock();
  std::vector<Run> checked_runs = get_version()->runs[family];
  checked_runs.resize(state.merges.find_inputs(size, checked_runs).first_index);
  lock.unlock();
  update_sample_from_disk(output, checked_runs);

  lock.lock();
  Version version = *get_version();
  std::vector<Run>& runs = version.runs[family];
  const auto first_input =
      runs.begin() + static_cast<ptrdiff_t>(state.merges.find_inputs(size, runs).first_index);
  state.merges.release_claim(size);
  if (snapshot_count_ != initial_snapshot_count) {
    for (const RunTable& entry : output.tables) entry.table->set_obsolete(true);
    return publish_version(std::move(version));
  }
  const auto position = runs.erase(first_input, first_input + std::ssize(inputs));
  for (const Run& run : std::span(runs.begin(), position)) {
    if (std::ranges::count(checked_runs, run.get_id(), &Run::get_id) == 0)
      update_sample_from_disk(output, {&run, 1});
  }
  if (!output.tables.empty()) runs.insert(position, output);
  if (has_all_runs) state.skipped_tombstone_count = 0;
  commit_version(std::move(version));
  ++context_.counters.compaction_count;
}

void VersionSet::purge_family(Family family) {
  FamilyState& state = families_[family];
  std::unique_lock lock(commit_mutex_);
  state.is_purge_queued = false;
  CompactionSpace space(context_, directory_, manifest_bytes_);
  const CompactionPlan plan = plan_compaction(*get_version(), family, space);
  space.release_reservation();
  if (state.is_rewriting || !state.merges.is_empty()) return;
  if (plan.kind != CompactionPlan::Kind::kPurge) return publish_version(*get_version());
  state.is_rewriting = true;
  state.planner.get_purge_schedule().record_start();
  std::vector<Run> initial_runs = get_version()->runs[family];
  const uint64_t initial_snapshot_count = snapshot_count_;
  lock.unlock();

  const Clock::time_point start_time = Clock::now();
  const auto should_continue = [&](size_t row_bytes) {
    context_.stop_signal.throw_if_stopped();
    yield_processor_periodically();
    std::this_thread::sleep_until(
        context_.compaction_pacer.reserve_bytes(row_bytes / kReadBytesPerPacedByte, Clock::now()));
    return !state.is_merge_due && !state.is_expiry_due && snapshot_count_ == initial_snapshot_count;
  };
  const PurgeResult result = purge_runs(
      std::move(initial_runs), plan.purge,
      {std::bind_front(&VersionSet::rewrite_table, this, family, initial_snapshot_count), should_continue});

  lock.lock();
  state.is_rewriting = false;
  state.planner.get_purge_schedule().record_end(result.outcome, start_time, Clock::now());
  if (plan.purge.is_exhaustive && !result.outcome.next_key && !result.outcome.has_kept_tombstones)
    state.skipped_tombstone_count = 0;
  Version version = *get_version();
  if (!result.outcome.has_removed_rows || snapshot_count_ != initial_snapshot_count)
    return publish_version(std::move(version));
  // Without a snapshot, runs have only been added at the front.
  const std::span<Run> runs = version.runs[family];
  const std::span<const Run> newer_runs = runs.first(runs.size() - result.samples.size());
  for (size_t index = 0; index < result.samples.size(); ++index) {
    if (!result.samples[index]) continue;
    Run& run = runs[newer_runs.size() + index];
    run.sample = result.samples[index];
    update_sample_from_disk(run, newer_runs);
  }
  commit_version(std::move(version));
}

TableRewrite VersionSet::rewrite_table(Family family, uint64_t snapshot_count, const Table& table,
                                       RowCursor& live_rows, uint64_t estimated_bytes) {
  std::optional<CompactionSpace> space(std::in_place, context_, directory_, manifest_bytes_);
  uint64_t margin_bytes = 0;
  if (space->try_reserve_output(estimated_bytes) != SpaceLedger::Result::kGranted) {
    // The live rows may compress better than the dead ones. This attempt may also fail, so it leaves the
    // space below which deletes are refused.
    margin_bytes = context_.get_log_margin_bytes();
    if (space.emplace(context_, directory_, manifest_bytes_ + margin_bytes).try_reserve_output(0) !=
        SpaceLedger::Result::kGranted)
      return {.output_bytes = std::min(estimated_bytes, margin_bytes)};
  }
  RunWriter writer(context_, directory_,
                   get_write_options(family, &context_.compaction_pacer, get_version()->horizons));
  const std::shared_ptr<const StoreOwnership> ownership = get_version()->ownership;
  const bool may_have_foreign_rows = table.get_info().may_have_foreign_rows(*ownership);
  if (!copy_rows(live_rows, writer, *space, [&] {
        if (!may_have_foreign_rows ||
            is_owned_row(ownership->partitions, get_tree(family), live_rows.get_key()))
          writer.add_row(live_rows.get_key(), live_rows.get_value());
      }))
    return {.output_bytes = space->get_written_bytes() + kSpaceCheckIntervalBytes + margin_bytes};
  Run output;
  for (TableInfo& info : writer.finish_run()) {
    info.ownership_id = ownership->id;
    output.append_table(std::make_shared<Table>(context_, directory_, std::move(info)));
  }
  space.reset();
  context_.counters.compacted_bytes += output.get_size();

  const std::lock_guard lock(commit_mutex_);
  if (snapshot_count_ != snapshot_count) {
    for (const RunTable& entry : output.tables) entry.table->set_obsolete(true);
    return {};
  }
  Version version = *get_version();
  for (Run& run : version.runs[family]) run = run.replace_table(table, output.tables);
  std::erase_if(version.runs[family], [](const Run& run) { return run.tables.empty(); });
  commit_version(std::move(version));
  ++context_.counters.purged_table_count;
  return {.is_committed = true, .output_bytes = output.get_size()};
}

}  // namespace tideline
