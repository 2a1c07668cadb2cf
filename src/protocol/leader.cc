#include "protocol/leader.h"

namespace tideline {
namespace {

// Replication later than the slower follower's normal round trip by this much counts as lag.
constexpr Duration kLagSlack = std::chrono::milliseconds(40);
// Refusing work at this delay keeps saturated disks far from the delay that causes a handover.
constexpr Duration kMaxSyncDelay = std::chrono::milliseconds(150);
// A home replica must keep up this long before it gets the leadership back.
constexpr Duration kHomeProbation = std::chrono::seconds(1);
// A handover waits this long, besides its round trips, for the attempts that it would otherwise abort.
constexpr Duration kHandoverTimeout = std::chrono::seconds(3);
// A leader without followers is harmless, since nothing of it is confirmed. It waits this many election
// timeouts before it steps down, so that it outlasts a sudden rise of the round trip.
constexpr int kQuorumTimeoutFactor = 5;

// A handover gains nothing if both workers are slow, as in an overload of the whole cluster.
bool is_much_slower(Duration delay, Duration other_delay, Duration min_delay) {
  return delay > min_delay && delay > 8 * other_delay;
}

NodeId get_follower_node(const Replica& replica, int offset) {
  const Topology& topology = replica.context.topology;
  const int own_index = topology.find_replica_index(replica.shard, replica.context.node);
  return topology.shards[replica.shard].replicas[offset < own_index ? offset : offset + 1];
}

}  // namespace

Leader::Leader(Replica& replica, bool is_pinned)
    : replica_(replica),
      context_(replica.context),
      executor_(context_, replica.store,
                {replica.shard, replica.election.get_term(), replica.log.get_last_index() + 1},
                {.previous_term = replica.log.get_last_term(),
                 .durable_index = replica.applier.get_applied_index()}),
      retained_commits_(executor_),
      participant_(executor_),
      decider_(executor_, retained_commits_),
      origin_(executor_, participant_, decider_),
      links_{FollowerLink(replica, get_follower_node(replica, 0)),
             FollowerLink(replica, get_follower_node(replica, 1))},
      next_seal_(context_.now),
      is_pinned_(is_pinned) {
  replica.store.set_serving(true);
  // The store may only take durable epochs, so the rest of the log goes into the overlay.
  LogState state = replica.applier.get_state();
  for (EpochIndex index = replica.applier.get_applied_index() + 1; index < executor_.first_index; ++index) {
    const auto restore_row = [&](const RowKey& key, const Value& value) {
      executor_.write_sets.restore_resolved_row(key, value, index);
    };
    TIDELINE_CHECK(state.apply_epoch(*replica.log.find_epoch(index), restore_row, [] {}));
  }
  executor_.builder.resume_from_state(state);
  executor_.scan_loader.advance_eviction_index(replica.applier.get_applied_index());
  TIDELINE_CHECK(state.visit_open_records(*this));
  context_.outbox.broadcast_message(
      CutAnnouncement{replica.shard, {executor_.term, replica.log.get_cuts(executor_.first_index - 1)}});
  broadcast_status();
}

Leader::~Leader() { replica_.store.set_serving(false); }

FollowerLink* Leader::find_link(NodeId node) {
  for (FollowerLink& link : links_) {
    if (link.get_node() == node) return &link;
  }
  return nullptr;
}

void Leader::handle_input(NodeId sender, const FollowerStatus& status) {
  if (FollowerLink* link = find_link(sender)) link->handle_input(status, executor_.builder);
}

void Leader::handle_input(NodeId sender, const SnapshotRequest& request) {
  if (FollowerLink* link = find_link(sender)) link->handle_input(request);
}

void Leader::handle_input(const SnapshotChunkRead& event) {
  if (FollowerLink* link = find_link(event.follower)) link->handle_input(event);
}

void Leader::handle_input(const LogRead& read) {
  for (FollowerLink& link : links_) link.handle_input(read);
}

void Leader::run_timers() {
  executor_.scheduler.run_timers();
  participant_.run_timers();
  decider_.run_timers();
  retained_commits_.run_timers();
}

void Leader::replicate_epochs() {
  if (executor_.builder.is_needed() && context_.is_due(next_seal_)) seal_epoch();
  for (FollowerLink& link : links_) link.send_epochs();
  const Applier& applier = replica_.applier;
  executor_.unapplied_bytes = applier.get_unapplied_bytes();
  executor_.write_sets.evict_writes(
      executor_.scan_loader.advance_eviction_index(applier.get_applied_index()));
  update_lag();
  if (handover_.target != nullptr) continue_handover();
}

void Leader::seal_epoch() {
  undurable_epochs_.push_back({executor_.builder.get_index(), context_.now});
  replica_.log.append_epoch(executor_.builder.seal_epoch(replica_.applier.get_applied_index()));
  next_seal_ = context_.now + context_.options.epoch_interval;
  ++context_.counters.epochs_sealed;
}

Duration Leader::get_replication_lag() const {
  return undurable_epochs_.empty() ? Duration(0) : context_.now - undurable_epochs_.front().sealed_at;
}

void Leader::update_lag() {
  const EpochIndex watermark = get_watermark();
  while (!undurable_epochs_.empty() && undurable_epochs_.front().index <= watermark)
    undurable_epochs_.pop_front();
  const Duration normal_lag = std::max(context_.directory.get_normal_round_trip(links_[0].get_node()),
                                       context_.directory.get_normal_round_trip(links_[1].get_node()));
  executor_.is_disk_saturated = replica_.log.get_sync_delay(context_.now) > kMaxSyncDelay &&
                                get_replication_lag() > normal_lag + kMaxSyncDelay;
  // The next leader would not send the messages that a lagging leader withholds.
  const bool is_lagging = context_.options.scheduling.lag_isolation && handover_.target == nullptr &&
                          get_replication_lag() > normal_lag + kLagSlack;
  if (std::exchange(executor_.is_lagging, is_lagging) != is_lagging) broadcast_status();
}

void Leader::broadcast_status() {
  const LeaderStatus status{.shard = replica_.shard,
                            .term = executor_.term,
                            .last_index = replica_.log.get_last_index(),
                            .durable_index = get_watermark(),
                            .is_handing_over = handover_.target != nullptr,
                            .is_lagging = executor_.is_lagging};
  context_.outbox.broadcast_message(status);
}

void Leader::on_heartbeat() {
  for (FollowerLink& link : links_) link.on_heartbeat();
  executor_.hot_partitions.on_heartbeat(context_, replica_.shard);
  broadcast_status();
  consider_handover();
  check_quorum();
}

void Leader::check_quorum() {
  for (const FollowerLink& link : links_) {
    const Duration timeout = kQuorumTimeoutFactor * context_.options.election_timeout +
                             2 * context_.directory.get_round_trip(link.get_node());
    if (context_.now - link.get_last_contact() < timeout) return;
  }
  replica_.report_event("lost contact with both followers");
  replica_.election.step_down();
}

void Leader::handle_input(const MoveRequest& request) {
  if (request.node == context_.node) {
    is_pinned_ = true;
    // The latest request replaces an earlier one that is still in progress.
    if (handover_.pins_target) handover_ = {};
  }
  FollowerLink* link = find_link(request.node);
  if (link != nullptr && link->can_lead() && handover_.target == nullptr) start_handover(*link, true);
}

void Leader::consider_handover() {
  if (handover_.target != nullptr) return;
  const bool must_leave = context_.is_stopping || !replica_.is_healthy();
  const NodeId home = context_.topology.shards[replica_.shard].replicas[0];
  const Duration delay = context_.heartbeat_delay.get_average();
  for (FollowerLink& link : links_) {
    const bool returns_home =
        link.get_node() == home && !is_pinned_ && link.get_healthy_duration() >= kHomeProbation &&
        !is_much_slower(link.get_heartbeat_delay(), delay, HeartbeatDelay::kSlowDelay / 4);
    const bool is_slower =
        !is_pinned_ && is_much_slower(delay, link.get_heartbeat_delay(), HeartbeatDelay::kSlowDelay);
    if (returns_home || ((must_leave || is_slower) && link.can_lead())) {
      if (is_slower) context_.heartbeat_delay.record_slow_handover(context_.now);
      start_handover(link, false);
      return;
    }
  }
}

void Leader::start_handover(FollowerLink& target, bool pins_target) {
  handover_ = {&target, pins_target, context_.now, std::vector<bool>(context_.topology.shards.size())};
  ++context_.counters.handovers;
  replica_.report_event("started a handover to " + context_.topology.nodes[target.get_node()].name);
  broadcast_status();
}

void Leader::on_handover_announced(const LeaderStatus& status) {
  if (participant_.is_withholding_messages_for(status.shard)) return;
  context_.router.send_to_leader(status.shard, HandoverConsent{status.term, replica_.shard});
}

void Leader::handle_input(const HandoverConsent& consent) {
  if (consent.term == executor_.term && consent.origin < handover_.consents.size())
    handover_.consents[consent.origin] = true;
}

bool Leader::has_all_consents() const {
  for (size_t shard = 0; shard < handover_.consents.size(); ++shard) {
    if (!handover_.consents[shard] &&
        context_.directory.is_available(static_cast<ShardId>(shard), context_.now))
      return false;
  }
  return true;
}

void Leader::continue_handover() {
  // An attempt that names this term as its decider could not be decided in the next one. Each origin's
  // consent follows its last such attempt. An origin that is changing its own leader cannot consent, but its
  // attempts arrive within a round trip.
  const Duration round_trip = context_.directory.get_max_normal_round_trip();
  if (!context_.is_due(handover_.announced_at + round_trip + kLagSlack)) return;
  const bool is_overdue = context_.now >= handover_.announced_at + 4 * round_trip + kHandoverTimeout;
  if (!handover_.target->can_lead()) {
    if (!is_overdue) return;
    handover_ = {};
    broadcast_status();
    return;
  }
  if (!is_overdue && (!has_all_consents() || !decider_.is_idle() || participant_.is_withholding_messages()))
    return;
  if (executor_.builder.is_needed()) seal_epoch();
  for (FollowerLink& link : links_) link.send_epochs();
  context_.outbox.send_message(handover_.target->get_node(), replica_.shard,
                               TakeOver{executor_.term, replica_.log.get_last_index(), handover_.pins_target},
                               Lane::kReplication);
  replica_.election.step_down();
}

EpochIndex Leader::get_replicated_index() const {
  return std::min(links_[0].get_match_index(), links_[1].get_match_index());
}

void Leader::describe_state(ReplicaStatus& status) const {
  status.replication_lag = get_replication_lag();
  status.is_lagging = executor_.is_lagging;
  status.unconfirmed_write_count = executor_.write_sets.get_unresolved_count();
  status.undecided_prepare_count = participant_.get_prepared_count();
  status.retained_commit_count = retained_commits_.get_count();
  status.waiting_piece_count = executor_.scheduler.get_piece_count();
}

}  // namespace tideline
