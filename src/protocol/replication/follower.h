// The receiving side of replication: epochs, snapshots and bounds.
#pragma once

#include "protocol/messages/replication.h"
#include "protocol/replication/replica_state.h"
#include "protocol/replication/snapshot_fetcher.h"

namespace tideline {

// The handlers take messages whose sender Election::accept_leader has accepted.
class Follower {
 public:
  explicit Follower(ReplicaState& replica);

  void handle_append(const Append& append);
  void handle_snapshot_offer(const SnapshotOffer& offer);
  // `sender` need not be the leader.
  void handle_snapshot_chunk(NodeId sender, const SnapshotChunk& chunk) {
    fetcher_.handle_chunk(sender, chunk);
  }
  void on_snapshot_chunk_stored(const SnapshotChunkStored& event);
  void on_snapshot_installed(const SnapshotInstalled& event);

  // `request` may have been relayed, so its sender need not be the accepted leader. It is of the current
  // term.
  void handle_bound_request(NodeId sender, const BoundRequest& request);
  // Sends the acknowledgements that waited for a sync, and that no publication carries.
  void send_acknowledgements();
  void on_heartbeat();
  // Charges the durable but unapplied epochs to the node's pool. Those of a leader are charged by Admission.
  void update_charge(bool is_leader) {
    charge_.set_bytes(is_leader ? 0 : replica_.applier.get_backlog_bytes());
  }
  void send_status(NodeId leader);
  // The epochs after `index` are about to be replaced by some that no leader has sent.
  void limit_match_index(EpochIndex index) { match_index_ = std::min(match_index_, index); }

  // While true, the store must not be written.
  bool is_storing_chunk() const { return fetcher_.is_storing_chunk(); }
  bool is_receiving_snapshot() const { return fetcher_.is_active(); }
  bool can_campaign() const {
    return !context_.is_stopping && !is_storing_chunk() && replica_.can_lead() &&
           replica_.election.can_be_elected() && replica_.has_link_to_peer();
  }
  // True if the replica can take over without a backlog, at the latest once it is admitted.
  bool accepts_leadership() const;

 private:
  // Missed overwrites can leave so much garbage that neither a compaction nor a snapshot fits any more. So a
  // catch-up that is running out of space tries a snapshot once, while there is still room. If that is too
  // large, it goes on only while a compaction fits.
  enum class EarlySnapshot : uint8_t { kUntried, kRequested, kTooLarge };

  void charge_missed_epoch(size_t byte_count);
  void restart_space_accounting();
  // Forgets what was learned from the leader of an earlier term.
  void synchronize_term();
  void record_shard_progress();
  // Returns kUntried while the shard confirms nothing, because it may be waiting for this replica.
  EarlySnapshot get_early_snapshot() const;
  bool lacks_catch_up_space() const;
  bool is_congested() const;
  EpochIndex get_synced_index() const { return std::min(match_index_, replica_.log.get_synced_index()); }

  ReplicaState& replica_;
  const ReplicationContext& context_;
  MemoryCharge charge_;

  Term term_ = 0;
  // The log is known to equal the leader's up to this index.
  EpochIndex match_index_ = 0;
  uint32_t rejected_stream_ = 0;
  EpochIndex conflict_index_ = 0;
  size_t unreported_bytes_ = 0;
  // The size of the next epoch, from its arrival until it is accepted.
  size_t offered_bytes_ = 0;
  // Append::is_missed of that epoch.
  bool is_catching_up_ = false;
  // The last status without lacks_catch_up_space, or the last accepted epoch.
  Time space_wait_start_;
  // CatchUpSpace::get_charged_bytes at the first epoch of this catch-up.
  std::optional<uint64_t> start_charged_bytes_;
  EarlySnapshot early_snapshot_ = EarlySnapshot::kUntried;
  // As in the leader's last status, and when that index last advanced or had no epoch to wait for.
  EpochIndex leader_durable_index_ = 0;
  Time last_shard_progress_;
  // FollowerStatus::synced_index of the last status.
  EpochIndex reported_synced_index_ = 0;
  // The sender and the request that get a reply once the vote state is synced.
  std::optional<std::pair<NodeId, BoundRequest>> pending_bound_;

  SnapshotFetcher fetcher_{replica_};
};

}  // namespace tideline
