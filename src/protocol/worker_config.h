// What a Worker is constructed from.
#pragma once

#include <memory>
#include <optional>

#include "model/shard_workers.h"
#include "ports/log.h"
#include "ports/shard_store.h"
#include "protocol/options.h"
#include "protocol/session/node_start.h"

namespace tideline {

struct WorkerConfig {
  const Topology* topology = nullptr;
  ProtocolOptions options;
  NodeId node = 0;
  uint16_t worker_index = 0;
  uint16_t worker_count = 1;
  NodeStart start;
  uint64_t random_seed = 0;
  // Shared by the workers of the node. If it is null, the worker has options.memory_limits to itself.
  std::shared_ptr<NodeMemory> memory;
  ClusterVersions versions;
  // Without it, Topology::assign_workers also applies to later children.
  std::optional<ShardWorkers> shard_workers;
};

// The stored state of one replica. ShardWorkers says which worker owns it.
struct ReplicaDisk {
  ShardId shard = 0;
  ShardStore* store = nullptr;
  Checkpoint checkpoint;
  RecoveredLog log;
};

}  // namespace tideline
