// Keeps the RunSamples of a store's item runs current, at the cost of one comparison for each written row.
// journal/garbage-collection.md explains the design.
#pragma once

#include <random>
#include <span>

#include "storage/store/version.h"

namespace tideline {

// Passes the rows of `source` on to a new run, without the tombstones that no run of `older_runs` can need,
// and samples them. Both arguments must outlive the cursor.
class SamplingCursor final : public RowCursor {
 public:
  SamplingCursor(RowCursor& source, std::span<const Run> older_runs, uint64_t seed);

  bool advance_row() override;

  // These two are for after the last row.
  RunSample make_sample() const;
  // Updates the sample of `older_run` for `new_run`, which holds the cursor's rows. It uses the disk only if
  // `older_run` has appeared since the cursor was created.
  void update_sample(Run& older_run, const Run& new_run) const;

 private:
  struct DrawnRow {
    std::string key;
    bool is_tombstone = false;
  };
  struct WatchedKey {
    std::string_view key;
    bool is_replaced = false;
  };

  bool is_unneeded_tombstone() const;
  void draw_row();
  void advance_draw_offset();

  RowCursor& source_;
  const std::span<const Run> older_runs_;
  // The live keys of the samples of older_runs_, in ascending order.
  std::vector<WatchedKey> watched_keys_;
  size_t next_watched_index_ = 0;
  std::mt19937_64 generator_;
  std::vector<DrawnRow> drawn_rows_;
  uint64_t mean_draw_distance_;
  // These two count the bytes of keys and values.
  uint64_t offset_ = 0;
  uint64_t next_draw_offset_ = 0;
};

// Updates the sample of `run` for `newer_runs`, which it reads from the disk.
void update_sample_from_disk(Run& run, std::span<const Run> newer_runs);

}  // namespace tideline
