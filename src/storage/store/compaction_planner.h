// Chooses the next compaction of one family of a store. It has no clock and does no I/O.
#pragma once

#include <absl/functional/function_ref.h>

#include "storage/context/space_ledger.h"
#include "storage/store/purge_schedule.h"

namespace tideline {

struct FamilySummary {
  // Newest first.
  std::vector<RunSummary> runs;
  GarbageSummary garbage;
  // The store is being read.
  bool is_serving = false;
  // A larger merge has older runs, which `runs` omits. Only a kTieringMerge is then possible.
  bool has_older_runs = false;
  uint64_t max_merge_bytes = UINT64_MAX;
};

struct CompactionPlan {
  enum class Kind : uint8_t {
    kNone,
    // Merges `window` to bound the number of runs.
    kTieringMerge,
    // Merges `window`, which has all runs, to free their garbage.
    kFullMerge,
    // Frees garbage one table at a time, as `purge` says.
    kPurge,
  };

  bool is_merge() const { return kind == Kind::kTieringMerge || kind == Kind::kFullMerge; }

  Kind kind = Kind::kNone;
  // Without is_merge, it may be a merge that waits for the volume's other writers.
  RunWindow window;
  PurgeRequest purge;
  // Some work that is due did not fit.
  bool lacks_space = false;
};

class CompactionPlanner {
 public:
  using TimePoint = PurgeSchedule::TimePoint;
  // Replaces the caller's reservation with one for an output of this size, or with none.
  using SpaceReserver = absl::FunctionRef<SpaceLedger::Result(uint64_t output_bytes)>;

  // `jitter` staggers the compactions of stores.
  CompactionPlanner(Family family, size_t jitter, TimePoint now)
      : family_(family), jitter_(jitter), purge_schedule_(now) {}

  // Unless the result is kNone, the last call of `reserve_space` has granted its space.
  CompactionPlan plan_compaction(const FamilySummary& summary, TimePoint now,
                                 SpaceReserver reserve_space) const;
  // Reports a merge that ran out of space, so that it is not repeated in vain.
  void record_overflow(const RunWindow& window, uint64_t input_bytes, uint64_t min_output_bytes,
                       TimePoint start_time, TimePoint now);
  PurgeSchedule& get_purge_schedule() { return purge_schedule_; }
  const PurgeSchedule& get_purge_schedule() const { return purge_schedule_; }

 private:
  struct Overflow {
    uint64_t input_bytes = 0;
    uint64_t min_output_bytes = 0;
    // A larger input may contain deletes, so it is assumed to need min_output_bytes only until then.
    TimePoint expiry;
  };

  RunWindow pick_tiering_window(const FamilySummary& summary) const;
  uint64_t estimate_max_output(const FamilySummary& summary, const RunWindow& window, TimePoint now) const;

  const Family family_;
  const size_t jitter_;
  PurgeSchedule purge_schedule_;
  // The keys are the first index and the run count of windows, of which several can be due at once.
  std::map<std::pair<size_t, size_t>, Overflow> overflows_;
};

}  // namespace tideline
