#include "sim/devices/simulated_network.h"

#include <algorithm>

namespace tideline::sim {
namespace {

// The transport learns of a loss this long after a round trip.
constexpr Duration kLossDetectionDelay = std::chrono::milliseconds(30);

bool is_selected(const std::vector<NodeId>& nodes, NodeId node) {
  return nodes.empty() || std::find(nodes.begin(), nodes.end(), node) != nodes.end();
}

bool is_affected(const LinkFault& fault, NodeId sender, NodeId receiver, Lane lane) {
  if (fault.lane.value_or(lane) != lane) return false;
  if (is_selected(fault.senders, sender) && is_selected(fault.receivers, receiver)) return true;
  return fault.is_bidirectional && is_selected(fault.senders, receiver) &&
         is_selected(fault.receivers, sender);
}

}  // namespace

SimulatedNetwork::SimulatedNetwork(Environment& environment, std::vector<std::vector<Duration>> round_trips,
                                   Duration max_jitter, Receiver receiver, ArrivalHandler on_arrival)
    : environment_(environment),
      round_trips_(std::move(round_trips)),
      max_jitter_(max_jitter),
      receiver_(std::move(receiver)),
      on_arrival_(std::move(on_arrival)),
      lanes_(round_trips_.size() * round_trips_.size()) {}

void SimulatedNetwork::send_frame(NodeId sender, NodeId receiver, Lane lane, std::string frame) {
  environment_.add_to_fingerprint(frame);
  Random& random = environment_.random;
  auto& lanes = lanes_[sender * round_trips_.size() + receiver];
  LaneState& state = lanes[static_cast<size_t>(lane)];
  Duration latency = round_trips_[sender][receiver] / 2 + random.draw_duration(max_jitter_);
  Duration transmission_time{0};
  Duration reordering_delay{0};
  std::optional<Duration> duplicate_delay;
  for (const auto& [id, fault] : faults_) {
    if (!is_affected(fault, sender, receiver, lane)) continue;
    if (random.draw_bool(fault.loss_rate)) return;
    latency += fault.delay;
    while (fault.retransmission_rate > 0 && random.draw_bool(fault.retransmission_rate))
      latency += round_trips_[sender][receiver] + kLossDetectionDelay;
    if (fault.bytes_per_second != 0) {
      const uint64_t lane_count = fault.lane ? 1 : count_sharing_lanes(lanes, lane);
      transmission_time += Duration(lane_count * frame.size() * 1'000'000 / fault.bytes_per_second);
    }
    if (random.draw_bool(fault.reordering_rate))
      reordering_delay = random.draw_duration(fault.max_reordering_delay);
    if (random.draw_bool(fault.duplication_rate))
      duplicate_delay = random.draw_duration(fault.max_reordering_delay);
  }
  state.transmission_end = std::max(state.transmission_end, environment_.get_time()) + transmission_time;
  if (state.last_arrival > state.transmission_end + latency + max_jitter_) {
    environment_.scheduler.schedule_task(state.transmission_end + latency - environment_.get_time(),
                                         [this, sender, receiver] { on_arrival_(sender, receiver); });
  }
  state.last_arrival = std::max(state.last_arrival, state.transmission_end + latency);
  if (duplicate_delay) schedule_arrival(sender, receiver, state.last_arrival + *duplicate_delay, frame);
  schedule_arrival(sender, receiver, state.last_arrival + reordering_delay, std::move(frame));
}

uint64_t SimulatedNetwork::count_sharing_lanes(const std::array<LaneState, kLaneCount>& lanes,
                                               Lane lane) const {
  if (lane == Lane::kControl) return 1;
  const Time start_time =
      std::max(lanes[static_cast<size_t>(lane)].transmission_end, environment_.get_time());
  return 1 + std::ranges::count_if(
                 lanes, [&](const LaneState& other) { return other.transmission_end > start_time; });
}

LinkFaultId SimulatedNetwork::add_fault(LinkFault fault) {
  faults_.emplace(next_fault_id_, std::move(fault));
  return next_fault_id_++;
}

void SimulatedNetwork::schedule_arrival(NodeId sender, NodeId receiver, Time arrival, std::string frame) {
  environment_.scheduler.schedule_task(arrival - environment_.get_time(),
                                       [this, sender, receiver, frame = std::move(frame)]() mutable {
                                         receiver_(sender, receiver, std::move(frame));
                                       });
}

}  // namespace tideline::sim
