#include "protocol/session/link_monitor.h"

#include <algorithm>

namespace tideline {
namespace {

using std::chrono::milliseconds;

// A link is disconnected after this long without a HelloReply.
constexpr Duration kLinkTimeout = milliseconds(700);
// The rest of kLinkTimeout suffices to learn the round trips of the other nodes.
constexpr Duration kLateReplyTimeout = milliseconds(200);

}  // namespace

bool LinkMonitor::Peer::is_connected(Time now) const { return last_reply > now - kLinkTimeout; }

void LinkMonitor::update_nodes() {
  peers_.resize(topology_.nodes.size());
  for (NodeId node = 0; node < peers_.size(); ++node) {
    if (!topology_.has_node(node)) peers_[node] = {};
  }
}

bool LinkMonitor::record_reply(NodeId peer, const HelloReply& reply, Duration round_trip, Time now) {
  Peer& state = peers_[peer];
  state.round_trip =
      std::exchange(state.has_replied, true) ? (state.round_trip + round_trip) / 2 : round_trip;
  if (!reply.is_running) return false;
  const bool was_connected = state.is_connected(now);
  state.last_reply = now;
  state.round_trips_ms = reply.round_trips_ms;
  return !was_connected;
}

bool LinkMonitor::has_heard_all(Time now) const {
  size_t running_count = 1;
  size_t active_count = 0;
  bool has_unheard_node = false;
  for (NodeId node = 0; node < peers_.size(); ++node) {
    if (!topology_.nodes[node].is_active()) continue;
    ++active_count;
    if (node == node_) continue;
    if (peers_[node].is_connected(now)) ++running_count;
    if (peers_[node].has_replied) continue;
    if (find_relay(node, now) != kNoNode) return false;
    has_unheard_node = true;
  }
  return !has_unheard_node || 2 * running_count > active_count;
}

bool LinkMonitor::may_need_relay(Time now) const {
  for (NodeId node = 0; node < peers_.size(); ++node) {
    if (node != node_ && topology_.has_node(node) && peers_[node].last_reply < now - kLateReplyTimeout)
      return true;
  }
  return false;
}

std::vector<LinkState> LinkMonitor::update_links(Time now) {
  std::vector<LinkState> links;
  links.reserve(peers_.size());
  std::vector<uint32_t>& round_trips_ms = peers_[node_].round_trips_ms;
  round_trips_ms.clear();
  for (NodeId node = 0; node < peers_.size(); ++node) {
    const Peer& peer = peers_[node];
    const bool is_linked = node == node_ || peer.is_connected(now);
    const bool needs_relay = !is_linked && topology_.has_node(node);
    // No later sample corrects one that includes a pause, and the timeouts of elections grow with it.
    const Duration round_trip = is_linked ? peer.round_trip : std::min(peer.round_trip, kLinkTimeout);
    links.push_back({is_linked, round_trip, needs_relay ? find_relay(node, now) : kNoNode});
    round_trips_ms.push_back(is_linked ? static_cast<uint32_t>(peer.round_trip / milliseconds(1) + 1) : 0);
  }
  return links;
}

NodeId LinkMonitor::find_relay(NodeId destination, Time now) const {
  std::pair<Duration, NodeId> shortest(Duration::max(), kNoNode);
  for (NodeId node = 0; node < peers_.size(); ++node) {
    const Peer& peer = peers_[node];
    if (!peer.is_connected(now) || destination >= peer.round_trips_ms.size() ||
        peer.round_trips_ms[destination] == 0)
      continue;
    shortest = std::min(shortest, {peer.round_trip + milliseconds(peer.round_trips_ms[destination]), node});
  }
  return shortest.second;
}

}  // namespace tideline
