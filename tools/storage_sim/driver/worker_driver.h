// The thread of one worker. It blocks until the storage wakes it, so a lost wakeup stops a settling run.
#pragma once

#include "storage_sim/driver/durability_model.h"
#include "storage_sim/driver/replica_driver.h"

namespace tideline::storage_sim {

class WorkerDriver {
 public:
  WorkerDriver(ClusterState& cluster, NodeId node, DurabilityModel& model)
      : cluster_(cluster), node_(node), model_(model) {}

  // Returns after request_stop.
  void run_worker(Log& log, const std::vector<StoredReplica>& replicas, ReplicaHooks hooks);
  void wake_worker();
  void request_stop();
  bool is_settled() const { return is_settled_; }

 private:
  // Returns true if it must run again without a wakeup.
  bool run_iteration(Log& log);
  void submit_batch(Log& log);

  ClusterState& cluster_;
  const NodeId node_;
  DurabilityModel& model_;
  std::deque<ReplicaDriver> replicas_;
  LogModel::Batch open_batch_;
  Time step_time_;
  bool is_woken_ = false;
  bool is_stopping_ = false;
  bool is_settled_ = false;
};

}  // namespace tideline::storage_sim
