// Wipes disks and restores backups, within the fault model: the disks of one site at a time, until that site
// has recovered, and only a backup whose staleness enough witnesses can detect.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "sim/cluster/simulated_cluster.h"

namespace tideline::sim {

class DiskFaults {
 public:
  explicit DiskFaults(SimulatedCluster& cluster) : cluster_(cluster) {}

  // Copies every disk while its node runs, and then runs the cluster until the witnesses have stored later
  // positions. The cluster must be free of faults and under load.
  void take_live_backups();
  // Copies the disk of `node`, which is down.
  void take_offline_backup(NodeId node);
  bool has_backup(NodeId node) const { return backups_.contains(node); }

  // Each crashes `node` and returns true, or does nothing if the fault model forbids the fault now.
  bool wipe_disk(NodeId node);
  // Some of the node's replicas lose their epochs, and some of those their stores too.
  bool damage_replicas(NodeId node);
  bool delete_node_record(NodeId node);
  bool restore_backup(NodeId node);

  // Acts as the operator of a healed cluster. A node that was down while a site lost its disks may lack
  // witnesses, because that site no longer knows it. Restarts such nodes with that site waived, and returns
  // their number.
  uint64_t waive_lost_witnesses();

 private:
  bool replace_disk(NodeId node, const Disk& disk);

  SimulatedCluster& cluster_;
  std::map<NodeId, Disk> backups_;
  std::optional<SiteId> damaged_site_;
  std::set<SiteId> formerly_damaged_sites_;
};

}  // namespace tideline::sim
