#include "storage_sim/model/shard_history.h"

#include <algorithm>

#include "model/limits.h"

namespace tideline::storage_sim {

ShardHistory::ShardHistory(Random& random, const BytePool& pool, size_t byte_budget)
    : random_(random),
      pool_(pool),
      max_payload_bytes_(random.draw_element<size_t>({30, 5000, 5000, 30'000})),
      generator_(random, pool, byte_budget) {}

std::string ShardHistory::get_checkpoint_metadata(EpochIndex index) const {
  if (index == 0) return {};
  // Now and then it exceeds a snapshot chunk.
  const size_t size = index % 251 == 0 ? kMaxValueBytes : index % 5 * index % 300;
  return std::string(pool_.get_slice(size, get_epoch(index).rows_hash + index));
}

void ShardHistory::commit_epoch() {
  const EpochIndex index = epochs_.size();
  CommittedEpoch& committed = epochs_.emplace_back(CommittedEpoch{make_epoch(index)});
  generator_.generate_writes(rows_, [&](const RowKey& key, const Value& value) {
    const RowKey owned_key = rows_.add_write(index, key, value);
    committed.writes.push_back({owned_key, value, clocks_.add_write(index, owned_key, value)});
  });
  if (expiry_.advance_horizons(index, ClockHistory::get_logged_clock(index),
                               generator_.get_last_stamp_number()))
    committed.expired_row_count = rows_.apply_horizons(index);
  committed.rows_hash = rows_.get_rows_hash();
  committed.has_digest = random_.draw_chance(1);
}

// The log and the store treat a payload as opaque, so it need not contain the writes.
Epoch ShardHistory::make_epoch(EpochIndex index) {
  const size_t size =
      random_.draw_bool(0.0001) ? kMaxTransactionBytes : random_.draw_index(max_payload_bytes_);
  std::string payload;
  while (payload.size() < size) {
    payload += pool_.get_slice(std::min(size - payload.size(), kMaxValueBytes), random_.draw_bits());
  }
  const auto term = static_cast<Term>(epochs_by_term_.size() + 1);
  return epochs_by_term_[term] = {index, term, std::make_shared<const std::string>(std::move(payload))};
}

bool ShardHistory::is_committed(const Epoch& epoch) const {
  return epoch.index > 0 && epoch.index <= get_last_index() &&
         is_same_epoch(epoch, get_epoch(epoch.index).epoch);
}

bool ShardHistory::is_known(const Epoch& epoch) const {
  const auto entry = epochs_by_term_.find(epoch.term);
  return entry != epochs_by_term_.end() && is_same_epoch(epoch, entry->second);
}

std::optional<size_t> ShardHistory::add_digest(EpochIndex index, uint64_t digest) {
  const uint64_t rows_hash = get_epoch(index).rows_hash;
  for (const auto& [other_hash, other_digest] : digests_) {
    if ((other_hash == rows_hash) != (other_digest == digest)) return std::nullopt;
  }
  digests_[rows_hash] = digest;
  return digest_counts_[rows_hash]++;
}

bool is_same_epoch(const Epoch& left, const Epoch& right) {
  return left.index == right.index && left.term == right.term && *left.payload == *right.payload;
}

}  // namespace tideline::storage_sim
