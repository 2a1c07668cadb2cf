#pragma once

#include "storage_sim/driver/cluster_state.h"

namespace tideline::storage_sim {

// What the parts that drive one replica share, from a start of its node until the process ends.
struct ReplicaState {
  template <typename... Arguments>
  void record_event(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    context.record_event("node {} shard {}: {}", node, shard,
                         fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  template <typename... Arguments>
  void require_condition(bool condition, fmt::format_string<Arguments...> format,
                         Arguments&&... arguments) const {
    if (condition) return;
    context.end_with_failure(fmt::format("node {} shard {}: {}", node, shard,
                                         fmt::format(format, std::forward<Arguments>(arguments)...)));
  }

  void start_checkpoint() {
    record_event("starts a checkpoint at epoch {}", applied_index);
    checkpoint_index = applied_index;
    store.start_checkpoint({applied_index, history.get_checkpoint_metadata(applied_index)});
  }

  ClusterState& cluster;
  const NodeId node;
  const ShardId shard;
  ShardStore& store;
  const std::function<void()> wake_worker;
  // The store has received all writes of the epochs up to it.
  EpochIndex applied_index = 0;
  // The last checkpoint that was started, installed or recovered.
  EpochIndex checkpoint_index = 0;
  RunContext& context = cluster.context;
  Random& random = context.random;
  ShardHistory& history = cluster.histories[shard];
};

}  // namespace tideline::storage_sim
