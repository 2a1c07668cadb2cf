// The continuous backup of one shard. Up to three archivers run one each. They do not communicate: each sees
// in the archive what the others have done, and objects that overlap are harmless.
#pragma once

#include "archive/backup/base_scheduler.h"
#include "archive/backup/lag_reporter.h"
#include "archive/backup/log_copier.h"
#include "archive/backup/spool.h"

namespace tideline::archive {

// True if the permitted sites of `shard` include no site of the archiver's nodes.
bool is_forbidden_shard(const ArchiverOptions& options, const ReplicaClient& client, ShardId shard);

// Each of the three tasks returns the delay before its next call. They may run at the same time, and beside
// the other methods. If the shard has moved off the archiver's nodes, it copies the log until some time after
// its next upload, because the archivers of the new nodes can only take over while the archive is reachable.
// At a forbidden site it stops at once, and uploads without a standby delay.
class ShardArchiver {
 public:
  ShardArchiver(const ArchiverOptions& options, ReplicaClient& client, Archive& archive, Spool& spool,
                ShardId shard);

  ShardId get_shard() const { return shard_; }
  // False once it has handed the shard over, and while the topology lacks it. It then only empties the spool.
  bool is_copying() const;
  // Returns the last epoch that it no longer needs from the nodes, or 0.
  EpochIndex get_spooled_index() const { return spooled_index_; }

  // Copies epochs from the replicas to the spool.
  Duration spool_log();
  // Moves an object from the spool to the archive, unless another archiver has written its epochs in time.
  Duration upload_log();
  // Uploads a base if one is due.
  Duration renew_base(const std::stop_token& stop_token);

  // From now on, the tasks wait for no interval, and copy the log only until it resolves `clock`.
  void start_drain(uint64_t clock) { drain_clock_ = clock; }
  // True once the spool has got all epochs of the drain.
  bool has_spooled_drain() const { return has_spooled_drain_; }
  // Needs has_spooled_drain. Returns the children of the splits before the clock of the drain.
  const std::vector<ShardId>& get_drained_children() const { return drained_children_; }
  // Changes whenever the spooled or the archived log resolves a later clock.
  uint64_t get_progress() const { return copied_clock_ + uploaded_clock_; }
  // Returns true if the newest base restores this shard at `clock` or later, and false if that needs an older
  // base or that of an ancestor. Throws if the log has a gap. `tables` is the result of list_tables.
  bool check_newest_base(uint64_t clock, const std::vector<ObjectInfo>& tables) const;

 private:
  // Returns the index of the first replica on this archiver's nodes, or none.
  std::optional<int> find_own_rank() const;
  // A LogCopier::CursorFinder.
  std::optional<LogCursor> find_saved_end(EpochIndex index) const;
  Duration copy_epochs();
  Duration drain_epochs();
  void save_position();
  void move_to_archive(const Spool::Entry& entry);

  static constexpr uint64_t kNoDrainClock = UINT64_MAX;

  const ArchiverOptions& options_;
  ReplicaClient& client_;
  Archive& archive_;
  Spool& spool_;
  const ShardId shard_;
  // These three belong to spool_log.
  LogCopier copier_;
  Time next_position_time_;
  std::vector<ShardId> drained_children_;
  BaseScheduler base_scheduler_;
  // It belongs to upload_log.
  LagReporter lag_reporter_;
  // When the copier last had all epochs of its replica, or else when it started.
  std::atomic<Time> catch_up_time_;
  // Set by the first upload after the shard has moved away.
  std::atomic<Time> handover_time_ = Time::max();
  std::atomic<EpochIndex> spooled_index_ = 0;
  std::atomic<uint64_t> copied_clock_ = 0;
  std::atomic<uint64_t> uploaded_clock_ = 0;
  std::atomic<uint64_t> drain_clock_ = kNoDrainClock;
  std::atomic<bool> has_spooled_drain_ = false;
};

}  // namespace tideline::archive
