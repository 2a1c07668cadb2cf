#include "storage/store/compaction_planner.h"

#include <algorithm>

namespace tideline {
namespace {

uint64_t estimate_live_bytes(const GarbageSummary& garbage) {
  const uint64_t live_bytes = garbage.total_bytes - garbage.garbage_bytes;
  // A quarter of the input is about three standard errors of a sample of 32 rows.
  return live_bytes + std::min({live_bytes, garbage.garbage_bytes, garbage.total_bytes / 4});
}

}  // namespace

CompactionPlan CompactionPlanner::plan_compaction(const FamilySummary& summary, TimePoint now,
                                                  SpaceReserver reserve_space) const {
  using enum CompactionPlan::Kind;
  SpaceLedger::Result result = SpaceLedger::Result::kGranted;
  bool lacks_space = false;
  const auto try_reserve = [&](uint64_t output_bytes) {
    result = reserve_space(output_bytes);
    lacks_space |= result != SpaceLedger::Result::kGranted;
    return result == SpaceLedger::Result::kGranted;
  };
  const RunWindow window = pick_tiering_window(summary);
  if (window.run_count > 0 && try_reserve(estimate_max_output(summary, window, now)))
    return {kTieringMerge, window};
  const RunWindow waiting_window = result == SpaceLedger::Result::kWaitForOthers ? window : RunWindow();

  if (family_ != kRequestFamily && !summary.has_older_runs) {
    // A merge reads each row once and leaves one run, so it is preferred if it fits whatever the samples say.
    const RunWindow all_runs{0, summary.runs.size(), 0,
                             std::max(summary.runs.size(), get_tiering_rule(family_, jitter_).min_run_count)};
    if (is_full_compaction_due(summary.garbage) && summary.garbage.total_bytes <= summary.max_merge_bytes &&
        try_reserve(estimate_max_output(summary, all_runs, now)) &&
        try_reserve(estimate_live_bytes(summary.garbage)))
      return {kFullMerge, all_runs, {}, lacks_space};
    if (const std::optional<PurgeRequest> purge =
            purge_schedule_.find_request(summary.garbage, summary.runs.size(), now);
        purge && try_reserve(purge->required_bytes))
      return {kPurge, waiting_window, *purge, lacks_space};
  }
  // A part of the window may fit. It is not overdue, because a backlog would block the deletes that free
  // space.
  for (size_t run_count = window.run_count / 2; run_count >= 2 && waiting_window.run_count == 0;
       run_count /= 2) {
    const RunWindow part{window.first_index, run_count};
    if (try_reserve(estimate_max_output(summary, part, now))) return {kTieringMerge, part, {}, lacks_space};
  }
  return {kNone, waiting_window, {}, lacks_space};
}

void CompactionPlanner::record_overflow(const RunWindow& window, uint64_t input_bytes,
                                        uint64_t min_output_bytes, TimePoint start_time, TimePoint now) {
  overflows_[{window.first_index, window.run_count}] = {
      input_bytes, min_output_bytes, now + PurgeSchedule::kBackoffFactor * (now - start_time)};
}

RunWindow CompactionPlanner::pick_tiering_window(const FamilySummary& summary) const {
  const TieringRule rule = get_tiering_rule(family_, jitter_);
  RunWindow window = pick_compaction(summary.runs, rule, summary.max_merge_bytes);
  if (window.run_count > 0 || family_ == kItemFamily || !summary.is_serving) return window;
  window = family_ == kRequestFamily
               ? pick_poorly_filtered_runs(summary.runs, summary.max_merge_bytes)
               : pick_compaction(summary.runs, get_serving_stamped_rule(jitter_), summary.max_merge_bytes);
  // A new leader has many such runs, and must not merge them at full speed.
  window.overdue_run_count = 0;
  window.due_run_count = rule.min_run_count;
  return window;
}

uint64_t CompactionPlanner::estimate_max_output(const FamilySummary& summary, const RunWindow& window,
                                                TimePoint now) const {
  uint64_t input_bytes = 0;
  for (const RunSummary& run : std::span(summary.runs).subspan(window.first_index, window.run_count))
    input_bytes += run.size;
  uint64_t output_bytes = input_bytes;
  // A new run shifts the indexes of the others, so the overflows of all windows count.
  for (const auto& [indexes, overflow] : overflows_) {
    if (input_bytes == overflow.input_bytes || (input_bytes > overflow.input_bytes && now < overflow.expiry))
      output_bytes = std::max(output_bytes, overflow.min_output_bytes);
  }
  return output_bytes;
}

}  // namespace tideline
