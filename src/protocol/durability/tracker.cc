#include "protocol/durability/tracker.h"

#include <algorithm>

#include "base/prefetch.h"

namespace tideline {
namespace {

// A DurabilityWaiter and the first members of its subclass.
constexpr size_t kWaiterPrefetchBytes = 4 * kCacheLineBytes;

}  // namespace

std::optional<EpochIdentity> CutTable::find_last_epoch(Term earlier_term) const {
  const auto cut = std::ranges::lower_bound(cuts, earlier_term, {}, &Cut::term);
  if (cut == cuts.end() || cut->term != earlier_term) return std::nullopt;
  const auto index = static_cast<size_t>(cut - cuts.begin());
  return EpochIdentity{cut->term, index < cut_term_ids.size() ? cut_term_ids[index] : 0, cut->last_index};
}

bool CutTable::contradicts_epoch(const EpochIdentity& epoch) const {
  if (epoch.term >= term) return epoch.term == term && epoch.term_id != term_id;
  const std::optional<EpochIdentity> last_epoch = find_last_epoch(epoch.term);
  if (!last_epoch) return epoch.index > 0;
  return epoch.term_id != last_epoch->term_id || epoch.index > last_epoch->index;
}

void DurabilityTracker::record_publication(VoterSlot slot, const Position& position) {
  // The state leaves the cache between two ticks.
  prefetch_memory(&shards_[position.shard]);
  if (const std::optional<Position> watermark =
          shards_[position.shard].publications.record_publication(slot, position))
    record_watermark(*watermark);
}

void DurabilityTracker::record_watermark(const Position& position) {
  ShardState& state = shards_[position.shard];
  if (!kIsEarlier({position.shard, state.term, state.watermark}, position)) return;
  state.last_progress = now_;
  if (position.term == state.term)
    return release_buckets(state, std::exchange(state.watermark, position.index), position.index);
  release_buckets(state);
  begin_term(state, position.term);
  state.watermark = position.index;
  apply_announced_table(position.shard);
}

void DurabilityTracker::record_watermarks(std::span<const Position> positions, size_t shard_count) {
  for (const Position& position : positions) {
    if (position.shard < shard_count) prefetch_memory(&shards_[position.shard]);
  }
  for (const Position& position : positions) {
    if (position.shard < shard_count) record_watermark(position);
  }
}

void DurabilityTracker::begin_term(ShardState& state, Term term) {
  if (state.term == state.final_table.term) state.final_watermark = state.watermark;
  state.term = term;
  state.watermark = 0;
}

void DurabilityTracker::compare_watermark(ShardId shard, const EpochIdentity& watermark) {
  if (shards_[shard].final_table.contradicts_epoch(watermark)) contradicted_shard_ = shard;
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
  if (is_final && table.term > state.term) begin_term(state, table.term);
  state.announced_table = std::move(table);
  apply_announced_table(shard);
}

void DurabilityTracker::apply_announced_table(ShardId shard) {
  ShardState& state = shards_[shard];
  if (state.announced_table.term != state.term || state.final_table.term == state.term) return;
  if (state.announced_table.contradicts_epoch(
          {state.final_table.term, state.final_table.term_id, state.final_watermark})) {
    contradicted_shard_ = shard;
    return;
  }
  state.final_table = std::exchange(state.announced_table, {});
  ++table_count_;
}

Durability DurabilityTracker::classify_other_term(const ShardState& state, const Position& position) {
  if (position.term >= state.final_table.term) return Durability::kPending;
  const std::optional<EpochIdentity> last_epoch = state.final_table.find_last_epoch(position.term);
  return last_epoch && position.index <= last_epoch->index ? Durability::kDurable : Durability::kLost;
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
  if (const ShardId last_shard = std::prev(waiter.dependencies.end())->shard; last_shard >= shards_.size())
      [[unlikely]]
    reserve_shards(last_shard + 1);
  const auto get_distance = [&](const Position& entry) {
    return entry.index - shards_[entry.shard].watermark;
  };
  const Position& position = *std::ranges::max_element(waiter.dependencies, {}, get_distance);
  waiter.awaited_shard = position.shard;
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
  const ShardState& state = shards_[shard];
  return std::max(state.publications.get_highest_position(), {shard, state.term, state.watermark},
                  kIsEarlier);
}

bool DurabilityTracker::is_missing_cut_table(ShardId shard) const {
  return shards_[shard].final_table.term < shards_[shard].term;
}

void DurabilityTracker::describe_shard(ShardId shard, Time now, ShardView& view) const {
  const ShardState& state = shards_[shard];
  view.durable_index = state.watermark;
  for (size_t index = 0; index < state.buckets.size(); ++index) {
    if (state.used_buckets[index] && !state.buckets[index].waiters.empty())
      view.waiter_count += state.buckets[index].addresses.size();
  }
  if (view.waiter_count > 0) view.stalled_for = now - state.last_progress;
}

}  // namespace tideline
