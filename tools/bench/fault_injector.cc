#include "bench/fault_injector.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "admin/admin_client.h"
#include "base/file_descriptor.h"

namespace tideline::bench {
namespace {

constexpr LinkFault kSlowLink = {.extra_delay = std::chrono::seconds(1)};
constexpr LinkFault kLossyLink = {.loss_probability = 0.01};
constexpr Duration kRestartTimeout = std::chrono::seconds(120);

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

void start_fault(LocalCluster& cluster, const FaultPlan& fault) {
  const auto [leader, first_follower, second_follower] = cluster.get_topology().shards[fault.shard].replicas;
  const LocalCluster::NodeSet replicas = {leader, first_follower, second_follower};
  switch (fault.kind) {
    case FaultKind::kSlowShard:
      return cluster.set_link_fault(replicas, replicas, kSlowLink);
    case FaultKind::kLeaderCrash:
      return cluster.kill_node(leader, InFlightData::kDrop);
    case FaultKind::kLeaderCutoff:
      return cluster.set_link_fault({leader}, {first_follower, second_follower}, {.is_cut = true});
    case FaultKind::kSiteLoss:
    case FaultKind::kSiteRejoin:
      return cluster.isolate_site(fault.site);
    case FaultKind::kNodeCrash:
      return cut_node_power(cluster, find_failed_nodes(fault, cluster.get_topology())[0]);
    case FaultKind::kPacketLoss:
      return add_wan_loss(cluster);
    case FaultKind::kOverload:
    case FaultKind::kColdStart:
    case FaultKind::kNone:
      return;
  }
}

void end_fault(LocalCluster& cluster, const FaultPlan& fault) {
  const std::vector<NodeId> failed_nodes = find_failed_nodes(fault, cluster.get_topology());
  if (fault.kind == FaultKind::kNodeCrash) {
    cluster.kill_node(failed_nodes[0], InFlightData::kDrop);
    evict_node_files(cluster, failed_nodes[0]);
  }
  cluster.heal_links();
  if (fault.kind == FaultKind::kLeaderCrash || fault.kind == FaultKind::kNodeCrash)
    cluster.start_node(failed_nodes[0]);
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
  const Time start_time = plan.get_start_time();
  const Interval interval = plan.get_fault_interval();
  std::this_thread::sleep_until(start_time + interval.start);
  start_fault(cluster, plan.fault);
  const Duration injection_delay = read_monotonic_clock() - (start_time + interval.start);
  std::this_thread::sleep_until(start_time + interval.end);
  end_fault(cluster, plan.fault);
  return injection_delay;
}

}  // namespace tideline::bench
