// Keeps the RunSamples of a store's item runs current, at the cost of one comparison for each written row.
// journal/decisions/garbage-collection.md explains the design.
#pragma once

#include <random>
#include <span>

#include "storage/store/version.h"

namespace tideline {

// Samples the rows of a new run, and notices which samples of `older_runs` they replace. All these runs
// belong to one family of items.
class RunSampler {
 public:
  // `older_runs` must outlive the sampler.
  RunSampler(std::span<const Run> older_runs, uint64_t seed);

  // Takes the rows in key order. Returns false for a tombstone that no older run can need, which the new run
  // omits.
  bool accept_row(std::string_view key, std::string_view value) {
    const bool is_tombstone = is_tombstone_value(value);
    if (is_tombstone && !may_older_run_contain_key(key)) return false;
    if (load_key_prefix(key) >= next_watched_prefix_) [[unlikely]]
      pass_watched_keys(key);
    offset_ += key.size() + value.size();
    while (next_draw_offset_ <= offset_) [[unlikely]] draw_row(key, is_tombstone);
    return true;
  }

  // These two are for after the last row.
  RunSample make_sample() const;
  // Updates the sample of `older_run` for `new_run`, which holds the accepted rows. It uses the disk only if
  // `older_run` has appeared since the sampler was created.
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

  bool may_older_run_contain_key(std::string_view key) const;
  void pass_watched_keys(std::string_view key);
  void draw_row(std::string_view key, bool is_tombstone);
  void advance_draw_offset();

  const std::span<const Run> older_runs_;
  // The live keys of the samples of older_runs_, in ascending order.
  std::vector<WatchedKey> watched_keys_;
  size_t next_watched_index_ = 0;
  // At most the load_key_prefix of that watched key.
  uint64_t next_watched_prefix_ = 0;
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
