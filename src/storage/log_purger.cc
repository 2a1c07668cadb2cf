#include "storage/log_purger.h"

#include <spdlog/spdlog.h>

namespace tideline {

void LogPurger::advance_purge(NodeLog& log, const StoreSet& stores, Clock::time_point now) {
  if (round_ && now >= round_->removal_time && !awaits_archivers(log, stores, *round_, now) &&
      log.finish_purge()) {
    purged_scopes_ = std::move(round_->scopes);
    round_.reset();
  }
  Scopes scopes;
  bool needs_round = false;
  stores.visit_stores([&](DiskShardStore& store, const StoreContext& context) {
    const std::shared_ptr<const Version> version = store.get_durable_version();
    const PurgeScope scope = scopes[context.id] = version->horizons->purge;
    const PurgeScope log_scope = purged_scopes_[context.id];
    if (log_scope > version->purged_scope) store.complete_purge(log_scope);
    needs_round |= scope > std::max(version->purged_scope, log_scope);
  });
  deletion_time_ = log.has_deleted_epochs(stores.list_shards()) ? std::optional(deletion_time_.value_or(now))
                                                                : std::nullopt;
  needs_round |= deletion_time_ && now - *deletion_time_ >= kDeletionGracePeriodCount * grace_period_;
  if (!needs_round || round_) return postponement_.reset();
  if (awaits_absent_copy(log, now)) return;
  postponement_.reset();
  deletion_time_.reset();
  log.start_purge();
  round_ = {std::move(scopes), now + grace_period_, now + kOutageGracePeriodCount * grace_period_};
}

bool LogPurger::awaits_archivers(const NodeLog& log, const StoreSet& stores, Round& round,
                                 Clock::time_point now) {
  const std::vector<ShardId> shards = stores.list_shards();
  for (const auto& [key, last_index] : archiver_positions_.list_indexes()) {
    const ShardId shard = key.shard;
    const bool has_replica = std::ranges::count(shards, shard) > 0;
    if (has_replica && last_index > 0 && !log.is_epoch_before_purge(shard, last_index + 1)) continue;
    if (has_replica && now < round.archiver_deadline) {
      if (!std::exchange(round.has_warned, true))
        spdlog::warn("a purge waits for up to an hour, because an archive lacks the last epochs of shard {}",
                     shard);
      return true;
    }
    // Later rounds do not wait for archivers that may never return.
    archiver_positions_.remove_index(key);
  }
  return false;
}

bool LogPurger::awaits_absent_copy(const NodeLog& log, Clock::time_point now) {
  const CatchUpLog::NeededIndexes copies = log.list_lagging_copies();
  if (!postponement_) postponement_ = {now, copies};
  const CatchUpLog::NeededIndexes previous_copies = std::exchange(postponement_->lagging_copies, copies);
  return now - postponement_->start_time < kOutageGracePeriodCount * grace_period_ &&
         std::ranges::find_first_of(copies, previous_copies) != copies.end();
}

}  // namespace tideline
