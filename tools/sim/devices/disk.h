// What survives a node's crash, and how the node's simulated storage behaves.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "model/topology.h"
#include "ports/log.h"
#include "ports/shard_store.h"
#include "sim/devices/rows.h"
#include "sim/runtime/environment.h"

namespace tideline::sim {

struct DiskProfile {
  // Each duration is drawn from half of its maximum up to the maximum.
  Duration max_sync_time = std::chrono::milliseconds(1);
  Duration max_read_time = std::chrono::microseconds(200);
  Duration max_checkpoint_time = std::chrono::milliseconds(20);
  Duration checkpoint_interval = std::chrono::milliseconds(500);
  double cache_miss_rate = 0;
  // How long the versions before a checkpoint stay readable.
  Duration version_retention = std::chrono::seconds(2);
  // The probability that a checkpoint drops all pins and older versions, as exceeding their memory budget
  // does.
  double version_eviction_rate = 0;
  // The probability that a completed checkpoint truncates the log.
  double truncation_rate = 1;
  // A truncation keeps this many epochs before the checkpoint, as the real log keeps a number of bytes.
  EpochIndex retained_epoch_count = 0;
  size_t snapshot_chunk_bytes = 4096;
  // If false, a store takes no chunk of a snapshot, like a real one that waits for disk space.
  bool has_snapshot_space = true;
  // A truncation also keeps the epochs that a follower has needed within this time, and those of
  // Log::set_catch_up_index. Zero models a log that has no spare disk space for them.
  Duration catch_up_timeout{0};
};

// Consecutive epochs of one shard.
class EpochRun {
 public:
  // Follows the contract of Log::append_epoch.
  void append_epoch(const Epoch& epoch) {
    if (epoch.index > get_last_index() + 1) epochs_.clear();
    while (!epochs_.empty() && epochs_.back().index >= epoch.index) epochs_.pop_back();
    epochs_.push_back(epoch);
  }
  void truncate_through(EpochIndex index) {
    while (!epochs_.empty() && epochs_.front().index <= index) epochs_.pop_front();
  }
  const Epoch* find_epoch(EpochIndex index) const {
    if (epochs_.empty() || index < epochs_.front().index || index > get_last_index()) return nullptr;
    return &epochs_[index - epochs_.front().index];
  }
  EpochIndex get_last_index() const { return epochs_.empty() ? 0 : epochs_.back().index; }
  LogEnd get_end() const { return {epochs_.empty() ? 0 : epochs_.back().term, get_last_index()}; }

 private:
  std::deque<Epoch> epochs_;
};

// The part of a snapshot that a follower has stored.
struct PartialSnapshot {
  uint64_t id = 0;
  std::string bytes;
  uint64_t total_bytes = 0;
  uint64_t chunk_bytes = 0;
};

struct ShardDisk {
  VoteState vote_state;
  EpochRun epochs;
  // What a damage has removed from `epochs`. See ShardLog::discarded_epochs.
  EpochRun discarded_epochs;
  // The last epoch that was appended, which the log remembers after a truncation.
  LogEnd log_end;
  Checkpoint checkpoint;
  // The rows as of `checkpoint`.
  Rows rows;
  PartialSnapshot partial_snapshot;

  // What the real storage does after damage to a log segment before the last, and after damage to a manifest
  // or a table.
  void discard_epochs() {
    vote_state.min_log_end = std::max(vote_state.min_log_end, std::exchange(log_end, {}));
    if (discarded_epochs.get_last_index() == 0) discarded_epochs = epochs;
    epochs = {};
  }
  void discard_store() {
    discard_epochs();
    *this = {.vote_state = vote_state, .discarded_epochs = discarded_epochs};
  }
};

// A default-constructed Disk is a rebuilt one. A copy is an atomic backup.
struct Disk {
  // What the real storage does after damage to the last segment of the log.
  void mark_log_damaged() { incarnations = {}; }
  bool has_replica(ShardId shard) const { return replica_shards && replica_shards->contains(shard); }
  void set_has_replica(ShardId shard, bool is_present) {
    if (!replica_shards) replica_shards.emplace();
    is_present ? void(replica_shards->insert(shard)) : void(replica_shards->erase(shard));
  }
  bool is_log_lost() const { return incarnations.entries.empty(); }

  IncarnationList incarnations;
  LogSequence log_sequence = 0;
  // Tells apart two logs of the same length, as the salts of real segments do.
  Time last_sync_time;
  std::map<ShardId, ShardDisk> shards;
  // Those of which the node has a replica. The first start sets it, as `init` or `rebuild` would have.
  std::optional<std::set<ShardId>> replica_shards;
  // The latest that the node has saved. Without one, it starts with that of the ClusterSpec.
  std::optional<Topology> topology;
};

class ReplicationMonitor;

// What the log and the stores of one running process share.
struct StorageContext {
  Duration draw_latency(Duration max) const { return environment.random.draw_duration(max / 2, max); }
  // Runs `task` once a write that takes up to `max_latency` is durable.
  void schedule_write(Duration max_latency, Task task) const {
    environment.scheduler.schedule_task(write_tasks, draw_latency(max_latency), std::move(task));
  }
  void schedule_read(Task task) const {
    environment.scheduler.schedule_task(read_tasks, draw_latency(profile.max_read_time), std::move(task));
  }

  Environment& environment;
  ReplicationMonitor& monitor;
  const DiskProfile& profile;
  Disk& disk;
  NodeId node = 0;
  TaskGroup read_tasks = TaskGroup::kGlobal;
  TaskGroup write_tasks = TaskGroup::kGlobal;
};

}  // namespace tideline::sim
