#include "sim/driver/disk_faults.h"

#include "protocol/session/node_record.h"

namespace tideline::sim {

void DiskFaults::take_backup(NodeId node) { backups_[node] = cluster_.get_node(node).get_disk(); }

bool DiskFaults::wipe_disk(NodeId node) { return replace_disk(node, {}); }

bool DiskFaults::damage_replicas(NodeId node) {
  Disk disk = cluster_.get_node(node).get_disk();
  auto& random = cluster_.get_environment().random;
  const bool is_tail_damaged = random.draw_bool(0.3);
  for (auto& [shard, replica] : disk.shards) {
    if (is_tail_damaged) replica.mark_damaged();
    if (random.draw_bool(0.5)) random.draw_bool(0.5) ? replica.discard_epochs() : replica.discard_store();
  }
  return replace_disk(node, disk);
}

bool DiskFaults::delete_node_record(NodeId node) {
  Disk disk = cluster_.get_node(node).get_disk();
  disk.node_record.reset();
  return replace_disk(node, disk);
}

bool DiskFaults::restore_backup(NodeId node) {
  const auto backup = backups_.find(node);
  return backup != backups_.end() && replace_disk(node, backup->second);
}

bool DiskFaults::restore_log(NodeId node) {
  Disk disk = backups_.at(node);
  disk.node_record = cluster_.get_node(node).get_disk().node_record;
  return replace_disk(node, disk);
}

void DiskFaults::replace_refused_backups() {
  for (const auto& [node, backup] : backups_) {
    const auto record = decode_node_record(cluster_.get_node(node).get_disk().node_record.value_or(""));
    if (cluster_.get_topology().nodes[node].site == damaged_site_ && record && record->start_count == 0)
      wipe_disk(node);
  }
}

bool DiskFaults::replace_disk(NodeId node, const Disk& disk) {
  const auto& nodes = cluster_.get_topology().nodes;
  const SiteId site = nodes[node].site;
  for (const SimulatedNode& other : cluster_.get_nodes()) {
    const SiteId other_site = nodes[other.get_id()].site;
    if (other_site != site && other_site == damaged_site_ && !other.is_recovered()) return false;
  }
  damaged_site_ = site;
  cluster_.get_node(node).replace_disk(disk);
  return true;
}

}  // namespace tideline::sim
