// Injects random faults into a local cluster, in episodes: a few overlapping faults, then healing.
//
// Only one site's disks are damaged at a time, and they are rebuilt before the next disk fault, except for
// tables that nothing has read yet. The seed fixes the sequence of faults, but not their timing against the
// load.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "admin/admin_client.h"
#include "base/random.h"
#include "chaos/placement_driver.h"
#include "cluster/local_cluster.h"

namespace tideline::chaos {

using LogFunction = std::function<void(std::string_view line)>;

class FaultInjector {
 public:
  // With `changes_placement`, copies move and up to `max_split_count` shards split during all faults, and
  // nodes are added and removed between them.
  FaultInjector(LocalCluster& cluster, uint64_t seed, Duration recovery_timeout, LogFunction log,
                bool changes_placement = false, size_t max_split_count = 0);

  // Returns with all nodes running and all links healed. Throws std::runtime_error if a node exits by itself,
  // or the cluster is not healthy within the recovery timeout where that is required.
  void run_episode();
  // Returns once every shard has a leader and no replica is recovering. Throws like run_episode.
  void wait_until_healthy();
  // Requests no further move until the next episode, and waits until no copy is left to move.
  void settle_placement();
  // Throws unless the replicas are equal. It reads all tables, so each node finds and repairs its damage.
  void compare_replicas();
  // Throws if a node has exited without a fault that explains it.
  void check_processes();
  // Runs `task` on another thread, and calls check_processes until it ends.
  void run_supervised(const std::function<void()>& task);

  std::map<std::string, int> get_fault_counts() const;

 private:
  using NodeSet = LocalCluster::NodeSet;
  enum class DiskFault : uint8_t {
    kWipedDisk,
    kStaleDisk,
    kCorruptFile,
    kDamagedLogEnd,
    kOlderFile,
    kForeignFile
  };

  void inject_process_fault();
  void inject_link_fault();
  void inject_disk_fault();
  void save_disks(const NodeSet& nodes);
  // `node` and `foreign_node` are stopped. The latter's files are the source of a kForeignFile.
  void damage_disk(NodeId node, DiskFault fault, NodeId foreign_node);
  void limit_latent_damage(SiteId site);
  void flap_link(NodeId from, NodeId to);
  void move_leaders();
  void add_or_remove_node();
  void heal_faults();

  // Kills the processes, or also clears their shared memory, as a reboot does.
  void crash_nodes(const NodeSet& nodes);
  void kill_nodes(const NodeSet& nodes);
  void start_stopped_nodes(NodeId excluded_node = kNoNode);
  void resume_paused_nodes();
  void record_fault(const std::string& name, const NodeSet& nodes);
  void sleep_between(int min_ms, int max_ms);
  NodeId draw_node();
  // One node, or all nodes of its site.
  NodeSet draw_target();

  LocalCluster& cluster_;
  AdminClient admin_;
  Random random_;
  Duration recovery_timeout_;
  LogFunction log_;
  // The load uses these nodes, so they stay.
  const size_t original_node_count_;
  std::optional<PlacementDriver> placement_driver_;

  std::set<NodeId> stopped_nodes_;
  std::set<NodeId> paused_nodes_;
  // A node exits when it first reads the damaged bytes, which can be long after its start.
  std::multiset<NodeId> corrupted_nodes_;
  // These may refuse to start in this episode.
  std::set<NodeId> nodes_with_replaced_files_;
  std::map<std::string, int> fault_counts_;
};

}  // namespace tideline::chaos
