// Wipes disks and restores backups, within the fault model: the disks of one site at a time, until that site
// has recovered.
#pragma once

#include <map>
#include <optional>

#include "sim/cluster/simulated_cluster.h"

namespace tideline::sim {

class DiskFaults {
 public:
  explicit DiskFaults(SimulatedCluster& cluster) : cluster_(cluster) {}

  // Copies the disk of `node`, which may be running.
  void take_backup(NodeId node);
  bool has_backup(NodeId node) const { return backups_.contains(node); }

  // Each crashes `node` and returns true, or does nothing if the fault model forbids the fault now.
  bool wipe_disk(NodeId node);
  // Some of the node's replicas lose their epochs, and some of those their stores too. The end of the log may
  // be damaged as well.
  bool damage_replicas(NodeId node);
  bool delete_node_record(NodeId node);
  bool restore_backup(NodeId node);
  // Like restore_backup, but the node record stays, as when the log silently loses its last frames.
  bool restore_log(NodeId node);

  // A node refuses a backup from before its first start, and its operator then gives it an empty disk.
  void replace_refused_backups();

 private:
  bool replace_disk(NodeId node, const Disk& disk);

  SimulatedCluster& cluster_;
  std::map<NodeId, Disk> backups_;
  std::optional<SiteId> damaged_site_;
};

}  // namespace tideline::sim
