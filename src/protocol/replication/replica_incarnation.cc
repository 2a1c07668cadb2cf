#include "protocol/replication/replica_incarnation.h"

#include <algorithm>

namespace tideline {

ReplicaIdentity ReplicaIncarnation::get_identity() const {
  const NodeStart& start = context_.start;
  ReplicaIdentity identity{.process = start.process,
                           .incarnation = start.get_incarnation(),
                           .data_loss = log_.get_vote_state().data_loss};
  if (waiver_.has_started() && !is_admitted() && is_waiver_needed())
    identity.waived_incarnations = list_waived_incarnations(start);
  return identity;
}

bool ReplicaIncarnation::is_admitted() const {
  if (is_admission_unsynced_ ||
      log_.get_vote_state().admitted_incarnation != context_.start.get_incarnation())
    return false;
  // Without its epochs, the replica has an outdated membership.
  return has_lost_epochs_ || log_.get_memberships().get_latest().find_stable_slot(get_voter());
}

bool ReplicaIncarnation::is_directory_superseded(const Membership& membership) const {
  const IncarnationList& incarnations = context_.start.incarnations;
  const bool has_logged_membership = log_.get_memberships().get_latest().leader.node != kNoNode;
  if (has_logged_membership || has_lost_epochs_ || !incarnations.contains_incarnation(kInitialIncarnation))
    return false;
  // A replica that a move or a split has created starts without a membership in any directory. One that
  // replaces a first copy has the bound of that copy's release.
  if (log_.get_vote_state().promised_end != LogEnd() ||
      context_.topology.splits.find_split(shard_) != nullptr ||
      std::ranges::count(context_.topology.shards[shard_].get_initial_replicas(), context_.node) == 0)
    return false;
  const auto is_other_incarnation = [&](const Voter& voter) {
    return voter.node == context_.node && !incarnations.contains_incarnation(voter.incarnation);
  };
  return std::ranges::any_of(membership.voters, is_other_incarnation) ||
         is_other_incarnation(membership.displaced_voter);
}

void ReplicaIncarnation::advance_admission(EpochIndex durable_index) {
  bool was_rebuilding = is_rebuilding();
  if (has_lost_epochs_ && log_.get_synced_end() >= log_.get_vote_state().min_log_end)
    has_lost_epochs_ = false;
  if (log_.get_vote_state().admitted_incarnation != context_.start.get_incarnation() &&
      log_.get_memberships()
          .get_membership(std::min(durable_index, log_.get_synced_index()))
          .find_stable_slot(get_voter())) {
    VoteState vote_state = log_.get_vote_state();
    vote_state.admitted_incarnation = context_.start.get_incarnation();
    vote_state.data_loss = DataLoss::kNone;
    log_.set_vote_state(vote_state);
    is_admission_unsynced_ = true;
    was_rebuilding |= std::exchange(is_loss_released_, false);
  }
  if (log_.is_vote_synced()) is_admission_unsynced_ = false;
  if (!was_rebuilding || is_rebuilding()) return;
  ++context_.counters.replicas_recovered;
  context_.host.report_event(shard_, log_.get_vote_state().term, "recovered");
}

void ReplicaIncarnation::record_release(const LogEnd& position) {
  VoteState vote_state = log_.get_vote_state();
  vote_state.promise_bound(position);
  is_loss_released_ |= std::exchange(vote_state.data_loss, DataLoss::kNone) != DataLoss::kNone;
  if (vote_state != log_.get_vote_state()) log_.set_vote_state(vote_state);
}

void ReplicaIncarnation::record_candidate(const VoteRequest& request) {
  if (!context_.start.waiver.sites.empty() && request.log_end >= log_.get_end())
    waiver_.record_candidate(request.membership);
}

Term ReplicaIncarnation::update_waiver(NodeId peer, Term term, DataLoss data_loss) {
  waiver_.record_data_loss(peer, data_loss);
  // A peer without its log does not know the shard's term.
  const bool is_term_known = data_loss != DataLoss::kLogLost;
  const bool awaits_admission = !is_admitted() && !is_admission_unsynced_;
  return !waiver_.has_started() && is_term_known && awaits_admission && is_waiver_needed()
             ? start_waiver(term)
             : 0;
}

Term ReplicaIncarnation::start_waiver(Term peer_term) {
  const Term next_term = waiver_.start_waiver(std::max(log_.get_vote_state().term, peer_term));
  const std::vector<Incarnation> incarnations = list_waived_incarnations(context_.start);
  const bool has_slot =
      std::ranges::any_of(log_.get_memberships().get_latest().old_voters, [&](const Voter& voter) {
        return voter.node == context_.node && std::ranges::count(incarnations, voter.incarnation) > 0;
      });
  std::string_view event = "uses its waiver";
  if (!has_slot) {
    event =
        "cannot use its waiver, because its log was rebuilt or damaged, or was last used on another machine "
        "or one without /etc/machine-id";
  } else if (log_.get_vote_state().data_loss != DataLoss::kNone) {
    event =
        "has a restored disk, so its waiver counts only beside another waiver, or once the waived site runs "
        "on an empty disk";
  }
  context_.host.report_event(shard_, log_.get_vote_state().term, event);
  return incarnations.empty() ? 0 : next_term;
}

}  // namespace tideline
