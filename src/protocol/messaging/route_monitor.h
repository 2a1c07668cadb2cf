// Finds the nodes with which messages may have been lost although neither end has failed: the transport has
// replaced a session, or a relay has replaced the route in which the messages wait.
#pragma once

#include <span>
#include <vector>

#include "ports/network.h"

namespace tideline {

class RouteMonitor {
 public:
  // The other end changes its route at most `delay` after this node.
  explicit RouteMonitor(Duration delay) : delay_(delay) {}

  void record_new_session(NodeId peer, Time now);
  // `links` is indexed by NodeId. Returns the nodes whose routes changed at least `delay` ago, once each.
  std::vector<NodeId> update_routes(std::span<const LinkState> links, Time now);

 private:
  struct Route {
    NodeId relay = kNoNode;
    Time report_time = Time::max();
  };

  void record_change(Route& route, Time now) const;

  const Duration delay_;
  // Indexed by NodeId.
  std::vector<Route> routes_;
};

}  // namespace tideline
