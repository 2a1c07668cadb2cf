#include "archive/feed/assembler.h"

#include <algorithm>

namespace tideline::archive {

void Assembler::add_update(ShardId shard, ShardUpdate update) {
  for (TransactionPart& part : update.parts) add_part(shard, std::move(part));
  resolved_clocks_[shard] = update.resolved_clock;
  for (const auto& [child, clock] : update.split_clocks) {
    if (child >= resolved_clocks_.size()) missing_split_clocks_[child] = clock;
  }
  // A participant that only read has no part.
  for (StampQueue& stamps = waiting_stamps_[shard];
       !stamps.empty() && std::get<0>(stamps.top()) <= update.resolved_clock; stamps.pop()) {
    const auto bucket = buckets_.find(std::get<0>(stamps.top()) / kBucketClockCount);
    if (bucket == buckets_.end()) continue;
    PartialTable& partials = bucket->second.partial_transactions;
    if (const auto entry = partials.find(stamps.top()); entry != partials.end())
      review_partial(bucket->second, entry);
  }
}

void Assembler::add_shard() {
  missing_split_clocks_.erase(static_cast<ShardId>(resolved_clocks_.size()));
  resolved_clocks_.push_back(resolved_clock_);
}

void Assembler::add_part(ShardId shard, TransactionPart part) {
  const Stamp stamp = part.transaction.get_stamp();
  Bucket& bucket = buckets_[stamp.clock / kBucketClockCount];
  if (shard == stamp.decider && part.participants.empty())
    return complete_transaction(bucket, std::move(part.transaction));

  const auto [entry, is_new] = bucket.partial_transactions.try_emplace(make_stamp_key(stamp));
  PartialTransaction& partial = entry->second;
  if (is_new) {
    partial.transaction = std::move(part.transaction);
    partial.expected_shards = {stamp.decider};
  } else {
    memory_bytes_ -= partial.transaction.get_memory_bytes();
    partial.transaction.add_part(part.transaction);
  }
  memory_bytes_ += partial.transaction.get_memory_bytes();
  partial.reported_shards.push_back(shard);
  partial.expected_shards.insert(partial.expected_shards.end(), part.participants.begin(),
                                 part.participants.end());
  review_partial(bucket, entry);
}

void Assembler::review_partial(Bucket& bucket, PartialTable::iterator entry) {
  PartialTransaction& partial = entry->second;
  const uint64_t clock = partial.transaction.get_stamp().clock;
  for (const ShardId shard : partial.expected_shards) {
    const bool has_resolved_clock = shard < resolved_clocks_.size() && resolved_clocks_[shard] >= clock;
    if (!has_resolved_clock && std::ranges::count(partial.reported_shards, shard) == 0)
      return waiting_stamps_[shard].push(entry->first);
  }
  memory_bytes_ -= partial.transaction.get_memory_bytes();
  complete_transaction(bucket, std::move(partial.transaction));
  bucket.partial_transactions.erase(entry);
}

void Assembler::complete_transaction(Bucket& bucket, FeedTransaction transaction) {
  // It was rolled back, or its guards skipped all writes.
  if (transaction.get_changes().empty()) return;
  memory_bytes_ += transaction.get_memory_bytes();
  next_step_.whole.push_back(transaction);
  bucket.whole_transactions.push_back(std::move(transaction));
}

FeedStep Assembler::take_step() {
  FeedStep step = std::exchange(next_step_, {});
  step.resolved_clock = std::ranges::min(resolved_clocks_);
  for (const auto& [child, clock] : missing_split_clocks_)
    step.resolved_clock = std::min(step.resolved_clock, clock);
  if (std::exchange(resolved_clock_, step.resolved_clock) != step.resolved_clock) take_resolved(step.ordered);
  for (const FeedTransaction& transaction : step.ordered)
    step.ordered_bytes += transaction.get_memory_bytes();
  memory_bytes_ -= step.ordered_bytes;
  step.unresolved_bytes = memory_bytes_;
  step.whole.shrink_to_fit();
  step.ordered.shrink_to_fit();
  return step;
}

void Assembler::take_resolved(std::vector<FeedTransaction>& ordered) {
  const auto get_key = [](const FeedTransaction& entry) { return make_stamp_key(entry.get_stamp()); };
  const auto is_unresolved = [&](const FeedTransaction& entry) {
    return entry.get_stamp().clock > resolved_clock_;
  };
  const uint64_t last_number = resolved_clock_ / kBucketClockCount;
  for (auto bucket = buckets_.begin(); bucket != buckets_.end() && bucket->first <= last_number; ++bucket) {
    std::vector<FeedTransaction>& whole = bucket->second.whole_transactions;
    const auto resolved = std::partition(whole.begin(), whole.end(), is_unresolved);
    std::ranges::sort(resolved, whole.end(), {}, get_key);
    ordered.insert(ordered.end(), std::move_iterator(resolved), std::move_iterator(whole.end()));
    whole.erase(resolved, whole.end());
  }
  buckets_.erase(buckets_.begin(), buckets_.lower_bound(last_number));
}

}  // namespace tideline::archive
