// The links between nodes. Without faults, each lane of each link delivers every frame once and in order.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "model/ids.h"
#include "ports/network.h"
#include "sim/runtime/environment.h"

namespace tideline::sim {

// Affects the frames that are sent while it is active. Concurrent faults add up.
struct LinkFault {
  // An empty list selects every node.
  std::vector<NodeId> senders;
  std::vector<NodeId> receivers;
  // Also affects the frames from `receivers` to `senders`.
  bool is_bidirectional = false;
  // Selects one lane instead of all.
  std::optional<Lane> lane;

  double loss_rate = 0;
  double duplication_rate = 0;
  // The share of frames that later frames may overtake.
  double reordering_rate = 0;
  // The maximum extra delay of a reordered frame or a duplicate.
  Duration max_reordering_delay{0};
  Duration delay{0};
  // The share of frames that need a retransmission, which holds their lane for a round trip.
  double retransmission_rate = 0;
  // Of the selected lanes together. The control lane has priority, and the others share it. 0 means
  // unlimited.
  uint64_t bytes_per_second = 0;
};

using LinkFaultId = uint64_t;

class SimulatedNetwork {
 public:
  using Receiver = std::function<void(NodeId sender, NodeId receiver, std::string frame)>;

  // Called when a datagram arrives whose frame waits for an earlier one of its lane.
  using ArrivalHandler = std::function<void(NodeId sender, NodeId receiver)>;

  // `round_trips` is indexed by two NodeIds.
  SimulatedNetwork(Environment& environment, std::vector<std::vector<Duration>> round_trips,
                   Duration max_jitter, Receiver receiver, ArrivalHandler on_arrival);

  void send_frame(NodeId sender, NodeId receiver, Lane lane, std::string frame);

  LinkFaultId add_fault(LinkFault fault);
  // Does nothing if the fault is no longer active.
  void remove_fault(LinkFaultId id) { faults_.erase(id); }
  void remove_all_faults() { faults_.clear(); }

 private:
  struct LaneState {
    Time transmission_end;
    Time last_arrival;
  };

  // Returns the number of lanes among which the link divides its rate when `lane` starts its next frame.
  uint64_t count_sharing_lanes(const std::array<LaneState, kLaneCount>& lanes, Lane lane) const;
  void schedule_arrival(NodeId sender, NodeId receiver, Time arrival, std::string frame);

  Environment& environment_;
  std::vector<std::vector<Duration>> round_trips_;
  Duration max_jitter_;
  Receiver receiver_;
  ArrivalHandler on_arrival_;
  std::vector<std::array<LaneState, kLaneCount>> lanes_;
  std::map<LinkFaultId, LinkFault> faults_;
  LinkFaultId next_fault_id_ = 1;
};

}  // namespace tideline::sim
