#include "storage/store/garbage_tracking.h"

#include <algorithm>

namespace tideline {
namespace {

// A sample has about half this many rows or more, unless its run is small. The manifest stores their keys.
constexpr size_t kMaxSampleRowCount = 64;
constexpr uint64_t kInitialDrawDistance = 4096;

KeyProbe make_probe(std::string_view key) { return {kItemTree, key, hash_bytes(key)}; }

bool contains_key(const Run& run, std::string_view key) {
  return run.find_value(make_probe(key)).has_value();
}

void erase_live_keys(Run& run, absl::FunctionRef<bool(const std::string&)> is_replaced) {
  RunSample sample = *run.sample;
  if (std::erase_if(sample.live_keys, is_replaced) > 0)
    run.sample = std::make_shared<const RunSample>(std::move(sample));
}

}  // namespace

RunSampler::RunSampler(std::span<const Run> older_runs, uint64_t seed)
    : older_runs_(older_runs), generator_(seed), mean_draw_distance_(kInitialDrawDistance) {
  for (const Run& run : older_runs) {
    for (const std::string& key : run.sample->live_keys) watched_keys_.push_back({key});
  }
  std::ranges::sort(watched_keys_, {}, &WatchedKey::key);
  advance_draw_offset();
}

bool RunSampler::may_older_run_contain_key(std::string_view key) const {
  const KeyProbe probe = make_probe(key);
  return std::ranges::any_of(older_runs_, [&](const Run& run) { return run.may_contain_key(probe); });
}

void RunSampler::pass_watched_keys(std::string_view key) {
  for (; next_watched_index_ < watched_keys_.size(); ++next_watched_index_) {
    WatchedKey& watched_key = watched_keys_[next_watched_index_];
    if (is_key_less(key, watched_key.key)) {
      next_watched_prefix_ = load_key_prefix(watched_key.key);
      return;
    }
    watched_key.is_replaced = watched_key.key == key;
  }
  next_watched_prefix_ = UINT64_MAX;
}

// The run's size is not known in advance, so a full sample loses one row of each pair, and halves its rate.
void RunSampler::draw_row(std::string_view key, bool is_tombstone) {
  drawn_rows_.push_back({std::string(key), is_tombstone});
  if (drawn_rows_.size() == kMaxSampleRowCount) {
    for (size_t index = 0; index < kMaxSampleRowCount / 2; ++index) {
      std::swap(drawn_rows_[index], drawn_rows_[2 * index + generator_() % 2]);
    }
    drawn_rows_.resize(kMaxSampleRowCount / 2);
    mean_draw_distance_ *= 2;
  }
  advance_draw_offset();
}

// A fixed distance could match a period of the rows.
void RunSampler::advance_draw_offset() { next_draw_offset_ += 1 + generator_() % (2 * mean_draw_distance_); }

RunSample RunSampler::make_sample() const {
  RunSample sample{static_cast<uint32_t>(drawn_rows_.size()), {}};
  for (const DrawnRow& row : drawn_rows_) {
    if (!row.is_tombstone) sample.live_keys.push_back(row.key);
  }
  return sample;
}

void RunSampler::update_sample(Run& older_run, const Run& new_run) const {
  erase_live_keys(older_run, [&](std::string_view key) {
    const auto entry = std::ranges::lower_bound(watched_keys_, key, {}, &WatchedKey::key);
    return entry != watched_keys_.end() && entry->key == key ? entry->is_replaced
                                                             : contains_key(new_run, key);
  });
}

void update_sample_from_disk(Run& run, std::span<const Run> newer_runs) {
  erase_live_keys(run, [&](std::string_view key) {
    return std::ranges::any_of(newer_runs,
                               [&](const Run& newer_run) { return contains_key(newer_run, key); });
  });
}

}  // namespace tideline
