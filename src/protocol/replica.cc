#include "protocol/replica.h"

#include "protocol/replication/copies.h"

namespace tideline {

bool Replica::check_history(NodeId sender) {
  is_history_known_ = is_history_known_ || state_.history.shares_history(sender);
  return is_history_known_;
}

bool Replica::check_directory(NodeId peer, const Membership& membership) {
  if (!state_.incarnation.is_directory_superseded(membership)) return true;
  state_.context.host.stop_node(
      fmt::format("the data directory is as `tideline init` or an earlier release has left it, but {0} has "
                  "seen this node run since. Check that its volume is mounted. If {0} has missed a restore "
                  "of the whole cluster, or has files of an earlier cluster, stop it. If this node's data is "
                  "lost for good, move the directory aside and run `tideline rebuild`",
                  state_.context.topology.nodes[peer].name));
  return false;
}

bool Replica::follow_leader(NodeId sender, Term term) {
  // The epochs of another history must never be applied to this replica's rows.
  if (!check_history(sender) || !state_.election.accept_leader(sender, term)) return false;
  synchronize_role();
  return true;
}

void Replica::route_message(NodeId sender, const LeaderStatus& status) {
  // The status tells a deposed leader the current term.
  if (follow_leader(sender, status.term)) {
    if (status.catch_up_index > 0) context_.log.set_catch_up_index(state_.shard, status.catch_up_index);
    if (status.release_index > 0 && std::ranges::count(status.voters, context_.node) == 0)
      state_.incarnation.record_release({status.term, status.release_index});
  } else if (status.term < state_.election.get_term()) {
    follower_.send_status(sender);
  }
}

bool Replica::accepts_release(NodeId sender, const LogEnd& release) {
  // With a later log, this replica may have been added again.
  return check_history(sender) &&
         (state_.log.get_end() <= release || is_planted(PlantedBug::release_later_log));
}

bool Replica::is_learner() const {
  return std::ranges::count(list_copies(context_.topology, context_.cluster_view, state_.shard),
                            context_.node) == 0;
}

void Replica::route_message(NodeId sender, const SuccessorVote& message) {
  Election& election = state_.election;
  const bool can_campaign = follower_.can_campaign();
  if (can_campaign && election.get_role() == Role::kFollower &&
      election.is_open_successor_vote(message.reply)) {
    // In the term of the vote, this replica publishes none of the epochs, and accepts no more from their
    // leader.
    election.observe_term(message.reply.requested_term);
    tail_transfer_.append_epochs(message.tail);
  }
  election.handle_successor_vote(sender, message.reply, can_campaign);
}

void Replica::on_log_read(const LogRead& read) {
  if (leader_ != nullptr) return leader_->on_log_read(read);
  tail_transfer_.on_log_read(read);
  successor_election_.on_log_read(read);
}

void Replica::route_message(NodeId sender, const HistoryQuery& query) {
  state_.election.record_process(sender, query.process);
  state_.history.answer_query(sender, query);
}

void Replica::route_message(NodeId sender, const HistoryReply& reply) {
  if (reply.requester != state_.context.start.process || !needs_history_check() ||
      !check_directory(sender, reply.membership))
    return;
  state_.election.record_process(sender, reply.process);
  const bool had_conflict = state_.history.has_conflict();
  if (state_.history.handle_reply(sender, reply)) {
    state_.election.observe_term(state_.incarnation.update_waiver(sender, reply.term, reply.data_loss));
  } else if (!had_conflict) {
    state_.report_event("has another history than " + state_.context.topology.nodes[sender].name +
                        ", so one of the two has files of an earlier cluster or from before a restore");
  }
}

void Replica::route_message(NodeId sender, const BoundRequest& request) {
  if (!check_history(sender)) return;
  state_.election.observe_term(request.term);
  if (request.term == state_.election.get_term()) follower_.handle_bound_request(sender, request);
}

void Replica::route_message(NodeId sender, const BoundReply& reply) {
  if (reply.requester == state_.context.start.process) state_.election.observe_term(reply.term);
  synchronize_role();
  if (leader_ != nullptr && reply.term == leader_->get_term()) leader_->handle_bound_reply(sender, reply);
}

void Replica::route_message(NodeId sender, const FollowerStatus& status) {
  state_.election.observe_term(status.term);
  synchronize_role();
  if (leader_ != nullptr && status.term == leader_->get_term())
    leader_->handle_follower_status(sender, status);
}

void Replica::route_message(NodeId sender, const TakeOver& take_over) {
  if (!follow_leader(sender, take_over.term) || !follower_.can_campaign() ||
      state_.log.get_term(take_over.last_index) != take_over.term) {
    return;
  }
  state_.election.record_process(sender, take_over.process);
  state_.election.start_election();
  if (take_over.is_pinned) pinned_term_ = state_.election.get_term();
}

void Replica::route_message(NodeId sender, const SnapshotRequest& request) {
  snapshot_server_.handle_request(sender, request);
}

void Replica::route_message(NodeId sender, const SnapshotChunk& chunk) {
  if (leader_ == nullptr) follower_.handle_snapshot_chunk(sender, chunk);
}

void Replica::route_message(NodeId sender, const CutRequest& /*request*/) {
  const ReplicationContext& context = state_.context;
  context.outbox.send_to_all_workers(
      sender, CutAnnouncement{state_.shard, context.tracker.get_final_table(state_.shard), true});
}

void Replica::synchronize_role() {
  const Election& election = state_.election;
  const bool is_leader = election.get_role() == Role::kLeader;
  if (leader_ != nullptr && (!is_leader || leader_->get_term() != election.get_term())) {
    const ReplicationContext& context = state_.context;
    forwarding_deadline_ = context.clock.now + 3 * context.cluster_view.get_max_normal_round_trip() +
                           context.options.heartbeat_interval;
    services_.cluster_view.forget_leader(state_.shard, leader_->get_term());
    leader_->forward_pieces();
    leader_.reset();
    state_.report_event("stopped leading");
  }
  if (leader_ == nullptr && is_leader) {
    leader_ = std::make_unique<Leader>(services_, state_, pinned_term_ == election.get_term());
    is_history_known_ = true;
    state_.report_event("became leader");
  }
}

void Replica::update_health() {
  Impairment impairment = state_.find_impairment();
  if (impairment == Impairment::kNone && leader_ != nullptr) impairment = leader_->find_impairment();
  if (impairment != Impairment::kNone && impairment != state_.health.get_impairment())
    state_.report_event("is impaired: " + std::string(get_name(impairment)));
  state_.health.record_impairment(impairment, leader_ != nullptr, state_.context.clock.now);
}

// The log of this replica may be too old to name the leader.
void Replica::send_history_queries() {
  auto peers = state_.list_peers();
  for (const NodeId node : state_.incarnation.list_waived_nodes()) {
    if (context_.topology.has_node(node) && std::ranges::count(peers, node) == 0) peers.push_back(node);
  }
  for (const NodeId peer : peers) state_.history.send_query(peer);
  const NodeId leader = context_.cluster_view.get_leader(state_.shard).node;
  if (leader != kNoNode && leader != context_.node && std::ranges::count(peers, leader) == 0)
    state_.history.send_query(leader);
}

void Replica::on_heartbeat() {
  update_health();
  if (needs_history_check()) send_history_queries();
  state_.election.on_heartbeat();
  successor_election_.on_heartbeat();
  follower_.on_heartbeat();
  tail_transfer_.on_heartbeat();
  if (leader_ != nullptr) leader_->on_heartbeat();
  synchronize_role();
  staleness_prober_.send_probes();
}

void Replica::route_event(ReadCompleted& read) {
  state_.reader.record_completion(read.id);
  if (leader_ != nullptr) leader_->on_read_completed(read);
}

bool Replica::poll_store(size_t& read_byte_count) {
  store_events_.clear();
  state_.store.poll_events(store_events_);
  for (StoreEvent& event : store_events_) {
    if (const auto* read = std::get_if<ReadCompleted>(&event)) read_byte_count += read->bytes.size();
    std::visit([&](auto& alternative) { route_event(alternative); }, event);
  }
  return !store_events_.empty();
}

void Replica::advance_replica() {
  successor_election_.advance_election();
  // A snapshot may be about to replace the store, which must not change under a leader.
  if (!follower_.is_storing_chunk()) {
    // A leader that has left because of an impairment often has the longest log, and would win the shard
    // back.
    const bool was_impaired_leader = state_.health.has_failed_as_leader(state_.context.clock.now);
    state_.election.advance_election(follower_.can_campaign(), was_impaired_leader
                                                                   ? get_stall_timeout(state_.context.options)
                                                                   : Duration(0));
    synchronize_role();
    if (leader_ != nullptr) {
      state_.applier.apply_epochs();
    } else {
      state_.applier.apply_epoch_batch();
    }
  }
  staleness_prober_.advance_bounds();
  state_.incarnation.advance_admission(state_.applier.get_durable_index());
  follower_.send_acknowledgements();
  snapshot_server_.serve_requests();
  if (leader_ != nullptr) leader_->replicate_epochs();
  synchronize_role();
  evict_epochs();
  follower_.update_charge(leader_ != nullptr);
  open_record_charge_.set_bytes(state_.applier.get_state().get_open_record_bytes());
}

void Replica::evict_epochs() {
  EpochLog& log = state_.log;
  const EpochIndex applied_index = state_.applier.get_applied_index();
  log.evict_epochs(leader_ == nullptr ? applied_index
                                      : std::min(applied_index, leader_->get_replicated_index()));
  const size_t max_bytes =
      state_.applier.get_unapplied_bytes() + state_.context.options.max_cached_epoch_bytes;
  while (log.get_bytes_after(0) > max_bytes) log.evict_epochs(log.get_first_cached_index());
}

bool Replica::is_needed() const {
  if (leader_ != nullptr) return leader_->has_successor();
  const ReplicationContext& context = state_.context;
  // A shard that was elected by unanimity has no quorum without this replica until it has admitted the
  // others.
  const bool awaits_admission = !state_.incarnation.is_admitted() && !state_.incarnation.is_rebuilding() &&
                                state_.election.is_leader_expected() && !is_learner();
  return awaits_admission || context.clock.now < forwarding_deadline_;
}

std::optional<Publication> Replica::take_publication(bool repeats) {
  const EpochLog& log = state_.log;
  const EpochIndex index =
      is_planted(PlantedBug::publish_before_sync) ? log.get_last_index() : log.get_synced_index();
  const Term term = state_.election.get_term();
  if (index == publication_.index && term == publication_.term && !repeats) return std::nullopt;
  // An epoch of an earlier term can be on a majority and still be replaced.
  if (index == 0 || log.get_term(index) != term || !is_history_known_) return std::nullopt;
  const std::optional<VoterSlot> slot = state_.find_publishing_slot(index);
  if (!slot) return std::nullopt;
  publication_ = {state_.shard, term, index};
  return Publication{publication_, *slot};
}

ReplicaStatus Replica::get_status() const {
  ReplicaStatus status{.shard = state_.shard,
                       .role = state_.election.get_role(),
                       .term = state_.election.get_term(),
                       .is_recovering = state_.incarnation.is_rebuilding(),
                       .is_unverified = !state_.incarnation.is_admitted(),
                       .has_history_conflict = needs_history_check() && state_.history.has_conflict(),
                       .vetoing_node = state_.election.get_vetoing_node(),
                       .is_receiving_snapshot = follower_.is_receiving_snapshot(),
                       .impairment = state_.health.get_impairment(),
                       .last_index = state_.log.get_last_index(),
                       .applied_index = state_.applier.get_applied_index(),
                       .applied_clock = state_.applier.get_state().get_clock(),
                       .open_record_count = state_.applier.get_state().get_open_record_count(),
                       .epoch_bytes = state_.log.get_bytes_after(0),
                       .digest_index = digest_.index,
                       .digest = digest_.digest,
                       .is_computing_digest = state_.applier.get_started_digest_index() > digest_.index,
                       .applied_bytes = state_.applier.get_state().get_applied_bytes(),
                       .applied_row_count = state_.applier.get_row_count(),
                       .has_dominant_partition = state_.applier.has_dominant_partition(),
                       .is_learner = is_learner()};
  if (leader_ != nullptr) {
    leader_->describe_state(status);
  } else if (!context_.cluster_view.has_leader(state_.shard, context_.clock.now)) {
    status.placement.voters = state_.get_membership().list_voter_nodes();
  }
  return status;
}

}  // namespace tideline
