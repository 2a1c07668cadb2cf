#include "sim/driver/disk_faults.h"

#include <span>

namespace tideline::sim {

DiskFaults::DiskFaults(SimulatedCluster& cluster) : cluster_(cluster) {
  // A node refuses a backup from before its first epochs, and its operator then gives it an empty disk.
  cluster.get_observers().on_exit = [this](NodeId node, std::string_view reason) {
    require_condition(reason.starts_with("the data directory is as") && !is_site_intact(node),
                      "node {} exited: {}", node, reason);
    cluster_.get_environment().scheduler.schedule_task(Duration(0), [this, node] {
      destroy_other_machine(node);
      if (wipe_disk(node)) cluster_.get_node(node).start_process();
    });
  };
}

void DiskFaults::take_backup(NodeId node) { backups_[node] = cluster_.get_node(node).get_disk(); }

bool DiskFaults::wipe_disk(NodeId node) { return replace_disk(node, {}); }

bool DiskFaults::damage_replicas(NodeId node) {
  Disk disk = cluster_.get_node(node).get_disk();
  auto& random = cluster_.get_environment().random;
  if (random.draw_bool(0.3)) disk.mark_log_damaged();
  for (auto& [shard, replica] : disk.shards) {
    if (random.draw_bool(0.5)) random.draw_bool(0.5) ? replica.discard_epochs() : replica.discard_store();
  }
  return replace_disk(node, disk);
}

bool DiskFaults::damage_running_stores(NodeId node) {
  if (!cluster_.get_node(node).has_workers() || !begin_fault(node)) return false;
  for (ShardId shard = 0; shard < cluster_.get_topology().shards.size(); ++shard) {
    if (!cluster_.get_node(node).get_disk().has_replica(shard) ||
        cluster_.get_environment().random.draw_bool(0.5))
      continue;
    cluster_.get_node(node).get_process()->get_worker(shard).rebuild_replica(shard);
  }
  return true;
}

bool DiskFaults::restore_backup(NodeId node) {
  const auto backup = backups_.find(node);
  return backup != backups_.end() && replace_disk(node, backup->second);
}

bool DiskFaults::damage_log_end(NodeId node) {
  Disk disk = backups_.at(node);
  disk.mark_log_damaged();
  return replace_disk(node, disk);
}

bool DiskFaults::replace_machine(NodeId node, ReplacedProcess replaced_process) {
  if (!begin_fault(node)) return false;
  destroy_other_machine(node);
  cluster_.get_node(node).replace_machine(has_backup(node) ? backups_.at(node) : Disk(), replaced_process);
  return true;
}

void DiskFaults::destroy_other_machine(NodeId node) {
  if (!cluster_.get_node(node).has_other_machine()) return;
  cluster_.get_node(node).destroy_other_machine();
  for (ShardId shard = 0; shard < cluster_.get_topology().shards.size(); ++shard)
    destroyed_indexes_[shard] = cluster_.get_monitor().get_last_synced_index(shard);
  fault_indexes_ = destroyed_indexes_;
}

bool DiskFaults::has_former_member_recovered(NodeId node) const {
  const ReplicationMonitor& monitor = cluster_.get_monitor();
  const Disk& disk = cluster_.get_node(node).get_disk();
  for (const auto& [shard, fault_index] : fault_indexes_) {
    const bool has_moved = cluster_.get_topology().shards[shard].placement_version > 0;
    if (has_moved ? !monitor.was_member(node, shard) : !monitor.was_arbiter(node, shard)) continue;
    const auto& [position, membership] = *monitor.find_latest_membership(shard);
    for (const NodeId copy : std::span(membership.copies).first(kVoterCount)) {
      const std::optional<ReplicaStatus> replica = cluster_.get_node(copy).get_replica_status(shard);
      if (!replica || replica->is_unverified || replica->applied_index <= fault_index) return false;
    }
    if (!has_moved || !cluster_.get_node(node).is_member()) continue;
    const auto stored = disk.shards.find(shard);
    if (stored == disk.shards.end() ||
        std::max(stored->second.log_end, stored->second.vote_state.min_log_end) < position)
      return false;
  }
  return true;
}

bool DiskFaults::awaits_child_admission(NodeId node) const {
  const Topology& topology = cluster_.get_topology();
  // The parent may have logged the split before it admitted the node, whose fork then inherits the loss.
  for (const ShardSplit& split : topology.splits.list_splits()) {
    if (!has_seen_recovery_ && topology.find_replica_index(split.child, node) >= 0 &&
        !cluster_.get_node(node).get_disk().has_replica(split.child))
      return true;
  }
  return cluster_.get_node(node).is_member() &&
         std::ranges::any_of(cluster_.get_node(node).get_disk().shards, [&](const auto& entry) {
           const auto& [shard, disk] = entry;
           return shard >= topology.get_bucket_count() && disk.vote_state.data_loss != DataLoss::kNone &&
                  (topology.shards[shard].may_hold_copy(node) ||
                   cluster_.get_monitor().was_member(node, shard));
         });
}

bool DiskFaults::has_damaged_site_recovered() const {
  return std::ranges::all_of(cluster_.get_nodes(), [&](const SimulatedNode& node) {
    if (cluster_.get_topology().nodes[node.get_id()].site != damaged_site_) return true;
    const auto has_later_epoch = [&](const auto& entry) {
      const std::optional<ReplicaStatus> replica = node.get_replica_status(entry.first);
      return !replica || replica->applied_index > entry.second;
    };
    return !node.has_other_machine() && (node.is_recovered() || !node.is_member()) &&
           has_former_member_recovered(node.get_id()) && !awaits_child_admission(node.get_id()) &&
           std::ranges::all_of(destroyed_indexes_, has_later_epoch);
  });
}

bool DiskFaults::is_site_intact(NodeId node) const {
  return cluster_.get_topology().nodes[node].site != damaged_site_ || has_damaged_site_recovered();
}

bool DiskFaults::begin_fault(NodeId node) {
  if (!cluster_.get_node(node).is_member()) return false;
  const SiteId site = cluster_.get_topology().nodes[node].site;
  if (site != damaged_site_ && !has_damaged_site_recovered()) return false;
  damaged_site_ = site;
  has_seen_recovery_ = false;
  for (ShardId shard = 0; shard < cluster_.get_topology().shards.size(); ++shard)
    fault_indexes_[shard] = cluster_.get_monitor().get_last_synced_index(shard);
  return true;
}

bool DiskFaults::replace_disk(NodeId node, const Disk& disk) {
  if (!begin_fault(node)) return false;
  cluster_.get_node(node).replace_disk(disk);
  return true;
}

}  // namespace tideline::sim
