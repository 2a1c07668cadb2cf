// The parts of a replica that exist in every role.
#pragma once

#include <absl/container/inlined_vector.h>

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
  const Membership& get_membership() const { return log.get_memberships().get_latest(); }
  // Returns the other copies of the latest membership that the topology has.
  absl::InlinedVector<NodeId, kVoterCount + 1> list_peers() const;
  // Epochs need a direct link to a present or a desired copy, although votes do not.
  bool has_link_to_peer() const;
  // Returns the slot under which this replica may publish its epoch `index`.
  std::optional<VoterSlot> find_publishing_slot(EpochIndex index) const {
    return log.get_memberships().get_membership(index).find_publishing_slot(incarnation.get_voter());
  }
  // False if the log or the store is too far behind for this replica to lead at all.
  bool can_lead() const { return !is_log_stalled() && !is_store_backlogged(); }
  void report_event(std::string_view event) const {
    context.host.report_event(shard, election.get_term(), event);
  }

  const ReplicationContext& context;
  const ShardId shard;
  ShardStore& store;
  StoreReader reader;
  EpochLog log;
  Applier applier;
  ReplicaIncarnation incarnation;
  HistoryCheck history;
  Election election;
  ReplicaHealth health;

 private:
  bool is_store_backlogged() const;
};

// Work that makes no progress for this long has stalled. It is above the delays that mere load causes.
inline Duration get_stall_timeout(const ProtocolOptions& options) { return 4 * options.election_timeout; }

}  // namespace tideline
