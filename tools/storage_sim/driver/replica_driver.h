// Uses the log and the store of one replica at random, within the contracts in src/ports.
#pragma once

#include "storage_sim/driver/log_driver.h"
#include "storage_sim/driver/snapshot_peer.h"
#include "storage_sim/driver/store_checker.h"
#include "storage_sim/driver/version_checker.h"

namespace tideline::storage_sim {

// What a replica needs from its node.
struct ReplicaHooks {
  std::function<void()> wake_worker;
  std::function<void(ShardId shard, EpochIndex index)> on_snapshot_installed;
  std::function<double(std::string_view name)> get_statistic;
};

class ReplicaDriver {
 public:
  ReplicaDriver(ClusterState& cluster, NodeId node, const StoredReplica& stored, Log& log,
                LogModel::Batch& open_batch, ReplicaHooks hooks);

  ShardId get_shard() const { return state_.shard; }
  LogDriver& get_log_driver() { return log_driver_; }
  // The latest time for the next iteration, apart from steps.
  Time get_deadline() const { return snapshot_peer_.get_deadline(); }
  // True if it has applied the whole history, and has checked its rows since.
  bool is_settled() const {
    return has_started_final_check_ &&
           checker_.get_pending_count() + version_checker_.get_pending_count() == 0;
  }

  // Takes random actions.
  void run_step();
  // Handles events and does the work that they permit. Returns true if it must run again without a wakeup.
  bool run_iteration();

 private:
  enum class Pause : uint8_t { kNone, kApplying, kAppending };

  void update_pause();
  void append_random_records();
  void set_serving(bool is_serving);
  void apply_epochs();
  void settle_replica();
  void handle_event(StoreEvent event);

  ReplicaState state_;
  const ReplicaHooks hooks_;
  LogDriver log_driver_;
  StoreChecker checker_;
  VersionChecker version_checker_;
  SnapshotPeer snapshot_peer_;
  bool is_serving_ = false;
  // The recovered rows are checked before any epoch overwrites them.
  bool is_checking_recovery_ = false;
  bool has_started_final_check_ = false;
  Pause pause_ = Pause::kNone;
  int remaining_pause_steps_ = 0;
  // The log's written bytes at a time when it had an epoch that is still not applied.
  std::optional<double> pinned_log_position_;
};

}  // namespace tideline::storage_sim
