// A leader's part of a split. For each child that the topology gives its shard, it stops serving the child's
// partitions, waits until their transactions have ended, and logs the split. See docs/internals/splits.md.
#pragma once

#include "protocol/execution/executor.h"
#include "protocol/replication/leader_quorum.h"
#include "protocol/replication/replica_state.h"

namespace tideline {

class SplitKeeper {
 public:
  // `term_id` is that of the leader.
  SplitKeeper(ReplicaState& replica, const LeaderQuorum& quorum, EpochBuilder& builder, Executor& executor,
              TermId term_id)
      : replica_(replica),
        context_(replica.context),
        quorum_(quorum),
        builder_(builder),
        executor_(executor),
        term_id_(term_id) {}

  // `state` reflects all earlier epochs.
  void resume_from_state(const LogState& state);
  void advance_split() {
    if (is_pending() ||
        context_.topology.splits.list_children(replica_.shard).size() > ownership_.splits.size())
      take_next_step();
  }

  // True from a SplitRecord to its SplitDoneRecord. Any copy may then have to create the child, so the
  // horizons and the copies must not change.
  bool is_pending() const { return ownership_.is_last_split_pending; }
  ShardId get_last_child() const { return ownership_.get_last_child(); }

 private:
  // The partitions that no piece may use any more, ahead of their SplitRecord.
  struct Fence {
    ShardId child = 0;
    PartitionSet partitions;
    // Later epochs use these partitions only to finish the records that are open after this one.
    EpochIndex index = 0;
  };

  void take_next_step();
  void raise_fence();
  bool is_drained(const Fence& fence);
  void append_record(const auto& record);

  ReplicaState& replica_;
  const ReplicationContext& context_;
  const LeaderQuorum& quorum_;
  EpochBuilder& builder_;
  Executor& executor_;
  const TermId term_id_;
  // As of the open epoch.
  Ownership ownership_;
  std::optional<Fence> fence_;
  Time next_drain_check_;
};

}  // namespace tideline
