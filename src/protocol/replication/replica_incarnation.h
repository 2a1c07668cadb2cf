// One replica's view of its node's incarnation: whether the shard has admitted it, what its disk has lost,
// and whether a waiver lets it count for earlier incarnations.
#pragma once

#include "protocol/messages/replication.h"
#include "protocol/planted_bug.h"
#include "protocol/replication/applier.h"
#include "protocol/replication/replica_identity.h"
#include "protocol/replication/shard_waiver.h"

namespace tideline {

class ReplicaIncarnation {
 public:
  ReplicaIncarnation(const ReplicationContext& context, ShardId shard, EpochLog& log)
      : context_(context),
        shard_(shard),
        log_(log),
        has_lost_epochs_(std::max(log.get_end(), get_promised_end()) < log.get_vote_state().min_log_end) {}

  Voter get_voter() const { return {context_.node, context_.start.get_incarnation()}; }
  ReplicaIdentity get_identity() const;
  // True if the replica has stored a durable epoch that gives its incarnation a slot, and none that removes
  // it.
  bool is_admitted() const;
  // True from a start at which the log ended before a bound that no leader has set, until it has reached its
  // bound.
  bool has_lost_epochs() const { return has_lost_epochs_; }
  // Returns the part of the bound that no vote may ignore.
  LogEnd get_promised_end() const {
    return is_planted(PlantedBug::ignore_promised_bound) ? LogEnd() : log_.get_vote_state().promised_end;
  }
  // True until the replica has made up for a known loss.
  bool is_rebuilding() const {
    return has_lost_epochs_ || log_.get_vote_state().data_loss != DataLoss::kNone;
  }
  // True if the log is as `init` or an upgrade has left it, although a peer's `membership` shows that the
  // node has run on another one. The directory may be a mount point without its volume.
  bool is_directory_superseded(const Membership& membership) const;

  // Records the admission and the end of a rebuild. The log is durable up to `durable_index`.
  void advance_admission(EpochIndex durable_index);
  // The membership at the durable `position` gives this node no slot, so its earlier votes no longer count.
  void record_release(const LogEnd& position);
  // Starts or ends the waiver. `peer` has this replica's history, and has reported `term` and `data_loss`.
  // Returns the term that the replica must enter before it votes again, or 0.
  [[nodiscard]] Term update_waiver(NodeId peer, Term term, DataLoss data_loss);
  void record_candidate(const VoteRequest& request);
  // Continues the waiver that the node has used in this shard before it had the replica.
  void adopt_waiver(ShardWaiver waiver) { waiver_ = std::move(waiver); }
  // Returns the voters on whose state the waiver depends.
  std::vector<NodeId> list_waived_nodes() const {
    return waiver_.list_waived_nodes(context_, log_.get_memberships().get_latest());
  }

 private:
  bool is_waiver_needed() const { return waiver_.is_needed(context_, log_.get_memberships().get_latest()); }
  Term start_waiver(Term peer_term);

  const ReplicationContext& context_;
  const ShardId shard_;
  EpochLog& log_;
  bool has_lost_epochs_;
  // Until the sync, a crash would bring back VoteState::data_loss.
  bool is_admission_unsynced_ = false;
  // A release has cleared VoteState::data_loss, and the admission has yet to complete the recovery.
  bool is_loss_released_ = false;
  ShardWaiver waiver_;
};

}  // namespace tideline
