// The life of decided writes at a leader. They enter the overlay at once, where later transactions build on
// them. When their dependencies settle, they are resolved or rolled back, and the log says which. Resolved
// writes leave the overlay once the store has them.
#pragma once

#include <absl/container/fixed_array.h>

#include <deque>
#include <memory>
#include <span>

#include "protocol/execution/overlay.h"
#include "protocol/records/epoch_builder.h"

namespace tideline {

class WriteSets;

// The writes of one transaction on one shard.
struct WriteSet final : DurabilityWaiter, ListHook<WriteSet>, RoundTripLived {
  WriteSet(WriteSets& owner, size_t max_write_count) : owner(owner), storage(max_write_count) {}
  ~WriteSet() override;
  void on_settled(Durability durability) override;
  std::span<Write> get_writes() { return {storage.data(), write_count}; }

  WriteSets& owner;
  RecordId record = 0;
  Time installed_at;
  // The shards that the transaction touched, as a one-word Bloom filter. It only feeds a counter.
  uint64_t touched_shards = ~uint64_t{0};
  bool is_confirmed = false;
  size_t write_count = 0;
  absl::FixedArray<Write, 4> storage;
  // Holds the bytes of the values.
  SmallBytes<92> bytes;
};

inline uint64_t get_shard_bit(ShardId shard) { return uint64_t{1} << (shard % 64); }

class WriteSets {
 public:
  WriteSets(Context& context, Overlay& overlay, EpochBuilder& builder)
      : context_(context), overlay_(overlay), builder_(builder) {}
  ~WriteSets();

  // Logs and installs the rows of `record`, which always has its effects. If there are none or they are
  // already lost, it only closes record.prepare.
  void install_writes(WritesRecord record, uint64_t touched_shards);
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
  size_t get_unresolved_bytes() const { return unresolved_bytes_ + unresolved_count_ * sizeof(WriteSet); }

  // Merges the dependencies of the deltas that follow the key's last other write into `dependencies`.
  void observe_deltas(Key& key, DependencyVector& dependencies);
  // For DependencyMode::kPerShard: merges the dependencies of all unresolved writes into `dependencies`.
  void observe_all(DependencyVector& dependencies);

 private:
  friend struct WriteSet;
  struct ResolvedSet {
    // The epoch of its ResolveRecord.
    EpochIndex index = 0;
    std::unique_ptr<WriteSet> set;
  };

  std::unique_ptr<WriteSet> create_set(const WritesRecord& record);
  void link_set(std::unique_ptr<WriteSet> set, RecordId id);
  void settle_set(WriteSet& set, Durability durability);
  void roll_back(WriteSet& set);
  bool can_resolve(WriteSet& set);
  void resolve_set(WriteSet& set);
  // Queues the confirmed sets that may have waited for a write of `key`.
  void queue_successors(Key& key, bool include_all_deltas);

  Context& context_;
  Overlay& overlay_;
  EpochBuilder& builder_;
  RowExpander row_expander_;
  std::string value_bytes_;
  // These three own the sets.
  IntrusiveList<WriteSet, WriteSet> unresolved_;
  IntrusiveList<WriteSet, WriteSet> queued_;
  std::deque<ResolvedSet> resolved_;
  uint64_t unresolved_count_ = 0;
  size_t unresolved_bytes_ = 0;
  DependencyVector shard_dependencies_;
};

}  // namespace tideline
