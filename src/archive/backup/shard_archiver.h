// The continuous backup of one shard. Up to three archivers run one each. They do not communicate: each sees
// in the archive what the others have done, and objects that overlap are harmless.
#pragma once

#include <stop_token>

#include "archive/backup/archiver_options.h"
#include "archive/backup/log_copier.h"
#include "archive/backup/spool.h"

namespace tideline::archive {

struct BaseSituation {
  // None if the shard has no base that the end of its archived log continues.
  std::optional<Duration> base_age;
  // The last base is from one of this archiver's nodes.
  bool owns_source = false;
  // The end of the archived log is from this archiver, so those before it in the order are not running.
  bool extends_log = false;
};

enum class BaseDecision : uint8_t { kWait, kUseSameSource, kUseAnySource };

// Another source uploads the whole shard again, so the same one is kept until it is an interval overdue.
BaseDecision decide_base(const BaseSituation& situation, Duration base_interval);

// Each of the three tasks returns the delay before its next call. They may run at the same time.
// If the shard has moved off the archiver's nodes, it copies the log until some time after its first upload,
// because the archivers of the new nodes can only take over while the archive is reachable.
class ShardArchiver {
 public:
  ShardArchiver(const ArchiverOptions& options, ReplicaClient& client, Archive& archive, Spool& spool,
                ShardId shard);

  ShardId get_shard() const { return shard_; }
  bool has_archived_base() const { return archive_.read_last_base(shard_).has_value(); }

  // Copies epochs from the replicas to the spool.
  Duration spool_log();
  // Moves an object from the spool to the archive, unless another archiver has written its epochs in time.
  Duration upload_log();
  // Uploads a base if one is due.
  Duration renew_base(const std::stop_token& stop_token);

  // Writes the epochs that have been read to the spool. No task may be running.
  void flush_log() { copier_.flush_epochs(); }
  // Copies the log until it resolves `clock`, or until `deadline`, and empties the spool into the archive.
  // Returns false if the log ends before `clock`. No task may be running.
  bool drain_log(uint64_t clock, Time deadline);

 private:
  bool is_own_node(NodeId node) const { return std::ranges::count(options_.nodes, node) > 0; }
  // Returns the replicas, starting with those on this archiver's nodes.
  std::vector<NodeId> list_nearest_replicas() const;
  // Returns the index of the first replica on this archiver's nodes, or the replica count if there is none.
  int find_own_rank() const;
  bool has_handed_over() const;
  void move_to_archive(const LogName& name);

  const ArchiverOptions& options_;
  ReplicaClient& client_;
  Archive& archive_;
  Spool& spool_;
  const ShardId shard_;
  // An object stays in the spool for some log intervals per archiver that precedes this one.
  const int rank_;
  std::atomic<Time> first_upload_time_ = Time::max();
  LogCopier copier_;
  // The last epoch of the last object from the spool if that has extended the archived log, and otherwise 0.
  std::atomic<EpochIndex> extended_index_ = 0;
  // An upload has not continued the previous one, so the archive may have a gap.
  std::atomic<bool> is_review_requested_ = false;
  Time next_review_time_;
};

}  // namespace tideline::archive
