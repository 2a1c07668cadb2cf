#include <fmt/format.h>

#include "sim/driver/fault_injector.h"

namespace tideline::sim {

using namespace std::chrono_literals;

void FaultInjector::add_link_fault(const LinkFault& fault, Duration duration) {
  const LinkFaultId id = cluster_.get_network().add_fault(fault);
  environment_.print_trace(
      "link fault {}: [{}] {} [{}] lane={} loss={} retransmission={} duplication={} reordering={} delay={}us "
      "rate={}B/s",
      id, fmt::join(fault.senders, " "), fault.is_bidirectional ? "<->" : "->",
      fmt::join(fault.receivers, " "), fault.lane ? fmt::to_string(static_cast<int>(*fault.lane)) : "all",
      fault.loss_rate, fault.retransmission_rate, fault.duplication_rate, fault.reordering_rate,
      fault.delay.count(), fault.bytes_per_second);
  schedule_task(duration, [this, id] {
    environment_.print_trace("link fault {} ends", id);
    cluster_.get_network().remove_fault(id);
  });
}

LinkFault FaultInjector::draw_links(NodeId target) {
  LinkFault fault{.senders = {target}, .is_bidirectional = random_.draw_bool(0.4)};
  if (random_.draw_bool(0.6)) fault.receivers = {draw_node()};
  if (random_.draw_bool(0.4)) std::swap(fault.senders, fault.receivers);
  if (random_.draw_bool(0.3))
    fault.lane = random_.draw_element({Lane::kControl, Lane::kControl, Lane::kReplication, Lane::kReplication,
                                       Lane::kTransaction, Lane::kResult, Lane::kBulk});
  return fault;
}

void FaultInjector::isolate_node(NodeId target, Duration duration) {
  add_link_fault({.senders = {target}, .is_bidirectional = true, .loss_rate = 1}, duration);
}

void FaultInjector::partition_sites(NodeId target, Duration duration) {
  const auto& nodes = cluster_.get_topology().nodes;
  const SiteId second_site = nodes[draw_node()].site;
  LinkFault fault{.is_bidirectional = true, .loss_rate = 1};
  for (NodeId node = 0; node < nodes.size(); ++node) {
    const bool is_inside = nodes[node].site == nodes[target].site || nodes[node].site == second_site;
    (is_inside ? fault.senders : fault.receivers).push_back(node);
  }
  add_link_fault(fault, duration);
}

void FaultInjector::block_links(NodeId target, Duration duration) {
  LinkFault fault = draw_links(target);
  fault.loss_rate = 1;
  add_link_fault(fault, duration);
}

void FaultInjector::flap_links(NodeId target, Duration duration) {
  LinkFault fault = draw_links(target);
  fault.loss_rate = 1;
  const Duration period = random_.draw_duration(40ms, 1200ms);
  for (Duration start{0}; start < 2 * duration; start += period) {
    schedule_task(start, [this, fault, period] { add_link_fault(fault, period / 2); });
  }
}

void FaultInjector::block_replication(NodeId target, Duration duration) {
  add_link_fault({.senders = {target}, .lane = Lane::kReplication, .loss_rate = 1}, duration);
}

void FaultInjector::delay_links(NodeId target, Duration duration) {
  LinkFault fault = draw_links(target);
  fault.delay = random_.draw_duration(random_.draw_element<Duration>({100ms, 600ms, 2s}));
  add_link_fault(fault, duration);
}

void FaultInjector::throttle_links(NodeId target, Duration duration) {
  LinkFault fault = draw_links(target);
  fault.bytes_per_second = random_.draw_element({4'000, 20'000});
  add_link_fault(fault, duration);
}

void FaultInjector::lose_frames(NodeId target, Duration duration) {
  LinkFault fault = random_.draw_bool(0.5) ? draw_links(target) : LinkFault{};
  fault.loss_rate = random_.draw_element({0.02, 0.1, 0.4});
  // The transport repairs loss, during which the other lanes overtake the one that waits.
  if (random_.draw_bool(0.4)) std::swap(fault.loss_rate, fault.retransmission_rate);
  add_link_fault(fault, 2 * duration);
}

void FaultInjector::reorder_frames(NodeId target, Duration duration) {
  LinkFault fault = random_.draw_bool(0.5) ? draw_links(target) : LinkFault{};
  fault.duplication_rate = random_.draw_element({0.0, 0.05, 0.3});
  fault.reordering_rate = random_.draw_element({0.02, 0.3});
  fault.max_reordering_delay = random_.draw_element<Duration>({20ms, 300ms, 4s});
  add_link_fault(fault, 2 * duration);
}

}  // namespace tideline::sim
