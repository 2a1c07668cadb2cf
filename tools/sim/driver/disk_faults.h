// Wipes disks, restores backups and replaces machines, within the fault model: the disks of one site at a
// time, until that site has recovered.
#pragma once

#include <map>
#include <optional>

#include "sim/cluster/simulated_cluster.h"

namespace tideline::sim {

class DiskFaults {
 public:
  explicit DiskFaults(SimulatedCluster& cluster);
  DiskFaults(const DiskFaults&) = delete;
  DiskFaults& operator=(const DiskFaults&) = delete;
  ~DiskFaults() { cluster_.get_observers().on_exit = nullptr; }

  // Copies the disk of `node`, which may be running.
  void take_backup(NodeId node);
  bool has_backup(NodeId node) const { return backups_.contains(node); }

  // Each crashes `node` and returns true, or does nothing if the fault model forbids the fault now.
  bool wipe_disk(NodeId node);
  // Some of the node's replicas lose their epochs, and some of those their stores too. The end of the log may
  // be damaged as well.
  bool damage_replicas(NodeId node);
  bool restore_backup(NodeId node);
  // The log loses all since the backup, and its recovery finds that its end is damaged.
  bool damage_log_end(NodeId node);
  // Does not crash the node. It finds that some of its stores are damaged, and rebuilds them.
  bool damage_running_stores(NodeId node);
  // Does not crash the node. The new machine gets the backup if there is one, and otherwise an empty disk.
  bool replace_machine(NodeId node, ReplacedProcess replaced_process);
  // The fault of a replaced machine is over only some time after this.
  void destroy_other_machine(NodeId node);

  // Notes if the damaged site has recovered, so that a later split does not prolong its fault.
  void observe_recovery() { has_seen_recovery_ = has_seen_recovery_ || has_damaged_site_recovered(); }
  // True if the disks at the site of `node` have all that its nodes have acknowledged.
  bool is_site_intact(NodeId node) const;

 private:
  bool has_damaged_site_recovered() const;
  // True if the shards that have used `node` as their arbiter, or have moved, no longer need what it has
  // acknowledged, and its disk has their latest membership or a release by it.
  bool has_former_member_recovered(NodeId node) const;
  // True if `node` lacks its replica of a child, or has a known loss in one. The fault then
  // continues, because `tideline status` is not healthy.
  bool awaits_child_admission(NodeId node) const;
  // Returns false if the fault model forbids a fault at `node` now.
  bool begin_fault(NodeId node);
  bool replace_disk(NodeId node, const Disk& disk);

  SimulatedCluster& cluster_;
  std::map<NodeId, Disk> backups_;
  std::optional<SiteId> damaged_site_;
  bool has_seen_recovery_ = false;
  // By shard: no destroyed machine has acknowledged a later epoch.
  std::map<ShardId, EpochIndex> destroyed_indexes_;
  // The same at the last fault or destruction.
  std::map<ShardId, EpochIndex> fault_indexes_;
};

}  // namespace tideline::sim
