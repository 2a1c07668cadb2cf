#include "archive/feed/assembler.h"

#include <algorithm>

namespace tideline::archive {

void Assembler::add_update(ShardId shard, ShardUpdate update) {
  for (TransactionPart& part : update.parts) add_part(shard, std::move(part));
  resolved_clocks_[shard] = update.resolved_clock;
  for (const auto& [child, clock] : update.split_clocks) {
    if (child >= resolved_clocks_.size()) missing_split_clocks_[child] = clock;
  }
}

void Assembler::add_shard() {
  missing_split_clocks_.erase(static_cast<ShardId>(resolved_clocks_.size()));
  resolved_clocks_.push_back(resolved_clock_);
}

void Assembler::add_part(ShardId shard, TransactionPart part) {
  const Stamp stamp = part.transaction.stamp;
  if (shard == stamp.decider && part.participants.empty())
    return complete_transaction(std::move(part.transaction));

  const auto [entry, is_new] = partial_transactions_.try_emplace(make_stamp_key(stamp));
  PartialTransaction& partial = entry->second;
  FeedTransaction& transaction = partial.transaction;
  if (is_new) {
    transaction = std::move(part.transaction);
    partial.expected_shards = {stamp.decider};
  } else {
    memory_bytes_ -= transaction.get_memory_bytes();
    transaction.changes += part.transaction.changes;
    if (transaction.request_id.empty()) transaction.request_id = std::move(part.transaction.request_id);
  }
  partial.reported_shards.push_back(shard);
  partial.expected_shards.insert(partial.expected_shards.end(), part.participants.begin(),
                                 part.participants.end());
  if (is_whole(partial)) {
    complete_transaction(std::move(transaction));
    partial_transactions_.erase(entry);
  } else {
    memory_bytes_ += transaction.get_memory_bytes();
  }
}

bool Assembler::is_whole(const PartialTransaction& partial) const {
  return std::ranges::all_of(partial.expected_shards, [&](ShardId shard) {
    return (shard < resolved_clocks_.size() && resolved_clocks_[shard] >= partial.transaction.stamp.clock) ||
           std::ranges::count(partial.reported_shards, shard) > 0;
  });
}

void Assembler::complete_transaction(FeedTransaction transaction) {
  // It was rolled back, or its guards skipped all writes.
  if (transaction.changes.empty()) return;
  memory_bytes_ += transaction.get_memory_bytes();
  next_step_.memory_bytes += transaction.get_memory_bytes();
  const uint64_t clock = transaction.stamp.clock;
  next_step_.whole.push_back({clock, std::make_shared<const FeedTransaction>(std::move(transaction))});
  unresolved_transactions_.push_back(next_step_.whole.back());
}

FeedStep Assembler::take_step() {
  // A participant that only read has no part.
  for (auto entry = partial_transactions_.begin(); entry != partial_transactions_.end();) {
    const auto current_entry = entry++;
    if (!is_whole(current_entry->second)) continue;
    memory_bytes_ -= current_entry->second.transaction.get_memory_bytes();
    complete_transaction(std::move(current_entry->second.transaction));
    partial_transactions_.erase(current_entry);
  }

  FeedStep step = std::exchange(next_step_, {});
  step.resolved_clock = std::ranges::min(resolved_clocks_);
  for (const auto& [child, clock] : missing_split_clocks_)
    step.resolved_clock = std::min(step.resolved_clock, clock);
  if (std::exchange(resolved_clock_, step.resolved_clock) == step.resolved_clock) return step;
  const auto resolved =
      std::partition(unresolved_transactions_.begin(), unresolved_transactions_.end(),
                     [&](const SharedTransaction& entry) { return entry.clock > resolved_clock_; });
  step.ordered.assign(std::move_iterator(resolved), std::move_iterator(unresolved_transactions_.end()));
  unresolved_transactions_.erase(resolved, unresolved_transactions_.end());
  std::ranges::sort(step.ordered, [](const SharedTransaction& left, const SharedTransaction& right) {
    if (left.clock != right.clock) return left.clock < right.clock;
    return make_stamp_key(left.transaction->stamp) < make_stamp_key(right.transaction->stamp);
  });
  for (const SharedTransaction& entry : step.ordered) memory_bytes_ -= entry.transaction->get_memory_bytes();
  return step;
}

}  // namespace tideline::archive
