// The part of the controller that every node runs: it observes the other nodes, and has a Controller while
// its node leads shard 0. It does no I/O and reads no clock.
#pragma once

#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "controller/controller.h"
#include "model/topology_update.h"
#include "ports/network.h"

namespace tideline {

class ControllerHost {
 public:
  // The term of shard 0, and the number of rows that its replica on this node has applied.
  using WritePosition = std::pair<Term, uint64_t>;

  // The timeout of each read and change of the stored topology.
  static constexpr Duration kUpdateTimeout = std::chrono::seconds(3);

  ControllerHost(const ControllerOptions& options, NodeId node)
      : options_(options), node_(node), absences_(options.repair_delay) {}
  ControllerHost(const ControllerHost&) = delete;
  ControllerHost& operator=(const ControllerHost&) = delete;

  // Returns the time between two iterations, each of which calls the next three functions.
  static Duration get_iteration_interval(const Topology& topology);
  // `controller_node` is the leader of shard 0 as this node knows it.
  void record_links(const Topology& topology, NodeId controller_node, std::span<const LinkState> links,
                    Time now);
  // Does nothing unless the controller runs on this node.
  void record_report(NodeId sender, LoadReport report, Time now);
  // Returns none unless the controller runs on this node, and has a change to make.
  std::optional<ControllerStep> plan_step(const Topology& topology, Time now);

  // Returns true if this node must now read the stored topology, which may have a change whose caller got no
  // answer. The caller reports a successful read with record_topology_read.
  bool begin_topology_read(WritePosition position, Time now);
  void record_topology_read(WritePosition position) { read_position_ = position; }

  // Returns none unless the controller runs on this node, and has had time to collect the reports.
  std::optional<ControllerStatus> get_status(const Topology& topology, Time now) const;

 private:
  const ControllerOptions options_;
  const NodeId node_;
  AbsenceTracker absences_;
  std::vector<LinkState> previous_links_;
  std::optional<Controller> controller_;
  Time planning_start_time_;
  Time next_read_time_ = Time::min();
  // The position before the last successful read.
  WritePosition read_position_;
};

// Returns the change that stores `step`. If the topology has changed since its planning, the change fails
// with kAborted, and the next step is planned from the later version.
TopologyUpdate::Change make_step_change(ControllerStep step);

}  // namespace tideline
