#include "protocol/leader.h"

namespace tideline {
namespace {

// Replication later than the slower follower's normal round trip by this much counts as lag.
constexpr Duration kLagSlack = std::chrono::milliseconds(40);
// Refusing work at this delay keeps saturated disks far from the delay that causes a handover.
constexpr Duration kMaxSyncDelay = std::chrono::milliseconds(150);
// A leader without followers is harmless, since nothing of it is confirmed. It waits this many election
// timeouts before it steps down, so that it outlasts a sudden rise of the round trip.
constexpr int kQuorumTimeoutFactor = 5;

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
      admission_(executor_),
      retained_commits_(executor_),
      participant_(executor_, admission_),
      decider_(executor_, admission_, retained_commits_),
      origin_(executor_, admission_, participant_, decider_),
      links_{FollowerLink(replica, get_follower_node(replica, 0)),
             FollowerLink(replica, get_follower_node(replica, 1))},
      handover_(replica, links_, is_pinned),
      next_seal_(context_.now) {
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
  admission_.update_charge();
  update_lag();
  if (handover_.is_active()) continue_handover();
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
  const bool is_lagging = context_.options.scheduling.lag_isolation && !handover_.is_active() &&
                          get_replication_lag() > normal_lag + kLagSlack;
  if (std::exchange(executor_.is_lagging, is_lagging) != is_lagging) broadcast_status();
}

void Leader::broadcast_status() {
  const LeaderStatus status{.shard = replica_.shard,
                            .term = executor_.term,
                            .last_index = replica_.log.get_last_index(),
                            .durable_index = get_watermark(),
                            .is_handing_over = handover_.is_active(),
                            .is_lagging = executor_.is_lagging};
  context_.outbox.broadcast_message(status);
}

void Leader::on_heartbeat() {
  for (FollowerLink& link : links_) link.on_heartbeat();
  executor_.hot_partitions.on_heartbeat(context_, replica_.shard);
  handover_.on_heartbeat();
  broadcast_status();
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
  handover_.handle_input(request);
  broadcast_status();
}

void Leader::on_handover_announced(const LeaderStatus& status) {
  if (participant_.is_withholding_messages_for(status.shard)) return;
  context_.router.send_to_leader(status.shard, HandoverConsent{status.term, replica_.shard});
}

void Leader::continue_handover() {
  if (handover_.advance_handover(decider_.is_idle() && !participant_.is_withholding_messages())) {
    if (executor_.builder.is_needed()) seal_epoch();
    for (FollowerLink& link : links_) link.send_epochs();
    handover_.transfer_leadership();
  } else if (!handover_.is_active()) {
    broadcast_status();
  }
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
