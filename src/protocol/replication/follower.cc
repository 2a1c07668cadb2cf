#include "protocol/replication/follower.h"

#include "protocol/replication/copy_placement.h"

namespace tideline {
namespace {

// Shorter waits end with the next measurement of the disk, or with a checkpoint.
constexpr Duration kMaxSpaceWait = std::chrono::seconds(5);
constexpr Duration kMaxShardStall = std::chrono::seconds(1);

}  // namespace

Follower::Follower(ReplicaState& replica)
    : replica_(replica), context_(replica.context), charge_(context_.memory.followers, replica.shard) {}

void Follower::synchronize_term() {
  if (term_ == replica_.election.get_term()) return;
  term_ = replica_.election.get_term();
  match_index_ = replica_.applier.get_applied_index();
  rejected_stream_ = 0;
  offered_bytes_ = 0;
  is_catching_up_ = false;
  if (early_snapshot_ == EarlySnapshot::kRequested) early_snapshot_ = EarlySnapshot::kUntried;
  reported_synced_index_ = 0;
  pending_bound_.reset();
}

void Follower::restart_space_accounting() {
  start_charged_bytes_.reset();
  early_snapshot_ = EarlySnapshot::kUntried;
}

void Follower::record_shard_progress() {
  const LeaderStatus& status = context_.cluster_view.get_leader(replica_.shard).status;
  if (std::exchange(leader_durable_index_, status.durable_index) != status.durable_index ||
      status.durable_index == status.last_index)
    last_shard_progress_ = context_.clock.now;
}

Follower::EarlySnapshot Follower::get_early_snapshot() const {
  return context_.clock.now > last_shard_progress_ + kMaxShardStall ? EarlySnapshot::kUntried
                                                                    : early_snapshot_;
}

bool Follower::lacks_catch_up_space() const {
  const CatchUpSpace& space = context_.memory.catch_up_space;
  // Even if the shard waits, a large catch-up must not outrun the compactions that remove its garbage.
  const bool needs_compaction_space =
      get_early_snapshot() == EarlySnapshot::kTooLarge ||
      (early_snapshot_ != EarlySnapshot::kUntried && space.is_writing_tables());
  return is_catching_up_ &&
         (!space.has_space(offered_bytes_) || (needs_compaction_space && !space.has_compaction_space()));
}

bool Follower::is_congested() const {
  const size_t backlog_bytes = replica_.applier.get_backlog_bytes();
  return lacks_catch_up_space() || get_early_snapshot() == EarlySnapshot::kRequested ||
         backlog_bytes > context_.options.max_unconfirmed_bytes ||
         (backlog_bytes + offered_bytes_ > context_.options.memory_limits.guaranteed_replica_bytes &&
          !context_.memory.followers.has_capacity(replica_.shard));
}

// The limit is below that of can_campaign, so a backlog that all copies share moves no shard, and cannot make
// the target of a handover decline after its leader has stepped down. A link to the learner does not suffice,
// since a move ends with its removal.
bool Follower::accepts_leadership() const {
  return can_campaign() &&
         has_link_to_other_site(context_, std::span(replica_.get_membership().copies).first(kVoterCount)) &&
         !replica_.incarnation.is_rebuilding() &&
         replica_.applier.get_store_stall_duration() < context_.options.election_timeout;
}

void Follower::handle_append(const Append& append) {
  synchronize_term();
  EpochLog& log = replica_.log;
  if (append.previous_index > log.get_last_index() ||
      log.get_term(append.previous_index) != append.previous_term) {
    const bool is_new_conflict = append.stream != rejected_stream_;
    if (!is_new_conflict) return;
    rejected_stream_ = append.stream;
    conflict_index_ = std::min(append.previous_index, log.find_last_index(append.previous_term));
    send_status(replica_.election.get_leader());
    return;
  }
  match_index_ = std::max(match_index_, append.previous_index);
  const EpochIndex index = append.previous_index + 1;
  const bool is_valid =
      append.epoch_term >= std::max<Term>(append.previous_term, 1) && append.epoch_term <= term_;
  // A heartbeat has no payload. An epoch of an unknown format would stop this node whenever it is applied.
  if (!is_valid || !has_readable_header(append.payload)) return;
  offered_bytes_ = append.payload.size();
  is_catching_up_ = append.is_missed;
  if (is_congested()) return;
  std::exchange(is_catching_up_, false) ? charge_missed_epoch(append.payload.size())
                                        : restart_space_accounting();
  // Its files and its reservation would leave no room to compact what the log brings instead.
  fetcher_.discard_snapshot();
  offered_bytes_ = 0;
  space_wait_start_ = context_.clock.now;
  if (log.get_term(index) != append.epoch_term) {
    // No leader replaces an epoch that it has matched or that is durable.
    if (index <= std::max(match_index_, replica_.applier.get_applied_index())) return;
    log.append_epoch({index, append.epoch_term, std::make_shared<const std::string>(append.payload)});
    replica_.applier.read_durable_index();
  }
  match_index_ = std::max(match_index_, index);
  unreported_bytes_ += append.payload.size();
  if (unreported_bytes_ > context_.options.max_in_flight_bytes / 4)
    send_status(replica_.election.get_leader());
}

void Follower::charge_missed_epoch(size_t byte_count) {
  CatchUpSpace& space = context_.memory.catch_up_space;
  if (!start_charged_bytes_) start_charged_bytes_ = space.get_charged_bytes();
  space.charge_bytes(byte_count);
  if (early_snapshot_ == EarlySnapshot::kUntried && space.is_running_out(*start_charged_bytes_))
    early_snapshot_ = EarlySnapshot::kRequested;
}

void Follower::send_status(NodeId leader) {
  synchronize_term();
  unreported_bytes_ = 0;
  // A deposed leader gets a status too, although this replica has not compared their histories.
  const bool is_following = leader == replica_.election.get_leader();
  if (is_following) reported_synced_index_ = get_synced_index();
  if (!lacks_catch_up_space()) space_wait_start_ = context_.clock.now;
  const bool requests_snapshot = get_early_snapshot() == EarlySnapshot::kRequested ||
                                 context_.clock.now > space_wait_start_ + kMaxSpaceWait;
  context_.outbox.send_message(
      leader, replica_.shard,
      FollowerStatus{
          .term = term_,
          .match_index = match_index_,
          .rejected_stream = rejected_stream_,
          .conflict_index = conflict_index_,
          .conflict_term = replica_.log.get_term(conflict_index_),
          .synced_index = is_following ? reported_synced_index_ : 0,
          .identity = replica_.incarnation.get_identity(),
          .is_congested = is_congested(),
          .requests_snapshot = requests_snapshot,
          .accepts_leadership = accepts_leadership(),
          .awaits_admission = !replica_.incarnation.is_admitted(),
          .is_handover_eligible = replica_.health.is_handover_eligible(context_.clock.now),
          .heartbeat_delay_us = static_cast<uint32_t>(context_.heartbeat_delay.get_average().count()),
          .snapshot = fetcher_.get_progress()});
}

void Follower::handle_bound_request(NodeId sender, const BoundRequest& request) {
  synchronize_term();
  // On a slow disk, each further request would postpone the reply.
  if (pending_bound_) return;
  if (request.index > 0 && !is_planted(PlantedBug::acknowledge_without_bound))
    replica_.log.promise_bound({request.term, request.index});
  pending_bound_ = {sender, request};
}

void Follower::send_acknowledgements() {
  synchronize_term();
  if (pending_bound_ && replica_.log.is_vote_synced()) {
    const auto& [sender, request] = *pending_bound_;
    context_.outbox.send_message(
        sender, replica_.shard,
        BoundReply{request.term, request.index, request.process, replica_.incarnation.get_identity()});
    pending_bound_.reset();
  }
  const NodeId leader = replica_.election.get_leader();
  if (leader == kNoNode || leader == context_.node || get_synced_index() <= reported_synced_index_) return;
  const EpochIndex index = replica_.log.get_synced_index();
  if (!replica_.find_publishing_slot(index) && replica_.log.get_term(index) == term_) send_status(leader);
}

void Follower::on_heartbeat() {
  record_shard_progress();
  fetcher_.on_heartbeat();
  const NodeId leader = replica_.election.get_leader();
  if (leader != kNoNode && leader != context_.node) send_status(leader);
}

void Follower::handle_snapshot_offer(const SnapshotOffer& offer) {
  synchronize_term();
  if (offer.missing_index <= match_index_) return;
  fetcher_.handle_offer(offer);
}

void Follower::on_snapshot_chunk_stored(const SnapshotChunkStored& event) {
  if (event.lacks_space && early_snapshot_ == EarlySnapshot::kRequested)
    early_snapshot_ = EarlySnapshot::kTooLarge;
  fetcher_.on_chunk_stored();
}

void Follower::on_snapshot_installed(const SnapshotInstalled& event) {
  synchronize_term();
  fetcher_.on_snapshot_installed();
  is_catching_up_ = false;
  offered_bytes_ = 0;
  restart_space_accounting();
  replica_.applier.restart_from_snapshot(event.checkpoint);
  // The source may follow a later leader.
  replica_.election.observe_term(replica_.log.get_last_term());
  synchronize_term();
  match_index_ = std::max(match_index_, event.checkpoint.index);
  ++context_.counters.snapshots_installed;
  replica_.report_event("installed a snapshot");
  on_heartbeat();
}

}  // namespace tideline
