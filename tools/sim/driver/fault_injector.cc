#include "sim/driver/fault_injector.h"

#include <algorithm>

namespace tideline::sim {

using namespace std::chrono_literals;

FaultInjector::FaultInjector(SimulatedCluster& cluster)
    : cluster_(cluster),
      environment_(cluster.get_environment()),
      random_(environment_.random),
      tasks_(environment_.scheduler.create_group()),
      disk_faults_(cluster),
      max_fault_interval_(random_.draw_element<Duration>({500ms, 1500ms, 3s})),
      event_fault_rate_(random_.draw_element({0.0, 0.03, 0.15})),
      confirmation_fault_rate_(random_.draw_element({0.0, 0.0, 0.01})) {
  const double enabled_share = random_.draw_element({0.1, 0.3, 0.6, 1.0});
  for (const FaultKind& kind : list_fault_kinds()) {
    if (random_.draw_bool(enabled_share)) enabled_kinds_.push_back(kind);
  }
}

std::vector<FaultInjector::FaultKind> FaultInjector::list_fault_kinds() {
#define TIDELINE_FAULT_KIND(name) \
  FaultKind { #name, &FaultInjector::name }
  return {TIDELINE_FAULT_KIND(isolate_node),
          TIDELINE_FAULT_KIND(partition_sites),
          TIDELINE_FAULT_KIND(block_links),
          TIDELINE_FAULT_KIND(flap_links),
          TIDELINE_FAULT_KIND(block_replication),
          TIDELINE_FAULT_KIND(delay_links),
          TIDELINE_FAULT_KIND(throttle_links),
          TIDELINE_FAULT_KIND(lose_frames),
          TIDELINE_FAULT_KIND(reorder_frames),
          TIDELINE_FAULT_KIND(crash_node),
          TIDELINE_FAULT_KIND(crash_site),
          TIDELINE_FAULT_KIND(cut_power),
          TIDELINE_FAULT_KIND(lose_speculative_work),
          TIDELINE_FAULT_KIND(stop_node),
          TIDELINE_FAULT_KIND(pause_node),
          TIDELINE_FAULT_KIND(stall_disk),
          TIDELINE_FAULT_KIND(backlog_stores),
          TIDELINE_FAULT_KIND(fill_disk),
          TIDELINE_FAULT_KIND(skew_clocks),
          TIDELINE_FAULT_KIND(move_leader),
          TIDELINE_FAULT_KIND(wipe_disk),
          TIDELINE_FAULT_KIND(restore_backup),
          TIDELINE_FAULT_KIND(lose_log_end),
          TIDELINE_FAULT_KIND(replace_machine),
          TIDELINE_FAULT_KIND(reboot_with_waiver),
          TIDELINE_FAULT_KIND(restore_followers_of_paused_leader)};
#undef TIDELINE_FAULT_KIND
}

void FaultInjector::restrict_to_rollbacks(Duration max_fault_interval) {
  enabled_kinds_ = {{"lose_speculative_work", &FaultInjector::lose_speculative_work}};
  max_fault_interval_ = max_fault_interval;
  max_fault_duration_ = 200ms;
  event_fault_rate_ = 0;
  confirmation_fault_rate_ = 0;
}

void FaultInjector::run_with_faults(Duration duration) {
  // Most runs let the first elections finish without faults.
  if (random_.draw_bool(0.85)) cluster_.run_for(1500ms);

  is_active_ = !enabled_kinds_.empty();
  cluster_.get_observers().on_replica_event = [this](NodeId node, ShardId shard, std::string_view /*event*/) {
    const NodeId peer = random_.draw_element(cluster_.get_topology().shards[shard].replicas);
    aim_fault(random_.draw_element({node, peer}), event_fault_rate_,
              2 * cluster_.get_spec().round_trips[0][1]);
  };
  if (is_active_)
    schedule_task(random_.draw_duration(max_fault_interval_), [this] { inject_periodic_fault(); });
  cluster_.run_for(duration);

  is_active_ = false;
  cluster_.get_observers().on_replica_event = nullptr;
  environment_.scheduler.cancel_group(tasks_);
  for (const SimulatedNode& node : cluster_.get_nodes()) disk_faults_.destroy_other_machine(node.get_id());
  cluster_.heal_faults();
}

void FaultInjector::observe_confirmation(const Send& send) {
  aim_fault(cluster_.get_topology().shards[send.origin].replicas[0], confirmation_fault_rate_, Duration(0));
}

void FaultInjector::inject_periodic_fault() {
  const auto shard = static_cast<ShardId>(random_.draw_index(cluster_.get_topology().shards.size()));
  const NodeId leader = cluster_.find_leader(shard);
  inject_fault(leader != kNoNode && random_.draw_bool(0.6) ? leader : draw_node());
  schedule_task(random_.draw_duration(max_fault_interval_), [this] { inject_periodic_fault(); });
}

void FaultInjector::aim_fault(NodeId target, double probability, Duration max_delay) {
  if (!is_active_ || !random_.draw_bool(probability)) return;
  schedule_task(random_.draw_duration(max_delay), [this, target] { inject_fault(target); });
}

void FaultInjector::inject_fault(NodeId target) {
  const FaultKind kind = random_.draw_element(enabled_kinds_);
  const Duration duration = random_.draw_duration(
      std::min(max_fault_duration_, random_.draw_element<Duration>({200ms, 1500ms, 1500ms, 4s})));
  environment_.print_trace("fault {} at node {} for {:.3f} s", kind.name, target,
                           convert_to_seconds(duration));
  ++fault_count_;
  disk_faults_.observe_recovery();
  (this->*kind.inject)(target, duration);
}

NodeId FaultInjector::draw_node() {
  return static_cast<NodeId>(random_.draw_index(cluster_.get_nodes().size()));
}

std::vector<NodeId> FaultInjector::get_site_nodes(NodeId node) const {
  const auto& nodes = cluster_.get_topology().nodes;
  std::vector<NodeId> site_nodes;
  for (NodeId other = 0; other < nodes.size(); ++other) {
    if (nodes[other].site == nodes[node].site) site_nodes.push_back(other);
  }
  return site_nodes;
}

}  // namespace tideline::sim
