// Computes the next topology from the nodes' load reports. It does no I/O and reads no clock.
//
// All that matters for safety is in the topology and in the shards' memberships. The state here only delays
// or describes steps, so a new controller starts empty, and two may run at once.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "controller/move_planner.h"
#include "controller/move_tracker.h"
#include "controller/rate_history.h"
#include "controller/slow_node_tracker.h"
#include "controller/split_planner.h"

namespace tideline {

struct ControllerStep {
  Topology topology;
  // Describes each difference from the previous topology. Empty if there is none.
  std::vector<std::string> changes;
};

struct ControllerStatus {
  std::vector<ActiveMove> active_moves;
  // The moves that will follow if the load stays as it is.
  std::vector<PlannedMove> queued_moves;
  uint64_t remaining_bytes = 0;
  // None until a move has made progress.
  std::optional<Duration> remaining_time;
  // Describes the repairs and drains that cannot start yet.
  std::vector<std::string> delays;
  // Says why `queued_moves` may be incomplete. Empty if it is complete.
  std::string planning_obstacle;
  // By shard, the results of find_node_without_split_space.
  std::map<ShardId, NodeId> nodes_without_split_space;
};

class Controller {
 public:
  // `absences` must outlive the controller.
  Controller(const ControllerOptions& options, const AbsenceTracker& absences)
      : options_(options), absences_(absences) {}

  void record_report(NodeId node, LoadReport report, Time now);
  // The caller stores the result only if `topology` is still the latest version.
  ControllerStep plan_step(const Topology& topology, Time now);
  ControllerStatus get_status(const Topology& topology, Time now) const;

 private:
  struct ReceivedReport {
    LoadReport report;
    Time time;
  };

  ClusterLoad merge_reports(const Topology& topology, Time now) const;
  void finish_move(ShardId shard, const ClusterLoad& load, ControllerStep& step) const;
  void cancel_move_if_blocked(ShardId shard, const ClusterLoad& load, Time now, ControllerStep& step);
  // `plan` is that of the current step.
  void update_unbalanced_sites(const MovePlan& plan, const ClusterLoad& load);
  void mark_drained_nodes(const ClusterLoad& load, ControllerStep& step);

  const ControllerOptions options_;
  const AbsenceTracker& absences_;
  std::map<NodeId, ReceivedReport> reports_;
  MoveTracker move_tracker_;
  RateHistory rate_history_;
  SlowNodeTracker slow_nodes_;
  std::set<SiteId> unbalanced_sites_;
  SplitPlanner split_planner_{options_};
  // Until when a node gets no new copy, after a move to it has stalled.
  std::map<NodeId, Time> exclusion_ends_;
  // For each draining node, a topology version since which it has been draining.
  std::map<NodeId, uint64_t> drain_versions_;
};

}  // namespace tideline
