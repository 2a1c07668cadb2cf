// Removes the old segments of a node's log when a store is being purged, since they have its deleted values
// too. It also removes those with epochs of a deleted replica, whose purges this node no longer sees.
#pragma once

#include <map>

#include "storage/archiver_positions.h"
#include "storage/log/node_log.h"
#include "storage/store_set.h"

namespace tideline {

class LogPurger {
 public:
  using Clock = std::chrono::steady_clock;

  // Followers have `grace_period` to read the last epochs before a purge.
  LogPurger(Clock::duration grace_period, ArchiverPositions& archiver_positions)
      : grace_period_(grace_period), archiver_positions_(archiver_positions) {}

  // One thread calls it periodically. It does not block.
  void advance_purge(NodeLog& log, const StoreSet& stores, Clock::time_point now);

 private:
  // By StoreContext::id, because a store that replaces another may write the purged epochs to the log again.
  using Scopes = std::map<uint64_t, PurgeScope>;
  struct Round {
    // The purges whose checkpoints were durable when it began.
    Scopes scopes;
    Clock::time_point removal_time;
    // It waits for archivers until then.
    Clock::time_point archiver_deadline;
    bool has_warned = false;
  };

  // A round that is due, but has not started.
  struct Postponement {
    Clock::time_point start_time;
    // Those of the previous call.
    CatchUpLog::NeededIndexes lagging_copies;
  };

  // True while a copy lacks epochs that a round would remove, and does not advance.
  bool awaits_absent_copy(const NodeLog& log, Clock::time_point now);
  // True while the archivers of a shard lack epochs that `round` would remove.
  bool awaits_archivers(const NodeLog& log, const StoreSet& stores, Round& round, Clock::time_point now);

  // Under load, the log recycles the segments of a deleted replica by itself within this many grace periods.
  static constexpr int kDeletionGracePeriodCount = 20;
  // A round would force a node that is down to copy whole shards, and no purge is complete before that node
  // has taken part. So a round waits for it for up to this many grace periods, which is an hour. It waits
  // as long for archivers, because their archive would get a gap.
  static constexpr int kOutageGracePeriodCount = 240;

  const Clock::duration grace_period_;
  ArchiverPositions& archiver_positions_;
  // Since then, the log has had epochs of deleted replicas.
  std::optional<Clock::time_point> deletion_time_;
  std::optional<Postponement> postponement_;
  std::optional<Round> round_;
  // Those of the last complete round.
  Scopes purged_scopes_;
};

}  // namespace tideline
