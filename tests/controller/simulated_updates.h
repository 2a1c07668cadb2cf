// Runs production TopologyUpdates through the nodes of a simulated cluster, as TopologyChanger does.
#pragma once

#include <functional>
#include <list>

#include "model/topology_update.h"
#include "sim/cluster/simulated_cluster.h"

namespace tideline::sim {

class SimulatedUpdates {
 public:
  struct Request {
    NodeId gateway = kNoNode;
    TopologyUpdate::Change change;
    Duration timeout{0};
    // The caller stops waiting as soon as it has sent its write.
    bool abandons_write = false;
    // Gets kUnavailable after the timeout, and after an abandoned write.
    std::function<void(const absl::Status&)> on_result;
  };

  explicit SimulatedUpdates(SimulatedCluster& cluster) : cluster_(cluster) {}

  void start_update(Request request);
  // Handles the answers that have arrived, and sends the next transactions.
  void advance_updates();

  // True while a write has no final answer, even if its caller has stopped waiting.
  bool has_pending_write() const;
  // Returns the highest version whose write was confirmed, whether or not its caller has learned that.
  uint64_t get_stored_version() const { return stored_version_; }

 private:
  struct PendingUpdate {
    Request request;
    TopologyUpdate update;
    Time deadline;
    SendHandle send;
    bool is_abandoned = false;
  };

  // Returns true once nothing of the update remains.
  bool advance_update(PendingUpdate& pending);
  void adopt_topology(NodeId node, const Topology& topology);

  SimulatedCluster& cluster_;
  std::list<PendingUpdate> updates_;
  uint64_t update_count_ = 0;
  uint64_t stored_version_ = 0;
};

}  // namespace tideline::sim
