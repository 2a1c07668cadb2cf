// The merges of one family that are queued or running, and their inputs. A family has at most one merge of
// each MergeSize, and a smaller one takes only newer runs. So the number of runs stays bounded while a large
// merge runs for many minutes.
#pragma once

#include <array>

#include "storage/context/merge_size.h"
#include "storage/store/compaction_policy.h"
#include "storage/store/version.h"

namespace tideline {

class MergeClaims {
 public:
  bool is_empty() const { return find_smallest_size() == kMergeSizeCount; }
  // Returns kMergeSizeCount if there is no merge.
  size_t find_smallest_size() const;

  // Returns the largest size that a merge of `size` could grow to, beside the larger merges.
  MergeSize find_max_size(MergeSize size) const;

  // `window` may be empty. It replaces the inputs of an earlier call.
  void claim_runs(MergeSize size, std::span<const Run> runs, const RunWindow& window);
  void release_claim(MergeSize size) { claims_[size].reset(); }
  // After a snapshot, the merges still run, but have no inputs among the store's runs.
  void forget_inputs();

  // The inputs must be unchanged in `runs`. Returns an empty window if there are none.
  RunWindow find_inputs(MergeSize size, std::span<const Run> runs) const;
  // Returns the runs between the inputs of the smaller merges and those of the larger ones.
  RunWindow find_available_runs(MergeSize size, std::span<const Run> runs) const;
  // Has one flag for each of `runs`.
  std::vector<bool> mark_inputs(std::span<const Run> runs) const;
  // Returns the merge that is furthest behind, with the newer runs that are about as large as its inputs as
  // its overdue ones.
  RunWindow find_latest_merge(std::span<const Run> runs) const;

 private:
  struct Claim {
    // That of the first table of the newest input.
    uint64_t file_id = 0;
    size_t run_count = 0;
    size_t due_run_count = 0;
  };

  std::array<std::optional<Claim>, kMergeSizeCount> claims_;
};

}  // namespace tideline
