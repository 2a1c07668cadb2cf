#include "storage/store/compaction_policy.h"

#include <algorithm>

namespace tideline {
namespace {

// Smaller runs count as this size, because the cost of their files exceeds that of their bytes.
constexpr uint64_t kMinRunBytes = uint64_t{64} << 10;
constexpr uint64_t kMinBusyGarbageBytes = uint64_t{16} << 20;
// A sample of 32 rows cannot resolve much less garbage.
constexpr uint64_t kMaxLiveBytesPerGarbageByte = 16;
constexpr uint64_t kMinSkippedTombstoneCount = 1'000'000;
// Per new request id. A disk read costs as much CPU as rewriting about a hundred rows.
constexpr double kMinPoorRunReadCount = 0.02;
constexpr double kMinSavedReadCount = 0.1;
// Two runs merge if neither is over three times the other. journal/decisions/deep-stores.md compares rules.
constexpr TieringRule kPoorRunRule{2, 4.0 / 3, SIZE_MAX};

// Returns the largest number of runs whose ranges contain one key.
size_t get_overlap_depth(std::span<const RunSummary> runs) {
  size_t max_depth = 0;
  for (const RunSummary& run : runs) {
    const size_t depth = std::count_if(runs.begin(), runs.end(), [&](const RunSummary& other) {
      return other.first_key <= run.first_key && run.first_key <= other.last_key;
    });
    max_depth = std::max(max_depth, depth);
  }
  return max_depth;
}

}  // namespace

TieringRule get_tiering_rule(Family family, size_t jitter) {
  // Stamped rows are rarely replaced, so merging them frees no space.
  if (family == kStampedFamily) return {48 + jitter % 23, 44, 84};
  const size_t run_count = 8 + jitter % 7;
  return {run_count, 6, 6 * run_count};
}

TieringRule get_serving_stamped_rule(size_t jitter) { return {16 + jitter % 7, 15, 84}; }

RunWindow pick_compaction(std::span<const RunSummary> runs, const TieringRule& rule, uint64_t max_bytes) {
  RunWindow window;
  for (size_t first_index = 0; first_index < runs.size(); ++first_index) {
    uint64_t input_bytes = 0;
    uint64_t total_size = 0;
    uint64_t max_size = kMinRunBytes;
    for (size_t count = 1; first_index + count <= runs.size(); ++count) {
      const uint64_t size = std::max(runs[first_index + count - 1].size, kMinRunBytes);
      total_size += size;
      input_bytes += runs[first_index + count - 1].size;
      if (input_bytes > max_bytes) break;
      max_size = std::max(max_size, size);
      if (count >= rule.min_run_count && count > window.run_count &&
          static_cast<double>(max_size) * rule.min_growth_factor <= static_cast<double>(total_size)) {
        window = {first_index, count};
      }
    }
  }
  const bool is_almost_disjoint =
      get_overlap_depth(runs.subspan(window.first_index, window.run_count)) <= rule.min_run_count / 2;
  const size_t due_run_count = is_almost_disjoint ? rule.min_disjoint_run_count : rule.min_run_count;
  if (window.run_count < due_run_count) return {};
  window.overdue_run_count = window.run_count - due_run_count;
  window.due_run_count = due_run_count;
  return window;
}

RunWindow pick_poorly_filtered_runs(std::span<const RunSummary> runs, uint64_t max_bytes) {
  const auto poor_runs = std::ranges::find_if(
      runs, [](const RunSummary& run) { return run.reads_per_new_id >= kMinPoorRunReadCount; });
  const auto first_index = static_cast<size_t>(poor_runs - runs.begin());
  RunWindow window = pick_compaction(runs.subspan(first_index), kPoorRunRule, max_bytes);
  window.first_index += first_index;
  double total_read_count = 0;
  double min_read_count = 1;
  for (const RunSummary& run : runs.subspan(window.first_index, window.run_count)) {
    total_read_count += run.reads_per_new_id;
    min_read_count = std::min(min_read_count, run.reads_per_new_id);
  }
  return total_read_count - min_read_count >= kMinSavedReadCount ? window : RunWindow();
}

bool are_scans_slowed_by_tombstones(const GarbageSummary& summary) {
  // Passing a tombstone takes several times as long as compacting a byte.
  return summary.total_bytes > 0 &&
         summary.skipped_tombstone_count > summary.total_bytes + kMinSkippedTombstoneCount;
}

bool is_full_compaction_due(const GarbageSummary& summary) {
  if (are_scans_slowed_by_tombstones(summary)) return true;
  // Only a compaction gives small runs a sample.
  const uint64_t garbage_bytes = summary.garbage_bytes + (summary.is_idle ? summary.unsampled_bytes : 0);
  const uint64_t live_bytes = summary.total_bytes - garbage_bytes;
  // While writes are refused, the garbage of an idle store cannot grow to the limits below.
  if (summary.is_idle && summary.is_disk_low)
    return garbage_bytes > live_bytes / kMaxLiveBytesPerGarbageByte + kMinIdleGarbageBytes;
  return summary.is_idle || summary.is_disk_low ? garbage_bytes > live_bytes / 2 + kMinIdleGarbageBytes
                                                : garbage_bytes > 2 * live_bytes + kMinBusyGarbageBytes;
}

}  // namespace tideline
