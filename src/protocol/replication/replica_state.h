// The parts of a replica that exist in every role.
#pragma once

#include <array>

#include "protocol/replication/applier.h"
#include "protocol/replication/election.h"
#include "protocol/replication/epoch_log.h"
#include "protocol/replication/replica_health.h"
#include "protocol/store_reader.h"
#include "protocol/worker_config.h"

namespace tideline {

struct ReplicaState {
  ReplicaState(const ReplicationContext& context, ReplicaDisk disk, LogState state = {});

  // Returns what keeps this replica from leading well, apart from what only a leader can measure.
  Impairment find_impairment() const;
  bool is_log_stalled() const;
  // False if the log or the store is too far behind for this replica to lead at all.
  bool can_lead() const { return !is_log_stalled() && !is_store_backlogged(); }
  void report_event(std::string_view event) const {
    context.host.report_event(shard, election.get_term(), event);
  }

  const ReplicationContext& context;
  const ShardId shard;
  // The nodes of the other replicas.
  const std::array<NodeId, kReplicaCount - 1> peers;
  ShardStore& store;
  StoreReader reader;
  EpochLog log;
  Election election;
  Applier applier;
  PeerSurvey survey;
  ReplicaHealth health;

 private:
  bool is_store_backlogged() const;
};

// Work that makes no progress for this long has stalled. It is above the delays that mere load causes.
inline Duration get_stall_timeout(const ProtocolOptions& options) { return 4 * options.election_timeout; }

}  // namespace tideline
