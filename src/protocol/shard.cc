#include "protocol/shard.h"

namespace tideline {

bool Shard::follow_leader(NodeId sender, Term term) {
  if (sender == replica_.context.node || !replica_.election.accept_leader(sender, term)) return false;
  synchronize_role();
  return true;
}

void Shard::handle_input(NodeId sender, const LeaderStatus& status) {
  // The status tells a deposed leader the current term.
  if (!follow_leader(sender, status.term) && status.term < replica_.election.get_term())
    follower_.send_status(sender);
}

void Shard::handle_input(NodeId sender, const FollowerStatus& status) {
  replica_.election.observe_term(status.term);
  synchronize_role();
  if (leader_ != nullptr && status.term == leader_->get_term()) leader_->handle_input(sender, status);
}

void Shard::handle_input(NodeId sender, const TakeOver& take_over) {
  if (!follow_leader(sender, take_over.term) || !replica_.election.can_vote() || !follower_.can_campaign() ||
      replica_.log.get_term(take_over.last_index) != take_over.term) {
    return;
  }
  replica_.election.start_election();
  if (take_over.is_pinned) pinned_term_ = replica_.election.get_term();
}

void Shard::handle_input(NodeId sender, const SnapshotRequest& request) {
  if (leader_ != nullptr) leader_->handle_input(sender, request);
}

void Shard::handle_input(NodeId sender, const SnapshotChunk& chunk) {
  if (leader_ == nullptr && sender == replica_.election.get_leader()) follower_.handle_input(chunk);
}

void Shard::handle_input(NodeId sender, const CutRequest& /*request*/) {
  Context& context = replica_.context;
  context.outbox.send_to_all_workers(
      sender, CutAnnouncement{replica_.shard, context.tracker.get_final_table(replica_.shard), true});
}

void Shard::synchronize_role() {
  const Election& election = replica_.election;
  const bool is_leader = election.get_role() == Role::kLeader;
  if (leader_ != nullptr && (!is_leader || leader_->get_term() != election.get_term())) {
    Context& context = replica_.context;
    forwarding_deadline_ =
        context.now + 3 * context.directory.get_max_normal_round_trip() + context.options.heartbeat_interval;
    context.directory.forget_leader(replica_.shard, leader_->get_term());
    leader_->forward_pieces();
    leader_.reset();
    replica_.report_event("stopped leading");
  }
  if (leader_ == nullptr && is_leader) {
    leader_ = std::make_unique<Leader>(replica_, pinned_term_ == election.get_term());
    replica_.report_event("became leader");
  }
}

void Shard::on_heartbeat() {
  replica_.election.on_heartbeat();
  follower_.on_heartbeat();
  if (leader_ != nullptr) leader_->on_heartbeat();
  synchronize_role();
}

bool Shard::poll_store() {
  store_events_.clear();
  replica_.store.poll_events(store_events_);
  for (StoreEvent& event : store_events_) {
    if (const auto* read = std::get_if<ReadCompleted>(&event))
      replica_.context.iteration_read_bytes += read->bytes.size();
    std::visit(
        [&]<typename Event>(Event& alternative) {
          if constexpr (std::is_same_v<Event, DigestComputed>) {
            if (alternative.index > digest_.index) digest_ = alternative;
          } else if constexpr (requires { follower_.handle_input(alternative); }) {
            follower_.handle_input(alternative);
          } else if (leader_ != nullptr) {
            leader_->handle_input(alternative);
          }
        },
        event);
  }
  return !store_events_.empty();
}

void Shard::advance_replica() {
  // A snapshot may be about to replace the store, which must not change under a leader.
  if (!follower_.is_storing_chunk()) {
    replica_.election.advance_election(follower_.can_campaign());
    synchronize_role();
    replica_.applier.apply_epochs();
  }
  follower_.advance_recovery();
  if (leader_ != nullptr) leader_->replicate_epochs();
  synchronize_role();
  evict_epochs();
  follower_.update_charge(leader_ != nullptr);
}

void Shard::evict_epochs() {
  EpochLog& log = replica_.log;
  const EpochIndex applied_index = replica_.applier.get_applied_index();
  log.evict_epochs(leader_ == nullptr ? applied_index
                                      : std::min(applied_index, leader_->get_replicated_index()));
  const size_t max_bytes =
      replica_.applier.get_unapplied_bytes() + replica_.context.options.max_cached_epoch_bytes;
  while (log.get_bytes_after(0) > max_bytes) log.evict_epochs(log.get_first_cached_index());
}

std::optional<Position> Shard::take_publication(bool repeats) {
  const EpochLog& log = replica_.log;
  const EpochIndex index =
      is_planted(PlantedBug::publish_before_sync) ? log.get_last_index() : log.get_synced_index();
  const Term term = replica_.election.get_term();
  if (index == publication_.index && term == publication_.term && !repeats) return std::nullopt;
  // An epoch of an earlier term can be on a majority and still be replaced.
  if (index == 0 || log.get_term(index) != term || !replica_.election.can_vote()) return std::nullopt;
  publication_ = {replica_.shard, term, index};
  return publication_;
}

ReplicaStatus Shard::get_status() const {
  ReplicaStatus status{.shard = replica_.shard,
                       .role = replica_.election.get_role(),
                       .term = replica_.election.get_term(),
                       .is_recovering = replica_.election.is_recovering(),
                       .is_receiving_snapshot = follower_.is_receiving_snapshot(),
                       .last_index = replica_.log.get_last_index(),
                       .applied_index = replica_.applier.get_applied_index(),
                       .open_record_count = replica_.applier.get_state().get_open_record_count(),
                       .epoch_bytes = replica_.log.get_bytes_after(0),
                       .digest_index = digest_.index,
                       .digest = digest_.digest};
  if (leader_ != nullptr) leader_->describe_state(status);
  return status;
}

}  // namespace tideline
