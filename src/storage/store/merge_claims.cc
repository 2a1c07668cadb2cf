#include "storage/store/merge_claims.h"

#include <algorithm>

#include "base/check.h"

namespace tideline {
namespace {

// Runs of the next lower tier are 6 to 70 times smaller.
constexpr uint64_t kMaxSizeRatioInTier = 3;

}  // namespace

size_t MergeClaims::find_smallest_size() const {
  return std::ranges::find_if(claims_, &std::optional<Claim>::has_value) - claims_.begin();
}

MergeSize MergeClaims::find_max_size(MergeSize size) const {
  size_t index = size;
  while (index + 1 < kMergeSizeCount && !claims_[index + 1]) ++index;
  return kMergeSizes[index];
}

void MergeClaims::claim_runs(MergeSize size, std::span<const Run> runs, const RunWindow& window) {
  claims_[size] = window.run_count == 0
                      ? Claim()
                      : Claim{runs[window.first_index].get_id(), window.run_count, window.due_run_count};
}

void MergeClaims::forget_inputs() {
  for (std::optional<Claim>& claim : claims_) {
    if (claim) claim = Claim();
  }
}

RunWindow MergeClaims::find_inputs(MergeSize size, std::span<const Run> runs) const {
  const Claim claim = claims_[size].value_or(Claim());
  if (claim.run_count == 0) return {};
  const size_t first_index = std::ranges::find(runs, claim.file_id, &Run::get_id) - runs.begin();
  TIDELINE_CHECK(first_index + claim.run_count <= runs.size());
  return {first_index, claim.run_count, 0, claim.due_run_count};
}

RunWindow MergeClaims::find_available_runs(MergeSize size, std::span<const Run> runs) const {
  size_t begin = 0;
  size_t end = runs.size();
  for (const MergeSize other_size : kMergeSizes) {
    const RunWindow inputs = find_inputs(other_size, runs);
    if (inputs.run_count == 0) continue;
    if (other_size < size) begin = std::max(begin, inputs.first_index + inputs.run_count);
    if (other_size > size) end = std::min(end, inputs.first_index);
  }
  return {begin, end - begin};
}

std::vector<bool> MergeClaims::mark_inputs(std::span<const Run> runs) const {
  std::vector<bool> is_input(runs.size());
  for (const MergeSize size : kMergeSizes) {
    const RunWindow inputs = find_inputs(size, runs);
    std::fill_n(is_input.begin() + static_cast<ptrdiff_t>(inputs.first_index), inputs.run_count, true);
  }
  return is_input;
}

RunWindow MergeClaims::find_latest_merge(std::span<const Run> runs) const {
  RunWindow latest_merge;
  for (const MergeSize size : kMergeSizes) {
    RunWindow merge = find_inputs(size, runs);
    if (merge.run_count == 0) continue;
    uint64_t input_bytes = 0;
    for (const Run& run : runs.subspan(merge.first_index, merge.run_count)) input_bytes += run.get_size();
    const auto is_of_same_tier = [&](const Run& run) {
      return size == kSmallMerge || run.get_size() * kMaxSizeRatioInTier >= input_bytes / merge.run_count;
    };
    merge.run_count += std::ranges::count_if(runs.first(merge.first_index), is_of_same_tier);
    merge.overdue_run_count = merge.run_count - std::min(merge.run_count, merge.due_run_count);
    if (merge.overdue_run_count > latest_merge.overdue_run_count) latest_merge = merge;
  }
  return latest_merge;
}

}  // namespace tideline
