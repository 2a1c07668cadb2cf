// The parts of a replica that exist in every role.
#pragma once

#include "base/check.h"
#include "protocol/replication/applier.h"
#include "protocol/replication/election.h"
#include "protocol/replication/epoch_log.h"

namespace tideline {

struct Replica {
  Replica(Context& context, ReplicaDisk disk, LogState state = {})
      : context(context),
        shard(disk.shard),
        store(*disk.store),
        log(shard, context.log, read_checkpoint(disk.checkpoint, state), std::move(disk.log)),
        election(context, shard, log),
        applier(context, shard, log, store, std::move(state), disk.checkpoint.index) {}

  // False if the disk or the store is too far behind for this replica to lead.
  bool is_healthy() const {
    return log.get_sync_delay(context.now) < 2 * context.options.election_timeout &&
           applier.get_backlog_bytes() < context.options.max_unconfirmed_bytes / 2;
  }
  void report_event(std::string_view event) const {
    context.host.report_event(shard, election.get_term(), event);
  }

  Context& context;
  const ShardId shard;
  ShardStore& store;
  EpochLog log;
  Election election;
  Applier applier;

 private:
  static std::vector<Cut> read_checkpoint(const Checkpoint& checkpoint, LogState& state) {
    std::optional<std::vector<Cut>> cuts = decode_checkpoint(checkpoint, state);
    TIDELINE_CHECK(cuts.has_value());
    return std::move(cuts).value_or(std::vector<Cut>());
  }
};

}  // namespace tideline
