#include "protocol/replication/leader_quorum.h"

#include <fmt/format.h>

#include "base/check.h"

namespace tideline {

LeaderQuorum::LeaderQuorum(ReplicaState& replica, EpochBuilder& builder)
    : replica_(replica), context_(replica.context), builder_(builder), first_index_(builder.get_index()) {
  record_contact(context_.node, replica.incarnation.get_identity());
  for (const QuorumReply& vote : replica.election.get_peer_votes()) record_contact(vote.node, vote.identity);
}

VoterProgress& LeaderQuorum::record_contact(NodeId node, const ReplicaIdentity& identity) {
  // A follower that does not hear its leader still sends statuses.
  if (!contact_times_.contains(node) || context_.cluster_view.is_reachable(node))
    contact_times_[node] = context_.clock.now;
  auto voter =
      std::ranges::find(progress_, node, [](const VoterProgress& entry) { return entry.reply.node; });
  if (voter == progress_.end() || voter->reply.identity.process != identity.process) {
    if (voter == progress_.end()) voter = progress_.emplace(voter);
    const EpochIndex open_index = builder_.take_position().index;
    *voter = {.site = context_.topology.nodes[node].site,
              .first_index = is_planted(PlantedBug::count_unheard_process) ? first_index_ : open_index};
  }
  voter->reply = {node, identity};
  return *voter;
}

void LeaderQuorum::handle_follower_status(NodeId sender, const FollowerStatus& status) {
  VoterProgress& voter = record_contact(sender, status.identity);
  placement_.record_log_state(
      sender, status.synced_index < status.match_index && status.synced_index <= voter.stored_index);
  if (status.synced_index <= replica_.log.get_last_index())
    voter.stored_index = std::max(voter.stored_index, status.synced_index);
}

void LeaderQuorum::handle_bound_reply(NodeId sender, const BoundReply& reply) {
  if (reply.requester != context_.start.process) return;
  VoterProgress& voter = record_contact(sender, reply.identity);
  if (reply.index <= replica_.log.get_last_index())
    voter.bound_index = std::max(voter.bound_index, reply.index);
}

EpochIndex LeaderQuorum::get_watermark() const {
  return std::max(counted_watermark_, context_.tracker.get_watermark(replica_.shard, builder_.get_term()));
}

bool LeaderQuorum::advance_quorum() {
  const EpochIndex previous_watermark = get_watermark();
  progress_.front().reply.identity = replica_.incarnation.get_identity();
  progress_.front().stored_index = replica_.log.get_synced_index();
  if (find_replicated_index(progress_) > previous_watermark) {
    counted_watermark_ = std::max(counted_watermark_, find_durable_index(get_membership(), progress_));
    // An epoch of an earlier term can be on a quorum and still be replaced.
    TIDELINE_CHECK(counted_watermark_ == 0 ||
                   replica_.log.get_term(counted_watermark_) == builder_.get_term());
  }
  if (plan_change()) builder_.take_position();
  return counted_watermark_ > previous_watermark;
}

std::optional<Voter> LeaderQuorum::find_voter(NodeId node) const {
  for (const VoterProgress& entry : progress_) {
    if (entry.reply.node == node) return Voter{node, entry.reply.identity.incarnation};
  }
  return std::nullopt;
}

void LeaderQuorum::plan_move(MoveProgress progress) {
  planned_move_.reset();
  // A learner that leads gets no status, and must not take a slot with the mark of an empty disk.
  if (is_membership_durable() && std::ranges::count(get_membership().list_voter_nodes(), context_.node) == 0)
    replica_.incarnation.record_release({builder_.get_term(), get_last_change_index()});
  progress.is_membership_stable &= is_membership_durable() && !get_membership().is_joint();
  if (const NodeId learner = get_membership().get_learner();
      learner == context_.node || (progress.has_learner_caught_up && progress.is_learner_healthy))
    placement_.record_ready_learner(learner);
  std::optional<CopyChange> change = plan_copy_change(context_, replica_.shard, get_membership(), progress);
  if (!change) return;
  Membership next = get_membership();
  next.copies = std::move(change->copies);
  next.placement_version = context_.topology.shards[replica_.shard].placement_version;
  if (const std::optional<VoterSlot> slot = change->slot) {
    const std::optional<Voter> learner = find_voter(get_membership().get_learner());
    if (!learner) return;
    VoterList voters = next.voters;
    voters[*slot] = *learner;
    next = next.plan_change(voters).value_or(next);
    // A joint membership that cannot be completed would stop the shard.
    if (!has_contact(next, context_.options.election_timeout)) return;
  }
  planned_move_ = std::move(next);
}

std::optional<Membership> LeaderQuorum::plan_change() const {
  if (planned_move_) return planned_move_;
  if (!is_membership_durable() && !is_planted(PlantedBug::overlap_membership_changes)) return std::nullopt;
  VoterList desired_voters = get_membership().voters;
  for (VoterSlot slot = 0; slot < kVoterCount; ++slot) {
    const NodeId node = placement_.get_desired_node(slot, desired_voters[slot]);
    if (node != desired_voters[slot].node) desired_voters[slot] = get_membership().displaced_voter;
    desired_voters[slot] = find_voter(node).value_or(desired_voters[slot]);
  }
  return get_membership().plan_change(desired_voters);
}

std::string LeaderQuorum::get_node_name(NodeId node) const {
  const auto& nodes = context_.topology.nodes;
  return node < nodes.size() ? nodes[node].name : fmt::format("node {}", node);
}

bool LeaderQuorum::report_moved_slot(const Membership& next) const {
  const auto [old_voter, new_voter] =
      std::ranges::mismatch(get_membership().voters, next.voters, {}, &Voter::node, &Voter::node);
  if (new_voter == next.voters.end()) return false;
  replica_.report_event(fmt::format("moves a vote from {} to {}{}", get_node_name(old_voter->node),
                                    next.has_copy(new_voter->node) ? "" : "the arbiter ",
                                    get_node_name(new_voter->node)));
  return true;
}

void LeaderQuorum::report_changed_learner(const Membership& next) const {
  if (const NodeId node = get_membership().get_learner(); node != kNoNode && !next.has_copy(node))
    replica_.report_event("removes the copy on " + get_node_name(node));
  if (const NodeId node = next.get_learner(); node != kNoNode && !get_membership().has_copy(node))
    replica_.report_event("adds a copy on " + get_node_name(node));
}

void LeaderQuorum::complete_header() {
  const EpochLog& log = replica_.log;
  const EpochIndex common_index = std::min(get_watermark(), find_common_index(get_membership(), progress_));
  LogEnd common_end = std::max(log.get_common_end(), LogEnd{log.get_term(common_index), common_index});
  std::optional<Membership> membership = plan_change();
  if (planned_move_) {
    report_changed_learner(*planned_move_);
    if (!std::equal(planned_move_->copies.begin(), planned_move_->copies.begin() + kVoterCount,
                    get_membership().copies.begin()))
      ++context_.counters.copies_moved;
    planned_move_.reset();
    placement_.forget_replacement();
  }
  // The new voter may end before it without having lost anything.
  if (membership && report_moved_slot(*membership) && !is_planted(PlantedBug::keep_common_end))
    common_end = {};
  if (!membership && builder_.get_index() == first_index_) membership = get_membership();
  if (membership || common_end != log.get_common_end()) builder_.set_common_end(common_end);
  if (!membership) return;
  membership->leader = replica_.incarnation.get_voter();
  builder_.set_membership(*std::move(membership));
}

// A position that two sites have stored for a whole heartbeat interval lacks only acknowledgements. The other
// voters may be far behind or reachable only by a relay, so they are asked for a bound instead.
void LeaderQuorum::on_heartbeat() {
  const EpochIndex replicated_index = find_replicated_index(progress_);
  const bool needs_bounds = std::exchange(heartbeat_replicated_index_, replicated_index) > get_watermark();
  BoundRequest request{builder_.get_term(), needs_bounds ? replicated_index : 0, context_.start.process};
  for (const NodeId peer : replica_.list_peers()) {
    if (needs_bounds || context_.cluster_view.get_relay(peer) != kNoNode)
      context_.outbox.send_message(peer, replica_.shard, request);
  }
  for (const NodeId node : placement_.update_placement(get_membership())) {
    const VoterList& voters = get_membership().voters;
    const auto voter = std::ranges::find(voters, node, &Voter::node);
    request.admitted_incarnation =
        is_membership_durable() && !get_membership().is_joint() && voter != voters.end()
            ? voter->incarnation
            : kInitialIncarnation;
    context_.outbox.send_message(node, replica_.shard, request);
  }
}

EpochIndex LeaderQuorum::get_release_index() const {
  const bool is_logged = get_last_change_index() <= replica_.log.get_last_index();
  return is_membership_durable() || (is_logged && is_planted(PlantedBug::release_before_durable))
             ? get_last_change_index()
             : 0;
}

PlacementStatus LeaderQuorum::describe_placement() const {
  const Membership& membership = get_membership();
  const Topology::Shard& desired = context_.topology.shards[replica_.shard];
  PlacementStatus status{.copies = membership.copies,
                         .voters = membership.list_voter_nodes(),
                         .is_durable = is_membership_durable(),
                         .version = membership.placement_version};
  status.is_settled = status.is_durable && !membership.is_joint() &&
                      desired.placement_version == membership.placement_version &&
                      std::ranges::is_permutation(membership.copies, desired.replicas);
  return status;
}

bool LeaderQuorum::has_contact(const Membership& membership, Duration timeout) const {
  std::vector<QuorumReply> replies;
  for (const VoterProgress& voter : progress_) {
    const NodeId node = voter.reply.node;
    const Time deadline = contact_times_.at(node) + timeout + 2 * context_.cluster_view.get_round_trip(node);
    if (node == context_.node || context_.clock.now < deadline) replies.push_back(voter.reply);
  }
  return find_quorum(membership, replies) != Quorum::kNone;
}

}  // namespace tideline
