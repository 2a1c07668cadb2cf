// Lets data expire in a simulated cluster, under the clients of a RetentionWorkload.
#pragma once

#include "checker/retention_workload.h"
#include "sim/cluster/simulated_cluster.h"

namespace tideline::sim {

class RetentionDriver {
 public:
  // Sets the policy within the first seconds, and requests purges. Other writes get kUnexpiringRequestTime.
  RetentionDriver(SimulatedCluster& cluster, const checker::RetentionWorkload::Options& options);
  // The cluster must not run afterwards while a send is pending.
  ~RetentionDriver();

  void stop_requests() { environment_.scheduler.cancel_group(tasks_); }
  // Reads and checks all payments in the healed cluster, and ends the retention. Returns how many sends had
  // expired. Throws Violation.
  uint64_t finish_and_check();

 private:
  uint64_t get_wall_clock() const;
  void send_request();
  void request_settings();
  SendHandle submit_send(const checker::RetentionWorkload::Send& outgoing);

  SimulatedCluster& cluster_;
  Environment& environment_;
  const TaskGroup tasks_;
  checker::RetentionWorkload workload_;
  RetentionSettings settings_;
};

}  // namespace tideline::sim
