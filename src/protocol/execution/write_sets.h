// The life of decided writes at a leader. They enter the overlay at once, where later transactions build on
// them. When their dependencies settle, they are resolved or rolled back, and the log says which. Resolved
// writes leave the overlay once the store has them.
//
// Writes that depend on no other shard are resolved at once. Every later transaction of this leader takes a
// later position, so it depends on them anyway, and if they are lost, so is this leader.
#pragma once

#include <memory>

#include "base/object_memory.h"
#include "base/ring_queue.h"
#include "protocol/execution/overlay.h"
#include "protocol/records/epoch_builder.h"
#include "protocol/records/row_expander.h"

namespace tideline {

class WriteSets;

// The writes of one transaction on one shard. Once it is resolved, it has deferral.delta_results in any case.
struct WriteSet final : WriteSource, ListHook<WriteSet>, DeferredKeys, ArenaAllocated<WriteSet> {
  WriteSet(WriteSets& owner, RecordId record, size_t effect_bytes);
  ~WriteSet() override;
  void on_settled(Durability durability) override;
  Contents get_contents() const override;
  void create_keys() override;

  WriteSets& owner;
  // Empty while the keys are deferred. Its capacity is reserved, so the writes do not move.
  ArenaVector<Write, WriteSet> writes;
  // The bytes of the values of `writes`. While the keys are deferred, the effects from which create_keys
  // makes `writes`.
  ArenaBytes<WriteSet> value_bytes;
  // Replaces value_bytes in a large set.
  std::unique_ptr<ByteBuffer> large_value_bytes;
  // The rest of what create_keys needs. The outcome is kCommitted.
  ArenaBytes<WriteSet> deferred_results;
  Stamp deferred_stamp;
  uint32_t deferred_effect_count = 0;
  uint32_t memory_bytes;
  // Its part of WriteSets::get_unresolved_bytes. memory_bytes grows if deferred keys are created.
  uint32_t unresolved_bytes = 0;
  // It waits to be resolved.
  bool is_confirmed = false;
  bool is_resolved = false;
  // The shards that the transaction touched, as a one-word Bloom filter. It only feeds a counter.
  uint64_t touched_shards = ~uint64_t{0};
};

inline uint64_t get_shard_bit(ShardId shard) { return uint64_t{1} << (shard % 64); }

class WriteSets {
 public:
  WriteSets(const WorkerClock& clock, DurabilityTracker& tracker, Counters& counters, Overlay& overlay,
            EpochBuilder& builder)
      : clock_(clock), tracker_(tracker), counters_(counters), overlay_(overlay), builder_(builder) {}
  ~WriteSets();

  // Logs and installs the rows of `record`, which always has its effects. If there are none or they are
  // already lost, it only closes record.prepare. `key_deferral` may be null. `may_have_blocked_writes` is
  // Evaluation::has_blocked_writes, if that is current.
  void install_writes(WritesRecord& record, const KeyDeferral* key_deferral, uint64_t touched_shards,
                      bool may_have_blocked_writes = true);
  // For a new leader: installs an open record, and a row that is resolved in an epoch that is not applied.
  void restore_record(RecordId id, const WritesRecord& record);
  void restore_resolved_row(const RowKey& key, const Value& value, EpochIndex resolved_index);

  // Queues the confirmed writes that waited for `key` to load.
  void on_key_loaded(Key& key) { queue_successors(key, true); }
  // Resolves the confirmed sets. Doing so in batches overlaps their cache misses.
  void resolve_queued_sets();
  bool has_queued_sets() const { return !queued_.empty(); }
  // Removes the writes that are resolved up to `applied_index` from the overlay.
  void evict_writes(EpochIndex applied_index);
  uint64_t get_unresolved_count() const { return unresolved_count_; }
  size_t get_unresolved_bytes() const { return unresolved_bytes_; }
  size_t get_memory_bytes() const { return memory_bytes_; }

 private:
  friend struct WriteSet;
  struct ResolvedSet {
    // The epoch of its ResolveRecord.
    EpochIndex index = 0;
    std::unique_ptr<WriteSet> set;
  };

  struct RowBuffers {
    RowExpander expander;
    ByteBuffer bytes;
  };

  // True if `effect` is a write that could not resolve before the present writes of its key.
  bool follows_unresolved_write(const Effect& effect, uint64_t partition_hash);
  void install_record(WritesRecord& record, const KeyDeferral* key_deferral, uint64_t touched_shards);
  // Adds the rows to the overlay.
  void create_writes(WriteSet& set, const EffectList& effects, const Verdict& verdict, RowBuffers& buffers);
  void await_durability(std::unique_ptr<WriteSet> set, const DependencyVector& dependencies);
  bool is_confirmed_with_epoch(const WritesRecord& record) const;
  void settle_set(WriteSet& set, Durability durability);
  void roll_back(WriteSet& set);
  bool can_resolve(WriteSet& set);
  // Moves the writes into the bases of their keys. The caller logs the delta results in the open epoch.
  void resolve_set(WriteSet& set);
  // Queues the confirmed sets that may have waited for a write of `key`.
  void queue_successors(Key& key, bool include_all_deltas);

  const WorkerClock& clock_;
  DurabilityTracker& tracker_;
  Counters& counters_;
  Overlay& overlay_;
  EpochBuilder& builder_;
  RowBuffers buffers_;
  // Adding the rows of one set can create the keys of deferred ones, which use these.
  RowBuffers deferred_buffers_;
  size_t memory_bytes_ = 0;
  // Owns the sets that wait for their dependencies, or for an earlier write of one of their keys.
  IntrusiveList<WriteSet, WriteSet> unresolved_;
  // Owns the confirmed sets that resolve_queued_sets will try.
  IntrusiveList<WriteSet, WriteSet> queued_;
  // Owns the sets that the store has not applied yet.
  RingQueue<ResolvedSet> resolved_;
  uint64_t unresolved_count_ = 0;
  size_t unresolved_bytes_ = 0;
};

}  // namespace tideline
