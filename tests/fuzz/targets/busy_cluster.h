#pragma once

#include "sim/cluster/simulated_cluster.h"
#include "sim/driver/workload_driver.h"

namespace tideline::fuzz {

// A small cluster with transactions in every stage of the commit protocol. Each instance is in the same
// state, so the traffic that follows in one instance is valid input for the next.
struct BusyCluster {
  BusyCluster();

  // Runs until the inputs have taken effect on every node, and requires an answer to each of `sends`.
  void finish_inputs();
  // Runs under load through a leader change, a rebuild, a snapshot, a digest and a cut link, which use every
  // message type.
  void run_all_protocols();

  sim::Environment environment{1};
  sim::SimulatedCluster cluster;
  sim::WorkloadDriver driver;
  std::vector<sim::SendHandle> sends;
};

}  // namespace tideline::fuzz
