#include "protocol/replication/handover.h"

namespace tideline {
namespace {

// A home replica must keep up this long before it gets the leadership back.
constexpr Duration kHomeProbation = std::chrono::seconds(1);
// The time for the other leaders to process an announcement, besides its round trip.
constexpr Duration kAnnouncementSlack = std::chrono::milliseconds(40);
// A handover waits this long, besides its round trips, for the attempts that it would otherwise abort.
constexpr Duration kHandoverTimeout = std::chrono::seconds(3);

// A handover gains nothing if both workers are slow, as in an overload of the whole cluster.
bool is_much_slower(Duration delay, Duration other_delay, Duration min_delay) {
  return delay > min_delay && delay > 8 * other_delay;
}

}  // namespace

void Handover::handle_input(const MoveRequest& request) {
  if (request.node == context_.node) {
    is_pinned_ = true;
    // The latest request replaces an earlier one that is still in progress.
    if (pins_target_) target_ = nullptr;
  }
  for (FollowerLink& link : links_) {
    if (link.get_node() == request.node && link.can_lead() && !is_active()) {
      start_handover(link, /*pins_target=*/true);
    }
  }
}

void Handover::handle_input(const HandoverConsent& consent) {
  if (consent.term == replica_.election.get_term() && consent.origin < consents_.size()) {
    consents_[consent.origin] = true;
  }
}

void Handover::on_heartbeat() {
  if (is_active()) return;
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
      start_handover(link, /*pins_target=*/false);
      return;
    }
  }
}

void Handover::start_handover(FollowerLink& target, bool pins_target) {
  target_ = &target;
  pins_target_ = pins_target;
  announced_at_ = context_.now;
  consents_.assign(context_.topology.shards.size(), false);
  ++context_.counters.handovers;
  replica_.report_event("started a handover to " + context_.topology.nodes[target.get_node()].name);
}

bool Handover::has_all_consents() const {
  for (size_t shard = 0; shard < consents_.size(); ++shard) {
    if (!consents_[shard] && context_.directory.is_available(static_cast<ShardId>(shard), context_.now)) {
      return false;
    }
  }
  return true;
}

bool Handover::advance_handover(bool is_leader_idle) {
  // An attempt that names this term as its decider could not be decided in the next one. Each origin's
  // consent follows its last such attempt. An origin that is changing its own leader cannot consent, but its
  // attempts arrive within a round trip.
  const Duration round_trip = context_.directory.get_max_normal_round_trip();
  if (!context_.is_due(announced_at_ + round_trip + kAnnouncementSlack)) return false;
  const bool is_overdue = context_.now >= announced_at_ + 4 * round_trip + kHandoverTimeout;
  if (target_->can_lead()) return is_overdue || (is_leader_idle && has_all_consents());
  if (is_overdue) target_ = nullptr;
  return false;
}

void Handover::transfer_leadership() {
  context_.outbox.send_message(
      target_->get_node(), replica_.shard,
      TakeOver{replica_.election.get_term(), replica_.log.get_last_index(), pins_target_},
      Lane::kReplication);
  replica_.election.step_down();
}

}  // namespace tideline
