// One machine: a disk, clocks and at most one server process. Every fault method is idempotent.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "sim/cluster/simulated_process.h"

namespace tideline::sim {

enum class UnsyncedWrites : uint8_t { kDrop, kKeepSome };

void add_counters(Counters& total, const Counters& counters);

class SimulatedNode {
 public:
  // The node is down, and its disk is that of a newly created cluster.
  SimulatedNode(ClusterContext& cluster, NodeId id);

  // The node does not wait for witnesses at `waived_sites`.
  void start_process(const std::vector<SiteId>& waived_sites = {});
  void crash_process(UnsyncedWrites unsynced_writes = UnsyncedWrites::kDrop);
  // Crashes the whole machine, which loses its local witness.
  void cut_power(UnsyncedWrites unsynced_writes = UnsyncedWrites::kDrop);
  // Starts a planned stop. The process exits once its workers are drained.
  void begin_shutdown();
  // Freezes the process. Frames and sends queue up until it resumes. A crash ends the pause.
  void set_paused(bool is_paused);
  // Holds every sync and checkpoint, across restarts too.
  void set_disk_stalled(bool is_stalled);
  void set_stores_backlogged(bool is_backlogged);
  // Crashes the node and replaces its disk. Disk{} wipes it, and an earlier get_disk() restores a backup.
  // The local witness notices if the log is another one.
  void replace_disk(const Disk& disk);
  // Crashes the node and returns it to a machine that has kept `disk`, and whose local witness matches that.
  // No witness may have objected to a start of `disk`.
  void return_to_machine(const Disk& disk);

  NodeId get_id() const { return id_; }
  const Disk& get_disk() const { return disk_; }
  NodeClock& get_clock() { return clock_; }
  // Null while the node is down.
  SimulatedProcess* get_process() { return process_.get(); }
  const SimulatedProcess* get_process() const { return process_.get(); }
  bool is_running() const { return process_ != nullptr; }
  bool has_workers() const { return process_ != nullptr && process_->get_start().has_value(); }
  bool is_accepting_sends() const { return has_workers() && !is_shutting_down_; }
  // True if the workers run, and the disk shows that every replica holds all that it has acknowledged.
  bool is_recovered() const;

  // Empty unless has_workers().
  std::vector<WorkerStatus> get_worker_statuses() const;
  std::optional<ReplicaStatus> get_replica_status(ShardId shard) const;
  // The sum over all workers and all starts.
  Counters get_counters() const;

 private:
  void update_suspension();
  void exit_if_drained();

  ClusterContext& cluster_;
  NodeId id_;
  Disk disk_;
  // As a local witness would report it at the next start.
  uint64_t continuity_id_ = 1;
  bool has_local_witness_ = false;
  bool is_log_rolled_back_ = false;
  NodeClock clock_;
  bool is_paused_ = false;
  bool is_disk_stalled_ = false;
  bool is_shutting_down_ = false;
  Counters past_counters_;
  Alarm drain_alarm_;
  std::unique_ptr<SimulatedProcess> process_;
};

}  // namespace tideline::sim
