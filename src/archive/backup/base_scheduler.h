// Decides when the archiver of a shard uploads a base, and repairs the gaps of the archived log before that.
#pragma once

#include <stop_token>

#include "archive/backup/archiver_options.h"
#include "archive/format/archive.h"

namespace tideline::archive {

struct BaseSituation {
  // None if the shard has no base that the end of its archived log continues.
  std::optional<Duration> base_age;
  // The last base is from one of this archiver's nodes.
  bool owns_source = false;
  // The end of the archived log is from this archiver, so those before it in the order are not running.
  bool extends_log = false;
  // The source has completed a purge since the last base, which may therefore have erased values.
  bool precedes_purge = false;
};

enum class BaseDecision : uint8_t { kWait, kUseSameSource, kUseAnySource };

// Another source uploads the whole shard again, so the same one is kept until it is an interval overdue.
BaseDecision decide_base(const BaseSituation& situation, Duration base_interval);

// One thread at a time may call renew_base, and any thread the other methods.
class BaseScheduler {
 public:
  BaseScheduler(const ArchiverOptions& options, ReplicaClient& client, Archive& archive, ShardId shard)
      : options_(options), client_(client), archive_(archive), shard_(shard) {}

  // Reports that the object `name` has left the spool. It `extends_log` if the archive had no later epoch.
  void record_upload(const LogName& name, bool extends_log, bool follows_gap);
  // Reports the last purge that the shard's log has requested.
  void record_purge_request(const PurgeScope& scope);
  // Uploads a base if one is due.
  void renew_base(const std::stop_token& stop_token);

 private:
  // The newest base at the last review.
  struct KnownBase {
    BaseName name;
    NodeFilter is_source;
    PurgeScope purged_scope;
    Time discovery_time;
  };

  // Asks the source of the last base for its purged scope, if a purge is in progress and it is this
  // archiver's turn.
  std::optional<PurgeScope> poll_purged_scope();
  void review_bases(const std::optional<PurgeScope>& purged_scope, const std::stop_token& stop_token);
  bool is_own_node(NodeId node) const { return options_.is_own_node(*client_.get_config(), node); }

  const ArchiverOptions& options_;
  ReplicaClient& client_;
  Archive& archive_;
  const ShardId shard_;
  // The last epoch of the last object from the spool if that has extended the archived log, and otherwise 0.
  std::atomic<EpochIndex> extended_index_ = 0;
  std::atomic<bool> is_review_requested_ = false;
  std::atomic<bool> is_repair_requested_ = false;
  std::mutex mutex_;
  // Guarded by mutex_.
  PurgeScope requested_scope_;
  std::optional<KnownBase> known_base_;
  // Since then, requested_scope_ has been above that of known_base_.
  std::optional<Time> purge_start_time_;
  Time next_poll_time_;
  Time next_review_time_;
};

}  // namespace tideline::archive
