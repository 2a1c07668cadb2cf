// One machine: its disk, and the processes that open a NodeStorage on it, one after the other.
#pragma once

#include "storage_sim/driver/worker_driver.h"
#include "storage_sim/system/simulated_disk.h"

namespace tideline::storage_sim {

class SimulatedNode {
 public:
  // Creates the node's data directory.
  SimulatedNode(ClusterState& cluster, NodeId node);

  SimulatedDisk& get_disk() { return disk_; }
  bool is_running() const { return process_ != nullptr; }
  // True if every replica has caught up and checked its rows, no damage can be undetected, and no table file
  // is leaked.
  bool is_settled() const;
  std::string describe_state() const;

  // Starts a process if there is none, and ends one that has reported a failure.
  void supervise_process();
  // Does not return to a thread of the process.
  void kill_process();
  void cut_power();
  void request_clean_stop();
  void wipe_disk();
  void damage_file();
  void wake_workers();

 private:
  // A killed process is never destroyed, because its threads never end.
  struct Process : SimulatedProcess {
    std::unique_ptr<NodeStorage> storage;
    std::deque<WorkerDriver> workers;
    // The values at its start.
    uint64_t disk_error_count = 0;
    uint64_t damage_count = 0;
    bool is_opening = true;
    bool should_stop = false;
    // Set when it has reported a failure.
    std::optional<Time> exit_time;
    bool has_leaked_tables = true;
    std::map<std::string, double, std::less<>> statistics;
  };

  StorageLocation get_location() const;
  void run_process(Process& process);
  bool open_storage(Process& process);
  void declare_loss(Process& process);
  void run_workers(Process& process, const std::vector<std::vector<StoredReplica>>& replicas);
  void save_record(Process& process);
  void read_statistics(Process& process);
  // Returns the table files of all stores.
  FileTree::FileList list_tables();
  void count_snapshot();
  void handle_failure(Process& process, const absl::Status& cause);
  void end_process();

  ClusterState& cluster_;
  RunContext& context_;
  const NodeId node_;
  SimulatedDisk disk_;
  DurabilityModel model_;
  std::deque<Process> processes_;
  Process* process_ = nullptr;
  Time restart_time_;
  // No process has opened the storage since the disk was wiped.
  bool is_wiped_ = false;
  // Damage counts as checked once it has passed both a start and a scrub.
  DamageList damage_;
  std::string last_failure_;
};

}  // namespace tideline::storage_sim
