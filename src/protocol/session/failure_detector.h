// Measures how long each watched peer has been silent. Any datagram of a peer counts, whatever its lane and
// its order, so a retransmission is no silence. A node sends a *beacon* to each watched peer to which it has
// sent nothing else for kBeaconInterval.
#pragma once

#include <array>
#include <vector>

#include "model/topology.h"
#include "ports/network.h"

namespace tideline {

class FailureDetector {
 public:
  static constexpr Duration kBeaconInterval = std::chrono::milliseconds(20);

  // A peer has failed after `failure_timeout`, or after twice its longest recent silence if that is longer.
  FailureDetector(NodeId node, Duration failure_timeout, Time now)
      : node_(node), failure_timeout_(failure_timeout), next_update_(now), next_beacon_(now) {}

  // Watches the nodes that share a shard with this one, and so watch it too. All others count as alive.
  void set_topology(const Topology& topology);
  bool is_watched(NodeId peer) const { return peers_[peer].is_watched; }
  void record_arrival(NodeId peer, Time now);
  void record_send(NodeId peer) { peers_[peer].needs_beacon = false; }
  // Returns true if the liveness of a peer has changed. Call it at get_next_update or earlier.
  bool update_liveness(Time now);
  Time get_next_update() const { return next_update_; }
  // Returns the peers to which a beacon is due.
  std::vector<NodeId> take_beacon_receivers(Time now);
  void describe_link(NodeId peer, LinkState& link) const;

 private:
  struct Peer {
    bool is_watched = false;
    bool needs_beacon = true;
    // It moves forward by the time in which this process did not run.
    Time last_arrival = Time::min();
    // Of the present and the previous period.
    std::array<Duration, 2> longest_silences{};
    Liveness liveness = Liveness::kAlive;
    Time liveness_changed_at = Time::min();
  };

  void discount_own_stall(Time now);
  Duration get_failure_timeout(const Peer& peer) const;

  const NodeId node_;
  const Duration failure_timeout_;
  Time next_update_;
  bool has_recovered_peer_ = false;
  Time next_beacon_;
  Time period_end_ = Time::min();
  // Indexed by NodeId.
  std::vector<Peer> peers_;
};

}  // namespace tideline
