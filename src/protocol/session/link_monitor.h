// Derives the state of a node's links from the replies to its hellos, and chooses relays for those that fail.
#pragma once

#include <vector>

#include "model/topology.h"
#include "protocol/session/frames.h"

namespace tideline {

class LinkMonitor {
 public:
  // `topology` must outlive the monitor.
  LinkMonitor(const Topology& topology, NodeId node) : topology_(topology), node_(node) { update_nodes(); }

  // Call it after the topology has changed.
  void update_nodes();
  // Returns true if the link to `peer` has just become connected.
  bool record_reply(NodeId peer, const HelloReply& reply, Duration round_trip, Time now);
  // True if every other active node has replied at some time, apart from those that a running majority has no
  // link to.
  bool has_heard_all(Time now) const;
  bool is_connected(NodeId peer, Time now) const { return peers_[peer].is_connected(now); }
  // True if a link is disconnected, or so late that it may soon be.
  bool may_need_relay(Time now) const;
  // The result is indexed by NodeId.
  std::vector<LinkState> update_links(Time now);
  // Returns HelloReply::round_trips_ms as of the last update_links.
  const std::vector<uint32_t>& get_round_trips_ms() const { return peers_[node_].round_trips_ms; }

 private:
  struct Peer {
    bool is_connected(Time now) const;

    bool has_replied = false;
    // Of a process whose workers run.
    Time last_reply = Time::min();
    Duration round_trip{0};
    std::vector<uint32_t> round_trips_ms;
  };

  // Returns the node on the shortest path of two links to `destination`, or kNoNode.
  NodeId find_relay(NodeId destination, Time now) const;

  const Topology& topology_;
  const NodeId node_;
  std::vector<Peer> peers_;
};

}  // namespace tideline
