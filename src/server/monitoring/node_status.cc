#include "server/monitoring/node_status.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "rpc/api_version.h"
#include "server/access/access_reload.h"

namespace tideline {
namespace {

namespace fs = std::filesystem;

v1::NodeStatus::State convert_state(NodeState state) {
  if (state < NodeState::kServing) return v1::NodeStatus::STARTING;
  return state == NodeState::kServing ? v1::NodeStatus::SERVING : v1::NodeStatus::STOPPING;
}

void convert_replica(const Topology& topology, const ReplicaStatus& source, v1::ReplicaStatus& target) {
  static_assert(v1::ReplicaStatus::LEADER == static_cast<int>(Role::kLeader) + 1);
  static_assert(v1::ReplicaStatus::Impairment_MAX == static_cast<int>(Impairment::kLast));
  target.set_shard(source.shard);
  target.set_role(static_cast<v1::ReplicaStatus::Role>(static_cast<int>(source.role) + 1));
  target.set_term(source.term);
  target.set_is_recovering(source.is_recovering);
  target.set_is_unverified(source.is_unverified);
  target.set_has_history_conflict(source.has_history_conflict);
  target.set_is_pinned(source.is_pinned);
  target.set_is_learner(source.is_learner);
  for (const NodeId node : source.placement.voters) {
    if (source.role != Role::kLeader && node < topology.nodes.size())
      target.add_voters(topology.nodes[node].name);
  }
  target.set_is_receiving_snapshot(source.is_receiving_snapshot);
  target.set_impairment(static_cast<v1::ReplicaStatus::Impairment>(source.impairment));
  target.set_last_index(source.last_index);
  target.set_applied_index(source.applied_index);
  target.set_replication_lag_us(source.replication_lag.count());
  target.set_is_lagging(source.is_lagging);
  target.set_unconfirmed_write_count(source.unconfirmed_write_count);
  target.set_undecided_prepare_count(source.undecided_prepare_count);
  target.set_retained_commit_count(source.retained_commit_count);
  target.set_waiting_piece_count(source.waiting_piece_count);
  target.set_open_record_count(source.open_record_count);
  target.set_epoch_bytes(source.epoch_bytes);
  target.set_digest_index(source.digest_index);
  target.set_digest(source.digest);
  target.set_is_computing_digest(source.is_computing_digest);
}

void add_counters(std::span<const WorkerStatus> workers, std::span<const FrontendStatistics> frontends,
                  v1::NodeStatus& status) {
  auto& counters = *status.mutable_counters();
#define TIDELINE_ADD_COUNTER(name, description) \
  counters[#name] = 0;                          \
  for (const WorkerStatus& worker : workers) counters[#name] += worker.counters.name;
  TIDELINE_COUNTERS(TIDELINE_ADD_COUNTER)
#undef TIDELINE_ADD_COUNTER
#define TIDELINE_ADD_COUNTER(name, description) \
  for (const FrontendStatistics& frontend : frontends) counters[#name] += frontend.name.get_value();
  TIDELINE_FRONTEND_COUNTERS(TIDELINE_ADD_COUNTER)
#undef TIDELINE_ADD_COUNTER
}

void add_replicas(const Topology& topology, std::span<const WorkerStatus> workers, v1::NodeStatus& status) {
  std::vector<ReplicaStatus> replicas;
  for (const WorkerStatus& worker : workers) {
    status.set_pending_send_count(status.pending_send_count() + worker.pending_send_count);
    status.set_unreleased_shard_count(status.unreleased_shard_count() + worker.unreleased_shard_count);
    replicas.insert(replicas.end(), worker.replicas.begin(), worker.replicas.end());
  }
  std::ranges::sort(replicas, {}, &ReplicaStatus::shard);
  for (const ReplicaStatus& replica : replicas) convert_replica(topology, replica, *status.add_replicas());
}

// The worker that a shard is assigned to names its leader, and every worker can have waiters.
void add_shard_views(const NodeRuntime& runtime, std::span<const WorkerStatus> workers,
                     v1::NodeStatus& status) {
  const Topology topology = *runtime.get_current_topology();
  for (size_t shard = 0; !workers.empty() && shard < workers[0].shards.size(); ++shard) {
    const ShardView& source = workers[runtime.get_worker_index(static_cast<ShardId>(shard))].shards[shard];
    v1::ShardView& view = *status.add_shards();
    view.set_shard(static_cast<uint32_t>(shard));
    if (source.leader != kNoNode) view.set_leader(topology.nodes[source.leader].name);
    view.set_term(source.term);
    view.set_durable_index(source.durable_index);
    for (const WorkerStatus& worker : workers) {
      view.set_waiter_count(view.waiter_count() + worker.shards[shard].waiter_count);
      view.set_stalled_for_us(
          std::max<uint64_t>(view.stalled_for_us(), worker.shards[shard].stalled_for.count()));
    }
  }
}

void add_links(const NodeRuntime& runtime, v1::NodeStatus& status) {
  // In this order, each of the three has all nodes of the one before.
  const std::vector<LinkState> links = runtime.get_peer_exchange().get_links();
  const std::vector<PeerStatistics> statistics = runtime.get_peer_exchange().get_statistics();
  const Topology topology = *runtime.get_current_topology();
  for (size_t node = 0; node < links.size(); ++node) {
    if (node == runtime.get_options().node) continue;
    const bool is_refused = topology.has_node(node) && !statistics[node].refusal_cause.empty();
    if (!topology.nodes[node].is_active() && !links[node].is_connected && !is_refused) continue;
    v1::LinkStatus& link = *status.add_links();
    link.set_node_name(topology.nodes[node].name);
    link.set_is_connected(links[node].is_connected);
    if (!links[node].is_connected) link.set_refusal_cause(statistics[node].refusal_cause);
    link.set_round_trip_us(links[node].round_trip.count());
    link.set_sent_bytes(statistics[node].sent_bytes);
  }
}

void add_resource_usage(const fs::path& data_directory, v1::NodeStatus& status) {
  uint64_t virtual_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> virtual_pages >> resident_pages;
  status.set_resident_memory_bytes(resident_pages * sysconf(_SC_PAGESIZE));

  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  status.set_cpu_time_us((usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1'000'000 +
                         usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);

  status.set_disk_used_bytes(measure_directory_size(data_directory));
}

}  // namespace

v1::ClusterDescription describe_cluster(const NodeRuntime& runtime) {
  const ClusterConfig& config = runtime.get_config();
  v1::ClusterDescription description;
  description.set_cluster_id(config.cluster_id);
  description.set_node_name(runtime.get_node_config().name);
  description.set_version(TIDELINE_VERSION);
  description.set_api_version(kApiVersion);
  description.set_incarnation(runtime.get_incarnation());
  const std::shared_ptr<const Topology> topology = runtime.get_current_topology();
  std::set<SiteId> sites;
  for (NodeId id = 0; id < topology->nodes.size(); ++id) {
    const Topology::Node& node = topology->nodes[id];
    if (!node.is_active() && id != runtime.get_options().node) continue;
    sites.insert(node.site);
    v1::ClusterDescription::Node& target = *description.add_nodes();
    target.set_name(node.name);
    target.set_site(topology->sites[node.site].name);
    target.set_client_address(runtime.get_client_address(node));
  }
  for (const SiteId site : sites) description.add_sites(topology->sites[site].name);
  for (const Topology::Shard& shard : topology->shards) {
    v1::ClusterDescription::Shard& target = *description.add_shards();
    for (const NodeId node : shard.replicas) target.add_replicas(topology->nodes[node].name);
  }
  for (const Topology::Route& route : topology->routes) {
    v1::ClusterDescription::Route& target = *description.add_routes();
    target.set_prefix(route.prefix);
    for (const ShardId shard : route.shards) target.add_shards(shard);
  }
  v1::ClusterDescription::Route& default_route = *description.add_routes();
  for (uint32_t shard = 0; shard < topology->get_bucket_count(); ++shard) default_route.add_shards(shard);
  return description;
}

uint64_t measure_directory_size(const fs::path& directory) {
  uint64_t total_bytes = 0;
  // A recursive_directory_iterator would end at its first error.
  std::error_code traversal_error;
  for (fs::directory_iterator entry(directory, traversal_error); entry != end(entry);
       entry.increment(traversal_error)) {
    std::error_code error;
    const bool is_directory = entry->is_directory(error) && !entry->is_symlink(error);
    const uintmax_t size = is_directory ? measure_directory_size(entry->path()) : entry->file_size(error);
    if (!error) total_bytes += size;
  }
  return total_bytes;
}

absl::StatusOr<v1::NodeStatus> collect_node_status(const NodeMonitor& monitor, Duration timeout) {
  NodeRuntime& runtime = monitor.get_runtime();
  const NodeConfig& node = runtime.get_node_config();
  v1::NodeStatus status;
  status.set_cluster_id(runtime.get_config().cluster_id);
  status.set_node_name(node.name);
  status.set_site(runtime.get_config().sites[node.site].name);
  status.set_version(TIDELINE_VERSION);
  const ClusterVersions versions = runtime.get_topology_cache().get_versions();
  status.set_cluster_version(versions.active);
  status.set_oldest_cluster_version(versions.oldest);
  status.set_newest_cluster_version(versions.newest);
  status.set_state(convert_state(runtime.get_state()));
  status.set_start_count(runtime.get_start_count());
  status.set_uptime_us(runtime.get_uptime().count());
  status.set_worker_count(static_cast<uint32_t>(runtime.get_worker_count()));
  status.set_outage(monitor.get_outage());
  status.set_has_failed_access_reload(has_failed_access_reload());
  for (std::string& address :
       monitor.get_feed_servers().list_addresses_with_failed_reload(read_monotonic_clock()))
    status.add_archivers_with_failed_access_reload(std::move(address));
  if (const auto expiry = monitor.get_certificate_expiry()) {
    status.set_certificate_remaining_seconds(
        (*expiry - std::chrono::floor<std::chrono::seconds>(read_wall_clock())).count());
  }

  const absl::StatusOr<std::vector<WorkerStatus>> workers = runtime.collect_worker_statuses(timeout);
  if (!workers.ok()) return workers.status();
  add_counters(*workers, monitor.get_frontends(), status);
  add_replicas(*runtime.get_current_topology(), *workers, status);
  add_shard_views(runtime, *workers, status);
  add_links(runtime, status);
  const Duration clock_error = runtime.get_peer_exchange().get_clock_error();
  status.set_clock_error_us(clock_error.count());
  status.set_is_clock_wrong(is_clock_wrong(clock_error));
  status.set_is_time_unknown(runtime.get_peer_exchange().is_time_unknown());
  add_resource_usage(node.data_directory, status);
  status.set_disk_available_bytes(monitor.get_disk_monitor().get_available_bytes());
  status.set_is_disk_space_low(monitor.get_disk_monitor().get_space() != DiskSpace::kSufficient);
  return status;
}

}  // namespace tideline
