#include "protocol/durability/tracker.h"

#include <algorithm>

#include "base/prefetch.h"

namespace tideline {
namespace {

// A DurabilityWaiter and the first members of its subclass.
constexpr size_t kWaiterPrefetchBytes = 4 * kCacheLineBytes;

// A function object, so that the algorithms inline it.
constexpr auto kIsEarlier = [](const Position& left, const Position& right) {
  return left.term != right.term ? left.term < right.term : left.index < right.index;
};

}  // namespace

void DurabilityTracker::record_publication(int replica_index, const Position& position) {
  auto& publications = shards_[position.shard].publications;
  if (!kIsEarlier(publications[replica_index], position)) return;
  publications[replica_index] = position;
  if (is_planted(PlantedBug::confirm_on_one_copy)) record_watermark(position);
  for (int other = 0; other < kReplicaCount; ++other) {
    if (other == replica_index || publications[other].term != position.term) continue;
    record_watermark({position.shard, position.term, std::min(position.index, publications[other].index)});
  }
}

void DurabilityTracker::record_watermark(const Position& position) {
  ShardState& state = shards_[position.shard];
  if (!kIsEarlier({position.shard, state.term, state.watermark}, position)) return;
  if (position.term == state.term) {
    release_buckets(state, state.watermark, position.index);
  } else {
    release_buckets(state);
  }
  state.term = position.term;
  state.watermark = position.index;
  state.last_progress = now_;
  apply_announced_table(state);
}

void DurabilityTracker::release_buckets(ShardState& state, EpochIndex begin, EpochIndex end) {
  if (state.used_buckets.none()) return;
  for (EpochIndex offset = 1; offset <= std::min<EpochIndex>(end - begin, kBucketCount); ++offset) {
    const size_t index = (begin + offset) % kBucketCount;
    if (!state.used_buckets[index]) continue;
    state.used_buckets[index] = false;
    Bucket& bucket = state.buckets[index];
    for (const DurabilityWaiter* waiter : bucket.addresses) prefetch_bytes(waiter, kWaiterPrefetchBytes);
    // Unlike clear, this keeps the capacity.
    bucket.addresses.erase(bucket.addresses.begin(), bucket.addresses.end());
    ready_.splice(ready_.end(), bucket.waiters);
  }
}

void DurabilityTracker::record_cut_table(ShardId shard, CutTable table, bool is_final) {
  ShardState& state = shards_[shard];
  // The table of a later term must not be replaced: its leader announces it only once.
  if (table.term < std::max(state.term, state.announced_table.term) || table.term <= state.final_table.term)
    return;
  if (is_final && table.term > state.term) {
    state.term = table.term;
    state.watermark = 0;
  }
  state.announced_table = std::move(table);
  apply_announced_table(state);
}

void DurabilityTracker::apply_announced_table(ShardState& state) {
  if (state.announced_table.term != state.term || state.final_table.term == state.term) return;
  state.final_table = std::exchange(state.announced_table, {});
  ++table_count_;
}

Durability DurabilityTracker::classify_other_term(const ShardState& state, const Position& position) {
  if (position.term >= state.final_table.term) return Durability::kPending;
  const std::vector<Cut>& cuts = state.final_table.cuts;
  const auto cut = std::lower_bound(cuts.begin(), cuts.end(), position.term,
                                    [](const Cut& entry, Term term) { return entry.term < term; });
  const bool is_kept = cut != cuts.end() && cut->term == position.term && position.index <= cut->last_index;
  return is_kept ? Durability::kDurable : Durability::kLost;
}

Durability DurabilityTracker::prune_vector(DependencyVector& vector) const {
  bool is_lost = false;
  vector.erase_if([&](const Position& position) {
    const Durability durability = classify_position(position);
    is_lost |= durability == Durability::kLost;
    return durability == Durability::kDurable;
  });
  if (is_lost) return Durability::kLost;
  return vector.is_empty() ? Durability::kDurable : Durability::kPending;
}

void DurabilityTracker::watch_dependencies(DurabilityWaiter& waiter) {
  waiter.unlink();
  if (prune_vector(waiter.dependencies) == Durability::kPending) {
    enqueue_waiter(waiter);
  } else {
    ready_.push_back(waiter);
  }
}

void DurabilityTracker::enqueue_waiter(DurabilityWaiter& waiter) {
  const auto get_distance = [&](const Position& entry) {
    return entry.index - shards_[entry.shard].watermark;
  };
  const Position& position = *std::ranges::max_element(waiter.dependencies, {}, get_distance);
  ShardState& state = shards_[position.shard];
  if (!kIsEarlier({position.shard, state.term, state.watermark}, state.last_awaited))
    state.last_progress = now_;
  state.last_awaited = std::max(state.last_awaited, position, kIsEarlier);
  if (state.buckets.empty()) state.buckets = std::vector<Bucket>(kBucketCount);
  state.used_buckets[position.index % kBucketCount] = true;
  Bucket& bucket = state.buckets[position.index % kBucketCount];
  bucket.waiters.push_back(waiter);
  bucket.addresses.push_back(&waiter);
}

void DurabilityTracker::notify_waiters(Time now) {
  now_ = now;
  if (std::exchange(notified_table_count_, table_count_) != table_count_) {
    // A waiter is filed under one entry, and any of its other entries may just have been lost. When a node
    // fails, the tables of all its shards arrive together, and one pass serves them all.
    for (ShardState& shard : shards_) release_buckets(shard);
  }
  while (!ready_.empty()) {
    DurabilityWaiter& waiter = ready_.front();
    ready_.pop_front();
    const Durability durability = prune_vector(waiter.dependencies);
    if (durability == Durability::kPending) {
      enqueue_waiter(waiter);
    } else {
      waiter.on_settled(durability);
    }
  }
}

EpochIndex DurabilityTracker::get_watermark(ShardId shard, Term term) const {
  return shards_[shard].term == term ? shards_[shard].watermark : 0;
}

Position DurabilityTracker::get_last_publication(ShardId shard) const {
  const auto& publications = shards_[shard].publications;
  return *std::max_element(publications.begin(), publications.end(), kIsEarlier);
}

bool DurabilityTracker::is_missing_cut_table(ShardId shard) const {
  return shards_[shard].final_table.term < shards_[shard].term;
}

void DurabilityTracker::describe_shard(ShardId shard, Time now, ShardView& view) const {
  const ShardState& state = shards_[shard];
  view.durable_index = state.watermark;
  for (const Bucket& bucket : state.buckets) {
    if (!bucket.waiters.empty()) view.waiter_count += bucket.addresses.size();
  }
  if (view.waiter_count > 0) view.stalled_for = now - state.last_progress;
}

}  // namespace tideline
