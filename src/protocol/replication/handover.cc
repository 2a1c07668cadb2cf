#include "protocol/replication/handover.h"

#include "protocol/replication/copies.h"
#include "protocol/replication/successor_choice.h"

namespace tideline {
namespace {

// A home replica must keep up this long before it gets the leadership back.
constexpr Duration kMinHealthyDuration = std::chrono::seconds(1);
// It waits at most this long for the other replicas of its node, whose rebuild may take hours.
constexpr Duration kMaxCatchUpWait = std::chrono::seconds(10);
// The shards of a node return one at a time, at this interval or within this duration.
constexpr Duration kReturnInterval = std::chrono::milliseconds(400);
constexpr Duration kMaxReturnDuration = std::chrono::seconds(8);
// The time for the other leaders to process an announcement, besides its round trip.
constexpr Duration kAnnouncementSlack = std::chrono::milliseconds(40);
// A handover waits this long, besides its round trips, for the attempts that it would otherwise abort.
constexpr Duration kHandoverTimeout = std::chrono::seconds(3);
// An outgoing leader waits this long for the new home, before it hands over to any copy.
constexpr Duration kMaxHomeWait = std::chrono::seconds(2);

}  // namespace

void Handover::handle_move_request(const MoveRequest& request) {
  if (request.node == context_.node) {
    is_pinned_ = true;
    // The request replaces an earlier one that is still in progress, and a return home.
    if (pins_target_ || choose_target() == nullptr) target_ = nullptr;
  }
  for (FollowerLink& link : links_) {
    if (link.get_node() == request.node && link.can_lead() && !is_active()) {
      start_handover(link, /*pins_target=*/true);
    }
  }
}

void Handover::handle_acknowledgement(const HandoverAcknowledgement& acknowledgement) {
  if (acknowledgement.term != replica_.election.get_term()) return;
  for (const ShardId origin : acknowledgement.origins) {
    if (origin < acknowledgements_.size()) acknowledgements_[origin] = true;
  }
}

void Handover::on_heartbeat() {
  if (replica_.get_membership().get_learner() == context_.node) {
    learner_since_ = learner_since_.value_or(context_.clock.now);
  } else {
    learner_since_.reset();
  }
  if (is_active()) return;
  plan_return();
  if (FollowerLink* target = choose_target()) start_handover(*target, /*pins_target=*/false);
}

void Handover::plan_return() {
  const NodeId home = find_home(context_.topology, context_.cluster_view, replica_.shard);
  const auto link = std::ranges::find(links_, home, &FollowerLink::get_node);
  if (link == links_.end() || link->get_healthy_duration() < kMinHealthyDuration ||
      !link->is_handover_eligible() || context_.peer_health.is_on_probation(home))
    return return_time_.reset();
  const bool awaits_node =
      context_.peer_health.is_catching_up(home) && link->get_healthy_duration() < kMaxCatchUpWait;
  if (!return_time_ && !awaits_node) return_time_ = context_.clock.now + compute_return_delay();
}

Duration Handover::compute_return_delay() const {
  const NodeId home = find_home(context_.topology, context_.cluster_view, replica_.shard);
  int earlier_count = 0;
  int absent_count = 1;
  for (ShardId shard = 0; shard < context_.topology.shards.size(); ++shard) {
    if (shard == replica_.shard || find_home(context_.topology, context_.cluster_view, shard) != home ||
        context_.cluster_view.get_leader(shard).node == home)
      continue;
    ++absent_count;
    if (shard < replica_.shard) ++earlier_count;
  }
  return earlier_count * std::min(kReturnInterval, kMaxReturnDuration / absent_count);
}

FollowerLink* Handover::choose_target_of_learner(Time learner_since) const {
  const NodeId home = find_home(context_.topology, context_.cluster_view, replica_.shard);
  const bool awaits_home = context_.clock.now < learner_since + kMaxHomeWait;
  FollowerLink* target = nullptr;
  for (FollowerLink& link : links_) {
    if (!link.can_lead()) continue;
    if (link.get_node() == home) return &link;
    if (!awaits_home && (target == nullptr || !target->is_healthy())) target = &link;
  }
  return target;
}

FollowerLink* Handover::choose_target() const {
  if (FollowerLink* target = learner_since_ ? choose_target_of_learner(*learner_since_) : nullptr)
    return target;
  const Impairment impairment = replica_.health.get_impairment();
  // An operator's choice holds as long as the leader is merely slow.
  const bool is_slow = impairment == Impairment::kWorkerLate || impairment == Impairment::kSlowLinks;
  const bool must_leave = impairment != Impairment::kNone && !(is_slow && is_pinned_);
  const NodeId home = find_home(context_.topology, context_.cluster_view, replica_.shard);
  const Duration delay = context_.heartbeat_delay.get_average();
  const auto is_eligible = [&](const FollowerLink& link) {
    return link.is_handover_eligible() && !context_.peer_health.is_on_probation(link.get_node());
  };
  const auto is_also_delayed = [&](const FollowerLink& link) {
    return impairment == Impairment::kWorkerLate &&
           !HeartbeatDelay::is_still_slower(delay, link.get_heartbeat_delay());
  };
  // A node that stops or lacks CPU time gives up all its shards, so they are divided as after its failure.
  const NodeId successor =
      context_.is_stopping || (must_leave && impairment == Impairment::kWorkerLate)
          ? choose_successor(context_.topology, context_.cluster_view, replica_.shard, context_.node)
          : kNoNode;
  const bool can_use_successor = std::ranges::any_of(links_, [&](const FollowerLink& link) {
    return link.get_node() == successor && is_eligible(link) &&
           (context_.is_stopping || !is_also_delayed(link));
  });
  for (FollowerLink& link : links_) {
    if (!is_eligible(link) || (can_use_successor && link.get_node() != successor)) continue;
    // A fault that all copies share shows in the follower's status only a round trip later.
    const bool is_status_current =
        replica_.health.get_impaired_duration(context_.clock.now) >=
        context_.cluster_view.get_round_trip(link.get_node()) + 2 * context_.options.heartbeat_interval;
    const bool returns_home = link.get_node() == home && !is_pinned_ &&
                              context_.clock.now >= return_time_.value_or(Time::max()) &&
                              !HeartbeatDelay::prevents_return(link.get_heartbeat_delay(), delay);
    if (returns_home || context_.is_stopping || (must_leave && is_status_current && !is_also_delayed(link)))
      return &link;
  }
  // Any follower that can lead is better than a leader that is about to exit or cannot write.
  if (!context_.is_stopping && replica_.can_lead()) return nullptr;
  const auto link = std::ranges::find_if(links_, &FollowerLink::can_lead);
  return link == links_.end() ? nullptr : &*link;
}

void Handover::start_handover(FollowerLink& target, bool pins_target) {
  target_ = &target;
  pins_target_ = pins_target;
  announced_at_ = context_.clock.now;
  acknowledgements_.assign(context_.topology.shards.size(), false);
  first_awaited_shard_ = 0;
  ++context_.counters.handovers;
  replica_.report_event("started a handover to " + context_.topology.nodes[target.get_node()].name);
}

bool Handover::has_all_acknowledgements() {
  for (; first_awaited_shard_ < acknowledgements_.size(); ++first_awaited_shard_) {
    const auto shard = static_cast<ShardId>(first_awaited_shard_);
    if (!acknowledgements_[shard] && context_.cluster_view.has_leader(shard, context_.clock.now))
      return false;
  }
  return true;
}

bool Handover::advance_handover(bool is_leader_idle) {
  // An attempt that names this term as its decider could not be decided in the next one. Each origin's
  // acknowledgement follows its last such attempt. An origin that is changing its own leader sends none, but
  // its attempts arrive within a round trip.
  const Duration round_trip = context_.cluster_view.get_max_normal_round_trip();
  if (!context_.clock.is_due(announced_at_ + round_trip + kAnnouncementSlack)) return false;
  const bool is_overdue = context_.clock.now >= announced_at_ + 4 * round_trip + kHandoverTimeout;
  if (target_->can_lead()) return is_overdue || (is_leader_idle && has_all_acknowledgements());
  if (is_overdue || !target_->has_recent_contact() || target_->is_learner()) target_ = nullptr;
  return false;
}

void Handover::transfer_leadership() {
  context_.outbox.send_message(target_->get_node(), replica_.shard,
                               TakeOver{replica_.election.get_term(), replica_.log.get_last_index(),
                                        pins_target_, context_.start.process},
                               Lane::kReplication);
  replica_.election.step_down();
  // If this is refused, the target's request gets the vote a round trip later.
  replica_.election.vote_for_successor(target_->get_node(), target_->get_identity(), {});
}

}  // namespace tideline
