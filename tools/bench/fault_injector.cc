#include "bench/fault_injector.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <thread>

#include "admin/admin_client.h"
#include "base/file_descriptor.h"
#include "bench/outages.h"
#include "storage/log/local_witness.h"

namespace tideline::bench {
namespace {

constexpr LinkFault kSlowLink = {.extra_delay = std::chrono::seconds(1)};
constexpr LinkFault kLossyLink = {.loss_probability = 0.01};
constexpr Duration kRestartTimeout = std::chrono::seconds(120);
constexpr Duration kStarvationPeriod = std::chrono::milliseconds(100);
constexpr Duration kStarvationPause = std::chrono::milliseconds(90);

// `node` is stopped, so its files do not change.
void evict_node_files(const LocalCluster& cluster, NodeId node) {
  const std::filesystem::path& directory = cluster.get_config().nodes[node].data_directory;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    if (!std::filesystem::is_regular_file(entry.symlink_status())) continue;
    const FileDescriptor file(open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
    // The kernel evicts only clean pages.
    if (!file.is_open() || fdatasync(file.get_descriptor()) != 0)
      throw fmt::system_error(errno, "cannot sync {}", entry.path().string());
    if (const int error = posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED); error != 0)
      throw fmt::system_error(error, "cannot evict {} from the page cache", entry.path().string());
  }
}

// A machine without power closes no connection, whereas the kernel would close those of a killed process.
void cut_node_power(LocalCluster& cluster, NodeId node) {
  cluster.isolate_nodes({node});
  cluster.pause_node(node);
}

void add_wan_loss(LocalCluster& cluster) {
  const ClusterConfig& config = cluster.get_config();
  for (SiteId from = 0; from < config.sites.size(); ++from) {
    for (SiteId to = 0; to < from; ++to) {
      cluster.set_link_fault(config.get_site_nodes(from), config.get_site_nodes(to), kLossyLink);
    }
  }
}

// `node` is paused before and after the call.
void starve_node(LocalCluster& cluster, NodeId node, Time start_time, Time end_time) {
  for (Time time = start_time; time + kStarvationPeriod < end_time; time += kStarvationPeriod) {
    std::this_thread::sleep_until(time + kStarvationPause);
    cluster.resume_node(node);
    std::this_thread::sleep_until(time + kStarvationPeriod);
    cluster.pause_node(node);
  }
}

void start_outage(LocalCluster& cluster, const FaultPlan& fault, const Outage& outage) {
  const auto [leader, first_follower, second_follower] = cluster.get_topology().shards[fault.shard].replicas;
  const LocalCluster::NodeSet replicas = {leader, first_follower, second_follower};
  switch (outage.kind) {
    case FaultKind::kSlowShard:
      return cluster.set_link_fault(replicas, replicas, kSlowLink);
    case FaultKind::kLeaderCrash:
    case FaultKind::kNodeFlap:
    case FaultKind::kRebootBesideOutage:
      return cluster.kill_node(outage.nodes[0], InFlightData::kDrop);
    case FaultKind::kLeaderCutoff:
      return cluster.set_link_fault({leader}, {first_follower, second_follower}, {.is_cut = true});
    case FaultKind::kSiteLoss:
    case FaultKind::kSiteRejoin:
      return cluster.isolate_site(fault.site);
    case FaultKind::kNodeCrash:
      return cut_node_power(cluster, outage.nodes[0]);
    case FaultKind::kNodeStarved:
      return cluster.pause_node(outage.nodes[0]);
    case FaultKind::kPacketLoss:
      return add_wan_loss(cluster);
    case FaultKind::kOverload:
    case FaultKind::kColdStart:
    case FaultKind::kNone:
      return;
  }
}

void end_outage(LocalCluster& cluster, const Outage& outage) {
  switch (outage.kind) {
    case FaultKind::kNodeStarved:
      return cluster.resume_node(outage.nodes[0]);
    case FaultKind::kNodeCrash:
      cluster.kill_node(outage.nodes[0], InFlightData::kDrop);
      evict_node_files(cluster, outage.nodes[0]);
      cluster.heal_links();
      return cluster.start_node(outage.nodes[0]);
    case FaultKind::kRebootBesideOutage:
      LocalWitness::remove_witness(cluster.get_config().get_local_witness_name(outage.nodes[0]));
      evict_node_files(cluster, outage.nodes[0]);
      [[fallthrough]];
    case FaultKind::kLeaderCrash:
    case FaultKind::kNodeFlap:
      return cluster.start_node(outage.nodes[0]);
    default:
      return cluster.heal_links();
  }
}

Duration inject_outage(LocalCluster& cluster, const RunPlan& plan, const Outage& outage) {
  const Time start_time = plan.get_start_time() + outage.interval.start;
  const Time end_time = plan.get_start_time() + outage.interval.end;
  std::this_thread::sleep_until(start_time);
  start_outage(cluster, plan.fault, outage);
  const Duration injection_delay = read_monotonic_clock() - start_time;
  if (outage.kind == FaultKind::kNodeStarved) starve_node(cluster, outage.nodes[0], start_time, end_time);
  std::this_thread::sleep_until(end_time);
  end_outage(cluster, outage);
  return injection_delay;
}

}  // namespace

void check_shard_isolation(const Topology& topology, ShardId shard) {
  for (const NodeId node : topology.shards[shard].replicas) {
    for (ShardId other = 0; other < topology.shards.size(); ++other) {
      if (other == shard || topology.find_replica_index(other, node) < 0) continue;
      throw std::runtime_error(fmt::format(
          "a fault of shard {0} needs it on nodes of its own, but node {1} also holds shard {2}; create the "
          "cluster with --isolated-shard {0}",
          shard, topology.nodes[node].name, other));
    }
  }
}

Duration restart_with_cold_caches(LocalCluster& cluster) {
  const LocalCluster::NodeSet nodes = cluster.find_nodes("all");
  cluster.kill_nodes(nodes, InFlightData::kDrop);
  for (const NodeId node : nodes) evict_node_files(cluster, node);
  const Time start_time = read_monotonic_clock();
  for (const NodeId node : nodes) cluster.start_node(node);
  AdminClient(cluster.get_config()).wait_until_healthy(kRestartTimeout, LeaderRequirement::kAnyNode);
  return read_monotonic_clock() - start_time;
}

Duration inject_fault(LocalCluster& cluster, const RunPlan& plan) {
  // The outages of the same nodes follow each other, and those of different nodes can overlap.
  std::map<std::vector<NodeId>, std::vector<Outage>> outages_by_nodes;
  for (const Outage& outage : list_outages(plan, cluster.get_topology()))
    outages_by_nodes[outage.nodes].push_back(outage);
  const auto inject_outages = [&](const std::vector<Outage>& outages) {
    Duration delay{0};
    for (const Outage& outage : outages) delay = std::max(delay, inject_outage(cluster, plan, outage));
    return delay;
  };
  std::vector<std::future<Duration>> delays;
  delays.reserve(outages_by_nodes.size());
  for (const auto& [nodes, outages] : outages_by_nodes)
    delays.push_back(std::async(std::launch::async, inject_outages, outages));
  Duration max_delay{0};
  for (std::future<Duration>& delay : delays) max_delay = std::max(max_delay, delay.get());
  return max_delay;
}

}  // namespace tideline::bench
