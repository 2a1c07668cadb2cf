#include "protocol/replication/successor_election.h"

#include "protocol/replication/copies.h"
#include "protocol/replication/successor_choice.h"
#include "protocol/timeouts.h"

namespace tideline {
namespace {

// The farther follower lacks the epochs of at most half a round trip, unless it was catching up.
constexpr EpochIndex kMaxTailEpochCount = 512;
constexpr size_t kMaxTailBytes = size_t{1} << 20;

bool can_succeed(const SilenceReport& successor, const SilenceReport& voter) {
  const LogEnd& end = successor.log_end;
  return successor.can_lead &&
         (end >= voter.log_end || (voter.can_send_tail && end.term == voter.log_end.term &&
                                   end.index + kMaxTailEpochCount >= voter.log_end.index));
}

}  // namespace

void SuccessorElection::handle_report(NodeId sender, const SilenceReport& report) {
  replica_.election.record_process(sender, report.identity.process);
  peer_report_ = {sender, report, context_.clock.now + 2 * context_.options.heartbeat_interval};
}

void SuccessorElection::send_report(Silence& silence) {
  silence.report = {.term = replica_.election.get_term(),
                    .is_leader_silent = true,
                    .identity = replica_.incarnation.get_identity(),
                    .log_end = replica_.election.get_acknowledged_end(),
                    .can_lead = follower_.accepts_leadership() && replica_.incarnation.is_admitted() &&
                                !replica_.health.has_failed_as_leader(context_.clock.now),
                    .is_healthy = replica_.health.is_handover_eligible(context_.clock.now),
                    .is_receiver_on_probation = context_.peer_health.is_on_probation(silence.peer),
                    .can_send_tail = silence.can_send_tail,
                    .preferred_node = silence.preferred_node};
  context_.outbox.send_message(silence.peer, replica_.shard, silence.report);
}

void SuccessorElection::on_heartbeat() {
  if (silence_ && silence_->report.term == replica_.election.get_term()) send_report(*silence_);
}

const SuccessorElection::PeerReport* SuccessorElection::find_successor(const Silence& silence) const {
  if (!peer_report_ || peer_report_->node != silence.peer) return nullptr;
  const SilenceReport& own = silence.report;
  const SilenceReport& other = peer_report_->report;
  if (other.term != own.term || !other.is_leader_silent || context_.clock.now >= peer_report_->expiry_time)
    return nullptr;
  const NodeId leader = replica_.election.get_leader();
  if (leader == kNoNode || replica_.election.get_term() != own.term ||
      context_.cluster_view.get_link(leader).liveness != Liveness::kFailed)
    return nullptr;
  // After an outage of this node's own network, the other follower may merely be the first to be heard again.
  const LinkState& link = context_.cluster_view.get_link(silence.peer);
  const Duration failure_timeout = Timeouts(context_.options).node_failure;
  if (!is_planted(PlantedBug::vote_after_own_outage) &&
      (link.liveness != Liveness::kAlive ||
       !context_.clock.is_due(link.liveness_changed_at + failure_timeout)))
    return nullptr;

  // Both followers have both reports, so they agree on the successor.
  const Topology& topology = context_.topology;
  const bool is_own_preference = get_leader_rank(topology, replica_.shard, context_.node) <
                                 get_leader_rank(topology, replica_.shard, silence.peer);
  const NodeId preferred_node = (is_own_preference ? own : other).preferred_node;
  const auto rank_follower = [&](NodeId node, const SilenceReport& report, const SilenceReport& voter) {
    return std::tuple(can_succeed(report, voter), report.is_healthy && !voter.is_receiver_on_probation,
                      node == preferred_node);
  };
  const bool is_other_better =
      rank_follower(silence.peer, other, own) > rank_follower(context_.node, own, other);
  return is_other_better && can_succeed(other, own) ? &*peer_report_ : nullptr;
}

NodeId SuccessorElection::find_other_follower(NodeId leader) const {
  const NodeId learner = replica_.get_membership().get_learner();
  auto peers = replica_.list_peers();
  peers.erase(std::remove(peers.begin(), peers.end(), learner), peers.end());
  if (peers.size() != 2 || learner == context_.node || std::ranges::count(peers, leader) == 0) return kNoNode;
  return peers[peers[0] == leader ? 1 : 0];
}

void SuccessorElection::advance_election() {
  const NodeId leader = replica_.election.get_leader();
  const bool is_silent =
      leader != kNoNode && context_.cluster_view.get_link(leader).liveness != Liveness::kAlive;
  if (silence_ && (!is_silent || silence_->report.term != replica_.election.get_term())) {
    if (silence_->report.term == replica_.election.get_term()) {
      silence_->report.is_leader_silent = false;
      context_.outbox.send_message(silence_->peer, replica_.shard, silence_->report);
    }
    silence_.reset();
  }
  if (!is_silent) return;
  if (!silence_) {
    const NodeId peer = find_other_follower(leader);
    if (peer == kNoNode) return;
    send_report(
        silence_.emplace(Silence{.peer = peer,
                                 .preferred_node = choose_successor(context_.topology, context_.cluster_view,
                                                                    replica_.shard, leader)}));
  }
  const PeerReport* successor = find_successor(*silence_);
  if (successor == nullptr || silence_->read_index != 0 || vote_with_tail(*successor, {})) return;
  silence_->read_index = successor->report.log_end.index + 1;
  context_.log.start_read(replica_.shard, silence_->read_index, kMaxTailBytes);
}

void SuccessorElection::on_log_read(const LogRead& read) {
  if (!silence_ || silence_->read_index != read.first_index) return;
  silence_->read_index = 0;
  const PeerReport* successor = find_successor(*silence_);
  if (successor == nullptr || vote_with_tail(*successor, read.epochs)) return;
  silence_->can_send_tail = false;
  send_report(*silence_);
}

bool SuccessorElection::vote_with_tail(const PeerReport& successor, std::span<const Epoch> stored_epochs) {
  const EpochLog& log = replica_.log;
  const LogEnd own_end = replica_.election.get_acknowledged_end();
  std::vector<Epoch> tail;
  size_t byte_count = 0;
  for (LogEnd end = successor.report.log_end; end < own_end;) {
    const Epoch* epoch = log.find_epoch(end.index + 1);
    if (epoch == nullptr && tail.size() < stored_epochs.size()) epoch = &stored_epochs[tail.size()];
    // The disk may hold epochs that a snapshot has since replaced.
    if (epoch == nullptr || epoch->index != end.index + 1 || epoch->term != log.get_term(epoch->index))
      return false;
    byte_count += epoch->payload->size();
    if (byte_count > kMaxTailBytes || !context_.outbox.has_capacity(successor.node, Lane::kReplication))
      return false;
    end = {epoch->term, epoch->index};
    tail.push_back(*epoch);
  }
  if (!replica_.election.vote_for_successor(successor.node, successor.report.identity, std::move(tail)))
    peer_report_.reset();
  return true;
}

}  // namespace tideline
