#include "sim/driver/disk_faults.h"

#include <algorithm>

namespace tideline::sim {

using namespace std::chrono_literals;

void DiskFaults::take_live_backups() {
  for (const SimulatedNode& node : cluster_.get_nodes()) backups_[node.get_id()] = node.get_disk();
  cluster_.run_for(300ms);
  std::erase_if(backups_, [&](const auto& entry) {
    return cluster_.get_node(entry.first).get_disk().log_sequence == entry.second.log_sequence;
  });
  cluster_.run_for(1500ms);
}

void DiskFaults::take_offline_backup(NodeId node) { backups_[node] = cluster_.get_node(node).get_disk(); }

bool DiskFaults::wipe_disk(NodeId node) { return replace_disk(node, {}); }

bool DiskFaults::damage_replicas(NodeId node) {
  Disk disk = cluster_.get_node(node).get_disk();
  auto& random = cluster_.get_environment().random;
  for (auto& [shard, replica] : disk.shards) {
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

uint64_t DiskFaults::waive_lost_witnesses() {
  auto& nodes = cluster_.get_nodes();
  const auto have_all_started = [&] {
    return std::all_of(nodes.begin(), nodes.end(), std::mem_fn(&SimulatedNode::has_workers));
  };
  if (formerly_damaged_sites_.empty() || cluster_.run_until(have_all_started, 5s, 50ms)) return 0;
  uint64_t waiver_count = 0;
  for (SimulatedNode& node : nodes) {
    if (node.has_workers()) continue;
    std::vector<SiteId> sites = node.get_process()->get_missing_witness_sites();
    std::erase_if(sites, [&](SiteId site) { return !formerly_damaged_sites_.contains(site); });
    if (sites.empty()) continue;
    cluster_.get_environment().print_trace("node {} is restarted with {} waived sites", node.get_id(),
                                           sites.size());
    node.crash_process();
    node.start_process(sites);
    ++waiver_count;
  }
  return waiver_count;
}

bool DiskFaults::replace_disk(NodeId node, const Disk& disk) {
  const auto& nodes = cluster_.get_topology().nodes;
  const SiteId site = nodes[node].site;
  for (const SimulatedNode& other : cluster_.get_nodes()) {
    const SiteId other_site = nodes[other.get_id()].site;
    if (other_site != site && other_site == damaged_site_ && !other.is_recovered()) return false;
  }
  damaged_site_ = site;
  formerly_damaged_sites_.insert(site);
  // This node is a witness for the other sites, and is about to forget what they have done.
  std::erase_if(backups_, [&](const auto& entry) { return nodes[entry.first].site != site; });
  cluster_.get_node(node).replace_disk(disk);
  return true;
}

}  // namespace tideline::sim
