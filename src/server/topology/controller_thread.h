// Sends this node's load reports to the leader of shard 0, and runs the controller while this node is that.
#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

#include "config/machine_limits.h"
#include "controller/controller_host.h"
#include "controller/wake_delay_meter.h"
#include "server/topology/load_reporter.h"
#include "server/topology/topology_changer.h"

namespace tideline {

class Authorizer;

class ControllerThread {
 public:
  // `monitor` has started. All arguments must outlive this object.
  ControllerThread(const NodeMonitor& monitor, TopologyChanger& changer, const Authorizer& authorizer);

  // Returns none unless the controller runs on this node. Thread-safe.
  std::optional<ControllerStatus> get_status(const Topology& topology) const;

 private:
  void run_loop(const std::stop_token& stop_token);
  // Measures `wake_delay_` meanwhile.
  void wait_until(Time end_time, const std::stop_token& stop_token);
  void run_iteration(const Topology& topology);
  // Returns the next topology, if this node is `controller_node` and has a change to make.
  std::optional<ControllerStep> run_controller(const Topology& topology, NodeId controller_node,
                                               const std::vector<LinkState>& links, LoadReport own_report);
  // Records the reports for this node, and relays the others.
  void receive_reports(Time now);
  void store_step(const ControllerStep& step);
  // Adopts a change whose caller got no answer. `worker` has the replica of shard 0.
  void read_topology_if_due(const WorkerStatus& worker);
  // Sets Topology::requires_grants if this node requires grants and the cluster version has that field.
  void store_grant_requirement(const Topology& topology);
  // Logs a failed change or read of the topology, unless the last one had the same cause.
  void log_failure(const absl::Status& status);

  NodeRuntime& runtime_;
  TopologyChanger& changer_;
  const Authorizer& authorizer_;
  const NodeId node_;
  LoadReporter reporter_;
  const int core_count_ = count_cores();
  WakeDelayMeter wake_delay_;
  bool is_saturated_ = false;
  absl::Status last_status_;

  // Guards the members up to the next blank line.
  mutable std::mutex mutex_;
  std::condition_variable_any stop_condition_;
  ControllerHost host_;

  std::jthread thread_;
};

}  // namespace tideline
