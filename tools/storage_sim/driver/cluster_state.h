// What the three nodes of a run share: the settings that its seed chose, the model, and the network.
#pragma once

#include "model/topology.h"
#include "storage/node_storage.h"
#include "storage_sim/model/shard_history.h"
#include "storage_sim/system/run_context.h"

namespace tideline::storage_sim {

class SnapshotPeer;

struct WorkloadSettings {
  // A worker acts on each of its replicas about this often.
  Duration max_step_interval{0};
  // The probabilities of these actions in one step.
  double checkpoint_probability = 0;
  double snapshot_probability = 0;
  double pause_probability = 0;
  int read_percent = 0;
  // For each snapshot message.
  int message_fault_percent = 0;
};

struct ClusterState {
  explicit ClusterState(RunContext& context);

  RunContext& context;
  Topology topology;
  StorageOptions storage_options;
  uint16_t worker_count = 1;
  WorkloadSettings workload;
  BytePool byte_pool;
  std::deque<ShardHistory> histories;
  // For each shard and node, the running replica or null.
  std::vector<std::array<SnapshotPeer*, kReplicaCount>> peers;
  // Once set, the histories end, and each replica catches up and checks all of its rows.
  bool is_settling = false;
};

}  // namespace tideline::storage_sim
