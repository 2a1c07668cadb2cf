// Connects the history checker's clients to a simulated cluster.
#pragma once

#include <functional>

#include "checker/check.h"
#include "checker/workload.h"
#include "sim/cluster/simulated_cluster.h"

namespace tideline::sim {

class WorkloadDriver {
 public:
  static constexpr size_t kDefaultMaxPendingCount = 100;

  // Starts about `requests_per_second` requests, in bursts, while the cluster runs and fewer than
  // `max_pending_count` are pending.
  WorkloadDriver(SimulatedCluster& cluster, const checker::WorkloadOptions& options, int requests_per_second,
                 size_t max_pending_count = kDefaultMaxPendingCount);
  // The cluster must not run afterwards unless finish_and_check has returned and no send is pending.
  ~WorkloadDriver();

  // Stops new requests, runs the healed cluster until every outcome is known and all data is read, and
  // checks the history. Throws Violation.
  checker::CheckStatistics finish_and_check();

  // Called when a send is answered as committed or rejected. It must schedule any fault.
  std::function<void(const Send&)> on_confirmation;

 private:
  void poll_workload();
  void start_burst();
  void submit_send(const checker::OutgoingSend& outgoing);
  void record_update(checker::SendIndex index, const Send& send);

  SimulatedCluster& cluster_;
  Environment& environment_;
  TaskGroup tasks_;
  checker::Workload workload_;
  int requests_per_second_;
  size_t max_pending_count_;
  bool is_finishing_ = false;
};

}  // namespace tideline::sim
