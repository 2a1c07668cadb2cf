#include "sim/driver/fault_injector.h"

namespace tideline::sim {

using namespace std::chrono_literals;

void FaultInjector::schedule_start(NodeId target, Duration delay) {
  schedule_task(delay, [this, target] { cluster_.get_node(target).start_process(); });
}

void FaultInjector::crash_node(NodeId target, Duration duration) {
  cluster_.get_node(target).crash_process(
      random_.draw_element({UnsyncedWrites::kDrop, UnsyncedWrites::kKeepSome}));
  if (random_.draw_bool(0.5)) cluster_.get_node(target).cut_power();
  schedule_start(target, duration);
}

void FaultInjector::crash_site(NodeId target, Duration duration) {
  for (const NodeId node : get_site_nodes(target)) crash_node(node, duration + random_.draw_duration(200ms));
}

void FaultInjector::cut_power(NodeId /*target*/, Duration duration) {
  for (const SimulatedNode& node : cluster_.get_nodes())
    crash_node(node.get_id(), random_.draw_duration(duration / 2));
}

// The node keeps executing for a while, but none of that work reaches a second disk.
void FaultInjector::lose_speculative_work(NodeId target, Duration duration) {
  const Duration speculation_time = random_.draw_duration(50ms, 600ms);
  block_replication(target, speculation_time);
  schedule_task(speculation_time, [this, target, duration] { crash_node(target, 700ms + duration); });
}

void FaultInjector::stop_node(NodeId target, Duration duration) {
  cluster_.get_node(target).begin_shutdown();
  schedule_task(1s + duration / 2, [this, target, duration] { crash_node(target, duration / 2); });
}

void FaultInjector::pause_node(NodeId target, Duration duration) {
  cluster_.get_node(target).set_paused(true);
  schedule_task(duration, [this, target] { cluster_.get_node(target).set_paused(false); });
}

void FaultInjector::stall_disk(NodeId target, Duration duration) {
  cluster_.get_node(target).set_disk_stalled(true);
  const bool ends_in_crash = random_.draw_bool(0.4);
  schedule_task(duration, [this, target, ends_in_crash] {
    if (ends_in_crash) crash_node(target, random_.draw_duration(1s));
    cluster_.get_node(target).set_disk_stalled(false);
  });
}

void FaultInjector::backlog_stores(NodeId target, Duration duration) {
  cluster_.get_node(target).set_stores_backlogged(true);
  schedule_task(duration, [this, target] { cluster_.get_node(target).set_stores_backlogged(false); });
}

void FaultInjector::fill_disk(NodeId target, Duration duration) {
  cluster_.set_disk_space(target,
                          random_.draw_element({DiskSpace::kLow, DiskSpace::kExhausted, DiskSpace::kFull}));
  schedule_task(duration, [this, target] { cluster_.set_disk_space(target, DiskSpace::kSufficient); });
}

void FaultInjector::skew_clocks(NodeId target, Duration duration) {
  NodeClock& clock = cluster_.get_node(target).get_clock();
  const Duration max_offset = random_.draw_element<Duration>({100ms, 10s, 1h});
  // The clock guard hides a minority of wrong wall clocks, so only a majority makes the stamps jump.
  const bool skews_all_nodes = random_.draw_bool(0.3);
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (skews_all_nodes || node.get_id() == target)
      node.get_clock().set_wall_clock_offset(random_.draw_duration(-max_offset, max_offset));
  }
  clock.set_rate_percent(random_.draw_element({10, 50, 100, 200, 500}));
  schedule_task(duration, [&clock] { clock.set_rate_percent(100); });
}

void FaultInjector::move_leader(NodeId /*target*/, Duration /*duration*/) {
  const auto& shards = cluster_.get_topology().shards;
  const auto shard = static_cast<ShardId>(random_.draw_index(shards.size()));
  moved_shards_.insert(shard);
  cluster_.request_leader_move(shard, random_.draw_element(shards[shard].replicas));
}

void FaultInjector::wipe_disk(NodeId target, Duration duration) {
  const auto damage = random_.draw_element(
      {&DiskFaults::wipe_disk, &DiskFaults::wipe_disk, &DiskFaults::wipe_disk, &DiskFaults::damage_replicas,
       &DiskFaults::damage_replicas, &DiskFaults::damage_running_stores, &DiskFaults::damage_running_stores});
  lose_disk(target, duration, [this, target, damage] { return (disk_faults_.*damage)(target); });
}

void FaultInjector::restore_backup(NodeId target, Duration duration) {
  if (disk_faults_.has_backup(target)) {
    return lose_disk(target, duration, [this, target] { return disk_faults_.restore_backup(target); });
  }
  if (random_.draw_bool(0.5)) crash_node(target, random_.draw_duration(100ms));
  disk_faults_.take_backup(target);
  schedule_task(1s, [this, target, duration] {
    lose_disk(target, duration, [this, target] { return disk_faults_.restore_backup(target); });
  });
}

// A power loss erases the local witness, which alone shows a silent loss.
void FaultInjector::lose_log_end(NodeId target, Duration duration) {
  disk_faults_.take_backup(target);
  lose_disk(target, duration, [this, target] {
    const auto damage = random_.draw_element(
        {&DiskFaults::restore_backup, &DiskFaults::restore_backup, &DiskFaults::damage_log_end});
    if (!(disk_faults_.*damage)(target)) return false;
    if (random_.draw_bool(0.7)) cut_power(target, 20ms);
    return true;
  });
}

// The address moves between two machines a few times. The process that loses it crashes, freezes or runs on.
void FaultInjector::replace_machine(NodeId target, Duration duration) {
  if (random_.draw_bool(0.5)) disk_faults_.take_backup(target);
  if (random_.draw_bool(0.3)) crash_node(target, duration);
  const auto replaced_process =
      random_.draw_element({ReplacedProcess::kFrozen, ReplacedProcess::kFrozen, ReplacedProcess::kDuplicate});
  if (!disk_faults_.replace_machine(target, replaced_process)) return;
  schedule_start(target, Duration(0));
  const auto switch_machines = [=, this] {
    SimulatedNode& node = cluster_.get_node(target);
    if (node.has_other_machine()) node.switch_machines(replaced_process);
    return node.has_other_machine();
  };
  Duration delay{0};
  for (size_t count = random_.draw_index(4); count > 0; --count) {
    delay += random_.draw_duration(2s);
    schedule_task(delay, [=, this] { lose_disk(target, duration, switch_machines); });
  }
  schedule_task(delay + 1s + duration, [this, target] { disk_faults_.destroy_other_machine(target); });
}

void FaultInjector::reboot_with_waiver(NodeId target, Duration duration) {
  const NodeId absent_node = draw_node();
  const auto& nodes = cluster_.get_topology().nodes;
  if (nodes[absent_node].site == nodes[target].site || !disk_faults_.is_site_intact(target)) return;
  isolate_node(absent_node, 2s + duration);
  cluster_.get_node(target).cut_power();
  cluster_.get_node(target).start_process({.sites = {nodes[absent_node].site}});
}

// The leader resumes with its old term, beside followers whose backups have that term too.
void FaultInjector::restore_followers_of_paused_leader(NodeId target, Duration duration) {
  const auto& shards = cluster_.get_topology().shards;
  Duration delay = 1s + duration;
  pause_node(target, delay + random_.draw_duration(1500ms));
  for (const NodeId follower : shards[random_.draw_index(shards.size())].replicas) {
    if (follower == target) continue;
    disk_faults_.take_backup(follower);
    schedule_task(delay, [this, follower] {
      if (disk_faults_.restore_backup(follower)) crash_node(follower, Duration(0));
    });
    delay += random_.draw_duration(1s, 4s);
  }
}

void FaultInjector::lose_disk(NodeId target, Duration duration, const std::function<bool()>& replace_disk) {
  const Topology& topology = cluster_.get_topology();
  const auto shard = static_cast<ShardId>(random_.draw_index(topology.shards.size()));
  const int target_index = topology.find_replica_index(shard, target);
  if (target_index < 0 || random_.draw_bool(0.3)) {
    if (replace_disk()) schedule_start(target, duration / 2);
    return;
  }
  // Only `target` and `holder` get the next epochs. Then `target` forgets them, and `holder` stops answering
  // the other two once it has met the new process.
  const auto& replicas = topology.shards[shard].replicas;
  const NodeId holder = replicas[target_index == 0 ? 1 : 0];
  const NodeId lagging = replicas[target_index == 2 ? 1 : 2];
  const Duration lag_time = random_.draw_duration(300ms, 800ms);
  const Duration contact_time = random_.draw_duration(3 * cluster_.get_spec().round_trips[target][holder]);
  add_link_fault({.receivers = {lagging}, .lane = Lane::kReplication, .loss_rate = 1},
                 lag_time + contact_time);
  add_link_fault({.senders = {holder}, .receivers = {lagging}, .lane = Lane::kReplication, .loss_rate = 1},
                 lag_time + 1s);
  schedule_task(lag_time, [=, this] {
    if (!replace_disk()) return;
    add_link_fault({.senders = {holder}, .lane = Lane::kReplication, .loss_rate = 1}, contact_time);
    schedule_start(target, Duration(0));
    schedule_task(contact_time, [=, this] { isolate_node(holder, 1s + duration); });
  });
}

}  // namespace tideline::sim
