#include "protocol/leader.h"

#include "base/check.h"
#include "protocol/messages/durability.h"

namespace tideline {
namespace {

// A leader without followers is harmless, since nothing of it is confirmed. It waits this many election
// timeouts before it steps down, so that it outlasts a sudden rise of the round trip.
constexpr int kQuorumTimeoutFactor = 5;
// Stepping down discards the epochs that have not arrived, so a leader first allows this many stall timeouts
// for the largest one to cross a slow link.
constexpr int kCutOffStallFactor = 8;

// Evaluator reserves the salt 0, and earlier formats have the term id 0.
uint32_t draw_nonzero_integer(std::mt19937_64& random) { return static_cast<uint32_t>(random()) | 1; }

}  // namespace

Leader::Leader(WorkerServices& services, ReplicaState& replica, bool is_pinned)
    : replica_(replica),
      context_(replica.context),
      router_(services.router),
      term_id_(draw_nonzero_integer(services.random)),
      builder_({replica.shard, replica.election.get_term(), replica.log.get_last_index() + 1},
               {.previous_term = replica.log.get_last_term(),
                .durable_index = replica.applier.get_applied_index(),
                .term_id = term_id_}),
      quorum_(replica, builder_),
      lag_monitor_(replica),
      executor_(services.options, services.clock, services.cluster_view, services.tracker, services.counters,
                replica.reader, builder_, *services.memory, services.outbox.get_versions(),
                draw_nonzero_integer(services.random)),
      admission_(services.admission, replica.shard, replica.store, executor_, lag_monitor_),
      open_attempts_(services.commit, replica.shard, get_term(), admission_),
      retained_commits_(services.commit, builder_, admission_),
      participant_(services.commit, builder_, lag_monitor_, executor_, admission_, open_attempts_),
      decider_(services.commit, builder_, executor_, admission_, open_attempts_, retained_commits_),
      origin_(services.commit, replica.shard, executor_, admission_, open_attempts_, participant_, decider_),
      handover_(replica, links_, is_pinned),
      idle_schedule_(services.topology.shards.size(), services.options.heartbeat_interval),
      retention_(services.clock, router_, services.topology, builder_, replica.applier.get_state(),
                 executor_.get_expiry_check()),
      splits_(replica, quorum_, builder_, executor_, term_id_),
      next_seal_(context_.clock.now) {
  const LeaderStatus& previous_status = context_.cluster_view.get_leader(replica.shard).status;
  if (previous_status.is_handing_over && previous_status.term + 1 == get_term())
    replica.health.reset_replication_timeout();
  synchronize_links();
  for (const QuorumReply& vote : replica.election.get_peer_votes()) {
    if (FollowerLink* link = find_link(vote.node)) link->start_after(vote.acknowledged_end);
  }
  replica.store.set_serving(true);
  // The store may only take durable epochs, so the rest of the log goes into the overlay.
  LogState state = replica.applier.get_state();
  const EpochIndex last_index = replica.log.get_last_index();
  for (EpochIndex index = replica.applier.get_applied_index() + 1; index <= last_index; ++index) {
    const auto restore_row = [&](const RowKey& key, const Value& value, const RowVersion& /*version*/) {
      executor_.restore_resolved_row(key, value, index);
    };
    const bool is_valid = state.apply_epoch(*replica.log.find_epoch(index), restore_row, [] {});
    TIDELINE_CHECK(is_valid);
  }
  builder_.resume_from_state(state);
  retention_.resume_from_state(state);
  splits_.resume_from_state(state);
  executor_.evict_writes(replica.applier.get_applied_index());
  const bool are_records_valid = state.visit_open_records(*this);
  TIDELINE_CHECK(are_records_valid);
  const TermHistory terms = replica.log.get_term_history(last_index);
  context_.outbox.broadcast_message(
      CutAnnouncement{replica.shard, {get_term(), terms.cuts, term_id_, terms.term_ids}});
  broadcast_status();
}

Leader::~Leader() {
  replica_.store.set_serving(false);
  replica_.applier.get_unpacked_epochs().drop_epochs();
}

FollowerLink* Leader::find_link(NodeId node) {
  for (FollowerLink& link : links_) {
    if (link.get_node() == node) return &link;
  }
  return nullptr;
}

void Leader::synchronize_links() {
  const auto peers = replica_.list_peers();
  links_.remove_if([&](const FollowerLink& link) {
    if (std::ranges::count(peers, link.get_node()) > 0) return false;
    handover_.forget_link(link);
    return true;
  });
  for (const NodeId peer : peers) {
    if (find_link(peer) == nullptr) links_.emplace_back(replica_, peer);
  }
}

void Leader::plan_move() {
  const FollowerLink* learner = find_link(replica_.get_membership().get_learner());
  quorum_.plan_move({.is_membership_stable = !splits_.is_pending(),
                     .has_learner_caught_up = learner != nullptr && learner->has_caught_up(),
                     .is_learner_healthy = learner != nullptr && learner->is_healthy()});
}

void Leader::update_catch_up_index() {
  catch_up_index_ = replica_.log.get_synced_index() + 1;
  for (const FollowerLink& link : links_) {
    if (link.get_catch_up_base() > 0) {
      catch_up_index_ = std::min(catch_up_index_, link.get_catch_up_base() + 1);
    } else if (!link.has_answered() && (!link.is_learner() || link.has_recent_contact())) {
      catch_up_index_ = std::min(catch_up_index_, inherited_catch_up_index_);
    }
  }
  if (catch_up_index_ > 0) context_.log.set_catch_up_index(replica_.shard, catch_up_index_);
}

void Leader::handle_follower_status(NodeId sender, const FollowerStatus& status) {
  FollowerLink* link = find_link(sender);
  // A removed copy is about to delete what it has stored.
  if (link == nullptr) return;
  link->handle_follower_status(status);
  quorum_.handle_follower_status(sender, status);
}

void Leader::on_log_read(const LogRead& read) {
  for (FollowerLink& link : links_) link.on_log_read(read);
}

void Leader::cancel_pieces(absl::FunctionRef<bool(const SendAddress&)> is_cancelled) {
  executor_.remove_pieces([&](Piece& piece) {
    if (!is_cancelled(piece.send)) return false;
    piece.on_aborted({Cause::kCancelled});
    return true;
  });
}

void Leader::forward_pieces() {
  participant_.apply_decisions();
  open_attempts_.return_open_sends();
  origin_.start_retries();
  executor_.remove_pieces([&](Piece& piece) {
    if (piece.can_forward()) {
      router_.forward_message(piece.get_envelope(), piece.get_fields());
    } else {
      piece.on_aborted({Cause::kLeaderChanged});
    }
    return true;
  });
}

void Leader::run_timers() {
  executor_.run_timers();
  participant_.run_timers();
  decider_.run_timers();
  retained_commits_.run_timers();
}

void Leader::replicate_epochs() {
  splits_.advance_split();
  if (!splits_.is_pending()) retention_.request_scope_record();
  if (quorum_.advance_quorum()) broadcast_status();
  if (builder_.is_needed() && context_.clock.is_due(next_seal_)) seal_epoch();
  for (FollowerLink& link : links_) link.send_epochs();
  executor_.evict_writes(replica_.applier.get_applied_index());
  admission_.update_charge();
  // The next leader would not send the messages that a lagging leader withholds.
  const bool may_lag = context_.options.scheduling.lag_isolation && !handover_.is_active();
  if (lag_monitor_.update_lag(get_watermark(), may_lag)) broadcast_status();
  if (handover_.is_active()) continue_handover();
}

void Leader::advance_clock() {
  builder_.advance_clock(context_.clock.wall_clock);
  if (!is_planted(PlantedBug::ignore_heard_clock))
    builder_.advance_clock(context_.cluster_view.get_highest_clock());
}

LeaderClock Leader::take_clock() {
  idle_schedule_.record_demand(context_.clock.now);
  advance_clock();
  return {builder_.take_position(), builder_.get_clock(), splits_.get_last_child()};
}

void Leader::seal_epoch() {
  advance_clock();
  if (!splits_.is_pending()) retention_.complete_epoch();
  quorum_.complete_header();
  lag_monitor_.record_sealed_epoch(builder_.get_index());
  std::optional<UnpackedEpoch> unpacked;
  Epoch epoch = builder_.seal_epoch(replica_.applier.get_applied_index(), &unpacked);
  if (unpacked) replica_.applier.get_unpacked_epochs().add_epoch(epoch, *std::move(unpacked));
  sealed_bytes_ += epoch.payload->size();
  replica_.log.append_epoch(std::move(epoch));
  if (replica_.log.get_memberships().get_latest_index() == replica_.log.get_last_index()) synchronize_links();
  next_seal_ = context_.clock.now + context_.options.epoch_interval;
  ++context_.counters.epochs_sealed;
}

void Leader::broadcast_status() {
  const std::vector<NodeId>& copies = replica_.get_membership().copies;
  const std::vector<NodeId> voters = replica_.get_membership().list_voter_nodes();
  const LeaderStatus status{
      .shard = replica_.shard,
      .term = get_term(),
      .last_index = replica_.log.get_last_index(),
      .durable_index = get_watermark(),
      .is_handing_over = handover_.is_active(),
      .is_lagging = lag_monitor_.is_lagging(),
      .clock = builder_.get_clock(),
      .term_id = term_id_,
      .epoch_bytes_per_second = static_cast<uint32_t>(std::min(epoch_bytes_per_second_, double{UINT32_MAX})),
      .copies = {copies.begin(), copies.end()},
      .voters = {voters.begin(), voters.end()},
      .release_index = quorum_.get_release_index(),
      .catch_up_index = catch_up_index_,
      .lag_ms = static_cast<uint32_t>(lag_monitor_.get_lag() / std::chrono::milliseconds(1))};
  context_.outbox.broadcast_message(status);
}

// With only one, every leader needs the same link, and a new term would only send the same epochs again.
bool Leader::reaches_both_followers() const {
  return std::ranges::count_if(links_, [&](const FollowerLink& link) {
           return !link.is_learner() && context_.cluster_view.is_reachable(link.get_node());
         }) > 1;
}

// Such a leader must step down: its heartbeats keep the followers from electing another, and it cannot hand
// over to a follower that lacks its log.
bool Leader::is_cut_off() const {
  const Time now = context_.clock.now;
  const Duration timeout = kCutOffStallFactor * replica_.health.get_replication_timeout_factor(now) *
                           get_stall_timeout(context_.options);
  if (lag_monitor_.get_stall_duration() <= timeout) return false;
  const auto is_advancing = [&](const FollowerLink& link) {
    return link.awaits_epochs() && now - link.get_last_progress() <= timeout;
  };
  return reaches_both_followers() && std::ranges::any_of(links_, &FollowerLink::awaits_epochs) &&
         std::ranges::none_of(links_, is_advancing);
}

Impairment Leader::find_impairment() const {
  if (is_cut_off()) return Impairment::kReplicationStalled;
  // Without a follower that could do better, the fault is not this replica's.
  for (const FollowerLink& link : links_) {
    if (!link.is_handover_eligible()) continue;
    if (lag_monitor_.get_stall_duration() > get_stall_timeout(context_.options) && reaches_both_followers())
      return Impairment::kReplicationStalled;
    const Duration delay = context_.heartbeat_delay.get_average();
    if (replica_.health.get_impairment() == Impairment::kWorkerLate
            ? HeartbeatDelay::is_still_slower(delay, link.get_heartbeat_delay())
            : HeartbeatDelay::is_much_slower(delay, link.get_heartbeat_delay()))
      return Impairment::kWorkerLate;
  }
  return Impairment::kNone;
}

void Leader::on_heartbeat() {
  const double recent_rate = static_cast<double>(std::exchange(sealed_bytes_, 0)) /
                             std::chrono::duration<double>(context_.options.heartbeat_interval).count();
  epoch_bytes_per_second_ += (recent_rate - epoch_bytes_per_second_) / 8;
  synchronize_links();
  std::vector<NodeId> snapshot_sources{context_.node};
  for (const FollowerLink& link : links_) {
    if (link.has_caught_up() && !link.is_learner()) snapshot_sources.push_back(link.get_node());
  }
  for (FollowerLink& link : links_) link.on_heartbeat(snapshot_sources);
  quorum_.on_heartbeat();
  plan_move();
  update_catch_up_index();
  if (const std::optional<HotPartitionList> list = executor_.take_hot_partitions())
    context_.outbox.broadcast_message(*list);
  handover_.on_heartbeat();
  advance_clock();
  retention_.on_heartbeat();
  if (idle_schedule_.advance_schedule(context_.clock.now, admission_.has_full_disk()) &&
      builder_.has_unlogged_clock() && !is_planted(PlantedBug::skip_idle_epochs))
    builder_.take_position();
  broadcast_status();
  check_quorum();
}

void Leader::check_quorum() {
  const Duration timeout = kQuorumTimeoutFactor * context_.options.election_timeout;
  const auto has_direct_contact = [&](const FollowerLink& link) {
    // A learner may be at the leader's own site.
    const auto& nodes = context_.topology.nodes;
    return nodes[link.get_node()].site != nodes[context_.node].site &&
           context_.clock.now - link.get_last_contact() <
               timeout + 2 * context_.cluster_view.get_round_trip(link.get_node());
  };
  const bool is_isolated = !replica_.has_link_to_peer();
  if (is_isolated) last_isolation_time_ = context_.clock.now;
  // The first status of a copy that has just returned is still on its way.
  const bool is_reconnecting =
      !is_isolated && last_isolation_time_ > context_.clock.now - context_.options.election_timeout;
  const bool has_contact =
      (is_reconnecting || std::ranges::any_of(links_, has_direct_contact)) && quorum_.has_contact(timeout);
  if (has_contact && !is_cut_off()) return;
  replica_.report_event(has_contact ? "cannot replicate to either follower" : "lost contact with a quorum");
  if (has_contact) replica_.health.record_replication_timeout(context_.clock.now);
  replica_.election.step_down();
  // It campaigns only with a link, and a copy that returns from a reboot may need this log.
  if (is_isolated) replica_.election.expire_timer();
}

void Leader::handle_move_request(const MoveRequest& request) {
  handover_.handle_move_request(request);
  broadcast_status();
}

void Leader::continue_handover() {
  if (handover_.advance_handover(decider_.is_idle() && !participant_.is_withholding_messages())) {
    if (builder_.is_needed()) seal_epoch();
    for (FollowerLink& link : links_) link.send_epochs();
    handover_.transfer_leadership();
  } else if (!handover_.is_active()) {
    broadcast_status();
  }
}

EpochIndex Leader::get_replicated_index() const {
  EpochIndex index = replica_.log.get_last_index();
  for (const FollowerLink& link : links_) {
    if (!link.is_learner() && replica_.context.cluster_view.is_connected(link.get_node()))
      index = std::min(index, link.get_match_index());
  }
  return index;
}

void Leader::describe_state(ReplicaStatus& status) const {
  status.placement = quorum_.describe_placement();
  for (const FollowerLink& link : links_) {
    if (!link.is_learner()) continue;
    status.placement.learner_lag_epochs = replica_.log.get_last_index() - link.get_match_index();
    status.placement.snapshot_sent_bytes = link.get_snapshot_progress().received_bytes;
    status.placement.snapshot_total_bytes = link.get_snapshot_progress().total_bytes;
  }
  status.replication_lag = lag_monitor_.get_lag();
  status.is_pinned = handover_.is_pinned();
  status.is_lagging = lag_monitor_.is_lagging();
  status.unconfirmed_write_count = executor_.get_unresolved_count();
  status.undecided_prepare_count = participant_.get_prepared_count();
  status.retained_commit_count = retained_commits_.get_count();
  status.waiting_piece_count = executor_.get_piece_count();
}

}  // namespace tideline
