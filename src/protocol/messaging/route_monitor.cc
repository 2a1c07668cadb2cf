#include "protocol/messaging/route_monitor.h"

#include <algorithm>

namespace tideline {

void RouteMonitor::record_change(Route& route, Time now) const {
  route.report_time = std::min(route.report_time, now + delay_);
}

void RouteMonitor::record_new_session(NodeId peer, Time now) {
  for (NodeId node = 0; node < routes_.size(); ++node) {
    if (node == peer || routes_[node].relay == peer) record_change(routes_[node], now);
  }
}

std::vector<NodeId> RouteMonitor::update_routes(std::span<const LinkState> links, Time now) {
  routes_.resize(links.size());
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < links.size(); ++node) {
    Route& route = routes_[node];
    if (route.report_time <= now) {
      nodes.push_back(node);
      route.report_time = Time::max();
    }
    // A relay still delivers its messages after the direct link has returned.
    if (links[node].relay != route.relay && links[node].relay != kNoNode) record_change(route, now);
    route.relay = links[node].relay;
  }
  return nodes;
}

}  // namespace tideline
