// Serves snapshot reads and pages from one worker's replicas, leaders and followers alike. A read waits until
// its clock is resolved, and touches nothing that a writer uses.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "admission/node_memory.h"
#include "protocol/commit/context.h"
#include "protocol/messages/commit.h"
#include "protocol/messages/snapshot_read.h"
#include "protocol/snapshot/age_tracker.h"
#include "protocol/snapshot/pin_table.h"
#include "protocol/snapshot/snapshot_evaluation.h"

namespace tideline {

// A replica refuses a read whose clock it has not resolved within this time.
constexpr Duration kResolutionTimeout = std::chrono::seconds(3);

class ReadServer {
 public:
  // NodeMemory::snapshot_reads bounds the reads that wait or run.
  ReadServer(const CommitContext& context, NodeMemory& memory);
  ~ReadServer();

  void set_shard_count(size_t shard_count);
  // `state`, `ages` and `reader` must exist until remove_replica.
  void add_replica(ShardId shard, const LogState& state, const AgeTracker& ages, VersionedReader& reader,
                   const bool& is_history_known);
  // Refuses the reads of `shard`, so that their gateways ask another copy.
  void remove_replica(ShardId shard);

  // Returns false if `request` is malformed.
  bool handle_request(ShardId shard, const ReplicaRead& request);
  void handle_lease(NodeId gateway, const PinLease& lease);
  void cancel_reads(NodeId gateway, const CancelledSends& cancelled);

  // Renews the number of operations that run_reads may start, which keeps an iteration short.
  void begin_iteration();
  // Makes the reads ready whose clocks the replicas have resolved since the last call.
  void wake_reads();
  // Starts operations of the ready reads, and takes the results of the stores.
  void run_reads();
  bool has_work() const { return has_ready_reads() && remaining_cost_ > 0; }
  bool has_ready_reads() const { return !ready_ids_.empty(); }
  // Ends the reads and the leases that have expired.
  void on_heartbeat();

  const PinTable& get_pins() const { return pins_; }
  size_t get_read_count() const { return reads_.size(); }

 private:
  struct Read;
  struct Shard;

  Read* find_read(uint64_t id);
  void demand_clock(Shard& shard);
  void set_stalled(Shard& shard, bool is_stalled);
  // Keeps the versions of all replicas while some shard is stalled, whose last clocks stay its newest ones.
  void update_retention();
  // Returns what the partitions of `read` must have resolved, or none if the replica cannot show its age.
  static std::optional<AgeBound> find_required_bound(const Read& read);
  // True if the replica is probably catching up or cut off, so that another copy would answer sooner.
  static bool is_far_behind(const Read& read);
  // Returns why `read` is not resolved.
  static Cause get_lag_cause(const Read& read);
  uint64_t compute_partition_clock(Shard& shard, uint64_t partition_hash) const;
  // False while `read` must wait for more epochs.
  bool is_resolved(Read& read);
  void queue_read(Read& read);
  void choose_clock(Read& read);
  // True if a split has made a child the source of a partition of `read`.
  static bool is_misrouted(const Read& read);
  void advance_read(Read& read);
  void continue_evaluation(Read& read);
  // True if the pool has capacity apart from what `read` itself holds.
  bool may_grow(const Read& read);
  void update_charge(Read& read);
  void start_page(Read& read);
  void finish_store_read(const VersionedResult& result);
  void finish_page(Read& read, const VersionedResult& result);
  void send_reply(const Read& read, const Verdict& verdict);
  void finish_read(Read& read, const Verdict& verdict);
  void refuse_read(Read& read, Cause cause) { finish_read(read, make_abort_answer(cause).verdict); }
  void destroy_read(Read& read);

  const CommitContext& context_;
  MemoryPool& pool_;
  std::atomic<int>& stalled_replica_count_;
  // Null for the shards of other workers.
  std::vector<std::unique_ptr<Shard>> shards_;
  PinTable pins_;
  // The lists of ids here and in the shards may name reads that have ended.
  absl::btree_map<uint64_t, std::unique_ptr<Read>> reads_;
  uint64_t last_id_ = 0;
  std::deque<uint64_t> ready_ids_;
  absl::btree_set<ShardId> waiting_shards_;
  // Those whose stores have been read.
  std::vector<Shard*> polled_shards_;
  std::vector<VersionedResult> results_;
  ptrdiff_t remaining_cost_ = 0;
};

}  // namespace tideline
