// One node, and the machine that has its address. A replaced machine may still exist, and may get the address
// back. Every fault method is idempotent, except those that change machines.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "sim/cluster/simulated_process.h"

namespace tideline::sim {

enum class UnsyncedWrites : uint8_t { kDrop, kKeepSome };

// What the process of a machine does when another machine takes its node. A duplicate keeps running, and
// receives the same frames.
enum class ReplacedProcess : uint8_t { kFrozen, kDuplicate };

void add_counters(Counters& total, const Counters& counters);

class SimulatedNode {
 public:
  // The node is down, and its disk is that of a newly created cluster.
  SimulatedNode(ClusterContext& cluster, NodeId id);

  // Saves `topology`, which has this node, as `tideline join` and `rebuild` do.
  void join_cluster(const Topology& topology) { machine_->disk.topology = topology; }
  // False if the published topology, or else the node's own, lacks it or is removing it. It then does not
  // start.
  bool is_member() const;
  void start_process(const SiteWaiver& waiver = {});
  void crash_process(UnsyncedWrites unsynced_writes = UnsyncedWrites::kDrop);
  // Makes the next process start without the cluster time that the stopped one has saved.
  void forget_clock_offset() { machine_->witness.value().clock_offset = {}; }
  // Crashes the whole machine, which loses its local witness.
  void cut_power(UnsyncedWrites unsynced_writes = UnsyncedWrites::kDrop);
  // See Worker::request_stop. The node keeps running.
  void request_stop();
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
  // Gives the node to a new machine with `disk`, on which it is down. The present one becomes the other
  // machine.
  void replace_machine(const Disk& disk, ReplacedProcess replaced_process = ReplacedProcess::kFrozen);
  // Exchanges the present and the other machine, whose process resumes if it has one.
  void switch_machines(ReplacedProcess replaced_process = ReplacedProcess::kFrozen);
  void destroy_other_machine() { other_machine_.reset(); }
  bool has_other_machine() const { return other_machine_ != nullptr; }

  void receive_frame(NodeId sender, std::string frame);

  NodeId get_id() const { return id_; }
  const Disk& get_disk() const { return machine_->disk; }
  NodeClock& get_clock() { return clock_; }
  // Null while the node is down.
  SimulatedProcess* get_process() { return machine_->process.get(); }
  const SimulatedProcess* get_process() const { return machine_->process.get(); }
  bool is_running() const { return machine_->process != nullptr; }
  bool has_workers() const { return is_running() && !get_process()->get_workers().empty(); }
  bool is_accepting_sends() const { return has_workers() && !is_shutting_down_; }
  // True if the workers run, and their status shows that every replica is admitted and has reached its bound.
  bool is_recovered() const;

  // Empty unless has_workers().
  std::vector<WorkerStatus> get_worker_statuses() const;
  std::optional<ReplicaStatus> get_replica_status(ShardId shard) const;
  // The sum over all workers and all starts.
  Counters get_counters() const;

 private:
  struct Machine {
    // Where the last process left the log.
    struct LocalWitness {
      Incarnation incarnation = kInitialIncarnation;
      LogSequence log_sequence = 0;
      Time last_sync_time;
      OffsetInterval clock_offset;
    };

    MachineId id = kUnknownMachine;
    Disk disk;
    std::optional<LocalWitness> witness;
    std::unique_ptr<SimulatedProcess> process;
  };

  // Chooses the incarnation and records known losses, as the real storage does when it opens the log.
  void open_log();
  void update_suspension();
  void exit_if_drained();

  ClusterContext& cluster_;
  NodeId id_;
  // The last id of an incarnation or a machine.
  uint64_t last_unique_id_ = 0;
  NodeClock clock_;
  bool is_paused_ = false;
  bool is_disk_stalled_ = false;
  bool is_shutting_down_ = false;
  Counters past_counters_;
  Alarm drain_alarm_;
  std::unique_ptr<Machine> machine_;
  std::unique_ptr<Machine> other_machine_;
  ReplacedProcess replaced_process_ = ReplacedProcess::kFrozen;
};

}  // namespace tideline::sim
