// Derives, from the publications and cut tables of all shards, which positions are durable and which are
// lost. Every worker has its own tracker, and all reach the same results without coordination.
#pragma once

#include <bitset>
#include <span>
#include <utility>
#include <vector>

#include "base/time.h"
#include "protocol/durability/dependency_vector.h"
#include "protocol/durability/publication_set.h"
#include "protocol/intrusive_list.h"
#include "protocol/records/term_history.h"
#include "protocol/status.h"

namespace tideline {

enum class Durability : uint8_t { kPending, kDurable, kLost };

// The cuts of all terms before `term`, according to the log of that term's leader.
struct CutTable {
  // Returns the last epoch of `earlier_term`, or none if the log has no epoch of it.
  std::optional<EpochIdentity> find_last_epoch(Term earlier_term) const;
  // True if `epoch`, which is durable unless its index is 0, cannot be of the history of this table, which
  // has taken effect.
  bool contradicts_epoch(const EpochIdentity& epoch) const;

  Term term = 0;
  std::vector<Cut> cuts;
  // The ids of `term`, and of the term of each cut.
  TermId term_id = 0;
  std::vector<TermId> cut_term_ids;

  TIDELINE_FIELDS(term, cuts, term_id, cut_term_ids)
};

// Waits until all of `dependencies` are durable or one is lost. Destroying it cancels the wait.
class DurabilityWaiter : public ListHook<DurabilityWaiter> {
 public:
  virtual ~DurabilityWaiter() = default;
  // May destroy the waiter.
  virtual void on_settled(Durability durability) = 0;

  DependencyVector dependencies;
  // The shard of the entry that it has waited for last.
  ShardId awaited_shard = 0;
};

class DurabilityTracker {
 public:
  explicit DurabilityTracker(size_t shard_count) : shards_(shard_count) {}
  void reserve_shards(size_t shard_count) { shards_.resize(std::max(shard_count, shards_.size())); }

  // The voter in `slot` has synced `position`, which is in its current term.
  void record_publication(VoterSlot slot, const Position& position);
  // A leader or the node's PacketRouter reports that `position` is durable.
  void record_watermark(const Position& position);
  // Ignores the shards from `shard_count` on.
  void record_watermarks(std::span<const Position> positions, size_t shard_count);
  // A table takes effect once an epoch of its term is known to be durable, which `is_final` asserts.
  void record_cut_table(ShardId shard, CutTable table, bool is_final);

  // Compares a leader's watermark with what is known to be durable.
  void compare_watermark(ShardId shard, const EpochIdentity& watermark);
  // Returns a shard for which a watermark or a table has shown another history than the tracker's, as after a
  // restore of the other nodes. The tracker would misjudge the positions of that history.
  std::optional<ShardId> get_contradicted_shard() const { return contradicted_shard_; }

  Durability classify_position(const Position& position) const {
    // It may be that of a child that this worker has yet to learn of.
    if (position.shard >= shards_.size()) [[unlikely]]
      return position.shard < kMaxShardCount ? Durability::kPending : Durability::kLost;
    const ShardState& state = shards_[position.shard];
    if (position.term != state.term) return classify_other_term(state, position);
    return position.index <= state.watermark ? Durability::kDurable : Durability::kPending;
  }
  // Removes the durable entries of `vector`, and classifies it as a whole.
  Durability prune_vector(DependencyVector& vector) const;

  // on_settled is called from notify_waiters, never from watch_dependencies.
  void watch_dependencies(DurabilityWaiter& waiter);
  void notify_waiters(Time now);
  bool has_notifications() const { return !ready_.empty() || notified_table_count_ != table_count_; }

  // Returns the highest index of `term` that is known to be durable through its watermark, or 0.
  EpochIndex get_watermark(ShardId shard, Term term) const;
  LogEnd get_durable_end(ShardId shard) const { return {shards_[shard].term, shards_[shard].watermark}; }
  // Returns the highest position that any replica is known to have synced.
  Position get_last_publication(ShardId shard) const;
  const CutTable& get_final_table(ShardId shard) const { return shards_[shard].final_table; }
  // Returns when the watermark of `shard` last advanced, or something began to wait for it.
  Time get_last_progress(ShardId shard) const {
    return shard < shards_.size() ? shards_[shard].last_progress : now_;
  }
  bool is_missing_cut_table(ShardId shard) const;
  // Grows whenever a table takes effect, which is the only way in which positions become lost.
  uint64_t get_table_count() const { return table_count_; }
  void describe_shard(ShardId shard, Time now, ShardView& view) const;

 private:
  using WaiterList = IntrusiveList<DurabilityWaiter, DurabilityWaiter>;
  // More than the epochs of a round trip. A waiter for a later epoch is classified once per turn.
  static constexpr size_t kBucketCount = 256;

  struct alignas(64) Bucket {
    WaiterList waiters;
    // For prefetching and counting. It includes cancelled waiters.
    absl::InlinedVector<const DurabilityWaiter*, 5> addresses;
  };

  // A new watermark that nothing waits for touches only the first cache line.
  struct alignas(64) ShardState {
    // The highest term with a durable epoch, and that term's watermark.
    Term term = 0;
    EpochIndex watermark = 0;
    // When the watermark last advanced, or something began to wait for it.
    Time last_progress;
    // A timing wheel: a position's bucket is its index modulo kBucketCount. It is allocated at its first use.
    std::bitset<kBucketCount> used_buckets;
    std::vector<Bucket> buckets;
    Position last_awaited;
    PublicationSet publications;
    CutTable final_table;
    // The last watermark of final_table.term, once `term` is higher.
    EpochIndex final_watermark = 0;
    CutTable announced_table;
  };

  static Durability classify_other_term(const ShardState& state, const Position& position);
  static void begin_term(ShardState& state, Term term);
  void apply_announced_table(ShardId shard);
  // Makes the waiters of the indexes in (`begin`, `end`] ready.
  void release_buckets(ShardState& state, EpochIndex begin = 0, EpochIndex end = kBucketCount);
  // Files `waiter`, whose entries are pending, under the one that is likely to be durable last.
  void enqueue_waiter(DurabilityWaiter& waiter);

  std::vector<ShardState> shards_;
  // Waiters that must be classified again.
  WaiterList ready_;
  uint64_t table_count_ = 0;
  // The value of table_count_ when all waiters were last classified.
  uint64_t notified_table_count_ = 0;
  Time now_;
  std::optional<ShardId> contradicted_shard_;
};

}  // namespace tideline
