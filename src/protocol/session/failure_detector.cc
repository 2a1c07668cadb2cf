#include "protocol/session/failure_detector.h"

#include <algorithm>

#include "protocol/planted_bug.h"

namespace tideline {
namespace {

// A silence lengthens the timeout for one to two of these periods.
constexpr Duration kSilencePeriod = std::chrono::seconds(30);

// The followers exchange their positions between the suspicion and the failure.
Duration get_suspicion_timeout(Duration failure_timeout) { return failure_timeout * 2 / 5; }

}  // namespace

void FailureDetector::set_topology(const Topology& topology) {
  peers_.resize(topology.nodes.size());
  for (Peer& peer : peers_) peer.is_watched = false;
  for (const Topology::Shard& shard : topology.shards) {
    if (!shard.may_hold_copy(node_)) continue;
    for (const NodeId node : shard.list_holders()) peers_[node].is_watched = node != node_;
  }
}

// While the process is stalled, the peers' datagrams wait in its socket, or the whole machine is stalled.
void FailureDetector::discount_own_stall(Time now) {
  if (now <= next_update_ || is_planted(PlantedBug::count_own_stall)) return;
  const Duration stall = now - std::exchange(next_update_, now);
  for (Peer& peer : peers_) {
    if (peer.last_arrival != Time::min()) peer.last_arrival += stall;
  }
}

void FailureDetector::record_arrival(NodeId peer, Time now) {
  discount_own_stall(now);
  Peer& state = peers_[peer];
  const Time previous_arrival = std::exchange(state.last_arrival, now);
  has_recovered_peer_ |= state.liveness != Liveness::kAlive;
  // A longer silence was an outage, which ends in an election under any timeout.
  if (previous_arrival > now - 2 * failure_timeout_)
    state.longest_silences[0] = std::max(state.longest_silences[0], now - previous_arrival);
}

Duration FailureDetector::get_failure_timeout(const Peer& peer) const {
  return std::max(failure_timeout_, 2 * std::ranges::max(peer.longest_silences));
}

bool FailureDetector::update_liveness(Time now) {
  if (!std::exchange(has_recovered_peer_, false) && now < next_update_) return false;
  discount_own_stall(now);
  if (now >= period_end_) {
    period_end_ = now + kSilencePeriod;
    for (Peer& peer : peers_) peer.longest_silences = {Duration(0), peer.longest_silences[0]};
  }
  next_update_ = now + kBeaconInterval - now.time_since_epoch() % kBeaconInterval;
  bool has_changed = false;
  for (Peer& peer : peers_) {
    Liveness liveness = Liveness::kAlive;
    if (peer.is_watched && peer.last_arrival != Time::min()) {
      const Duration timeout = get_failure_timeout(peer);
      const Time suspicion_time = peer.last_arrival + get_suspicion_timeout(timeout);
      const Time failure_time = peer.last_arrival + timeout;
      if (now >= failure_time) {
        liveness = Liveness::kFailed;
      } else {
        if (now >= suspicion_time) liveness = Liveness::kSuspected;
        next_update_ = std::min(next_update_, now >= suspicion_time ? failure_time : suspicion_time);
      }
    }
    if (std::exchange(peer.liveness, liveness) == liveness) continue;
    peer.liveness_changed_at = now;
    has_changed = true;
  }
  return has_changed;
}

std::vector<NodeId> FailureDetector::take_beacon_receivers(Time now) {
  std::vector<NodeId> receivers;
  if (now < next_beacon_) return receivers;
  next_beacon_ = now + kBeaconInterval - now.time_since_epoch() % kBeaconInterval;
  for (NodeId node = 0; node < peers_.size(); ++node) {
    if (std::exchange(peers_[node].needs_beacon, true) && peers_[node].is_watched) receivers.push_back(node);
  }
  return receivers;
}

void FailureDetector::describe_link(NodeId peer, LinkState& link) const {
  link.liveness = peers_[peer].liveness;
  link.liveness_changed_at = peers_[peer].liveness_changed_at;
}

}  // namespace tideline
