// Injects a random subset of the fault kinds, at random times and at the moments when they do most harm.
#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "sim/cluster/simulated_cluster.h"
#include "sim/driver/disk_faults.h"

namespace tideline::sim {

class FaultInjector {
 public:
  explicit FaultInjector(SimulatedCluster& cluster);

  // Injects only faults that roll work back, and few enough that the other shards keep confirming.
  void restrict_to_rollbacks(Duration max_fault_interval);
  // Runs the cluster under faults for `duration`, and then heals it. The cluster must be under load.
  void run_with_faults(Duration duration);
  // May inject a fault right after a client received the final answer of `send`.
  void observe_confirmation(const Send& send);
  // A moved leader stays where it is, so these shards must be moved home explicitly.
  const std::set<ShardId>& get_moved_shards() const { return moved_shards_; }
  uint64_t get_fault_count() const { return fault_count_; }

 private:
  // A fault starts at `target` now, and ends after `duration`.
  struct FaultKind {
    const char* name;
    void (FaultInjector::*inject)(NodeId target, Duration duration);
  };

  static std::vector<FaultKind> list_fault_kinds();
  void inject_periodic_fault();
  // Injects a fault within `max_delay`, with `probability`.
  void aim_fault(NodeId target, double probability, Duration max_delay);
  void inject_fault(NodeId target);
  NodeId draw_node();
  std::vector<NodeId> get_site_nodes(NodeId node) const;
  void schedule_task(Duration delay, Task task) {
    environment_.scheduler.schedule_task(tasks_, delay, std::move(task));
  }

  // Defined in network_faults.cc.
  void add_link_fault(const LinkFault& fault, Duration duration);
  // Returns a fault without effect, on the links between `target` and one or all other nodes.
  LinkFault draw_links(NodeId target);
  void isolate_node(NodeId target, Duration duration);
  void partition_sites(NodeId target, Duration duration);
  void block_links(NodeId target, Duration duration);
  void flap_links(NodeId target, Duration duration);
  void block_replication(NodeId target, Duration duration);
  void delay_links(NodeId target, Duration duration);
  void throttle_links(NodeId target, Duration duration);
  void lose_frames(NodeId target, Duration duration);
  void reorder_frames(NodeId target, Duration duration);

  // Defined in node_faults.cc.
  void schedule_start(NodeId target, Duration delay);
  void crash_node(NodeId target, Duration duration);
  void crash_site(NodeId target, Duration duration);
  void cut_power(NodeId target, Duration duration);
  void lose_speculative_work(NodeId target, Duration duration);
  void stop_node(NodeId target, Duration duration);
  void pause_node(NodeId target, Duration duration);
  void stall_disk(NodeId target, Duration duration);
  void backlog_stores(NodeId target, Duration duration);
  void fill_disk(NodeId target, Duration duration);
  void skew_clocks(NodeId target, Duration duration);
  void move_leader(NodeId target, Duration duration);
  void wipe_disk(NodeId target, Duration duration);
  void restore_backup(NodeId target, Duration duration);
  void lose_log_end(NodeId target, Duration duration);
  void replace_machine(NodeId target, Duration duration);
  void reboot_with_waiver(NodeId target, Duration duration);
  void restore_followers_of_paused_leader(NodeId target, Duration duration);
  // `replace_disk` returns false if it left the disk unchanged.
  void lose_disk(NodeId target, Duration duration, const std::function<bool()>& replace_disk);

  SimulatedCluster& cluster_;
  Environment& environment_;
  Random& random_;
  TaskGroup tasks_;
  DiskFaults disk_faults_;
  std::vector<FaultKind> enabled_kinds_;
  Duration max_fault_interval_;
  Duration max_fault_duration_ = std::chrono::seconds(4);
  double event_fault_rate_;
  double confirmation_fault_rate_;
  bool is_active_ = false;
  uint64_t fault_count_ = 0;
  std::set<ShardId> moved_shards_;
};

}  // namespace tideline::sim
