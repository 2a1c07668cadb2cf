#include "server/topology/topology_cache.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "server/logging.h"

namespace tideline {

TopologyCache::TopologyCache(std::filesystem::path data_directory, std::string cluster_id,
                             const Topology& topology, const ClusterVersions& versions, Listener listener)
    : data_directory_(std::move(data_directory)),
      cluster_id_(std::move(cluster_id)),
      listener_(std::move(listener)),
      topology_(std::make_shared<Topology>(topology)),
      versions_(versions) {}

absl::Status TopologyCache::start_cache() {
  const std::lock_guard lock(save_mutex_);
  absl::Status status = save_state(get_topology(), get_versions().active);
  if (status.ok()) thread_ = std::jthread([this](const std::stop_token& token) { adopt_offers(token); });
  return status;
}

std::shared_ptr<const Topology> TopologyCache::get_topology() const {
  const std::lock_guard lock(mutex_);
  return topology_;
}

std::shared_ptr<const Topology> TopologyCache::get_applied_topology() {
  const std::lock_guard adoption_lock(adoption_mutex_);
  return get_topology();
}

ClusterVersions TopologyCache::get_versions() const {
  const std::lock_guard lock(mutex_);
  return versions_;
}

absl::Status TopologyCache::adopt_topology(const Topology& topology) {
  const std::lock_guard adoption_lock(adoption_mutex_);
  const std::shared_ptr<const Topology> present = get_topology();
  if (topology.version <= present->version) return absl::OkStatus();
  if (present->has_random_incarnation() && topology.incarnation != present->incarnation) {
    return absl::FailedPreconditionError(
        fmt::format("topology version {} is from another cluster with this id", topology.version));
  }
  if (!topology.is_successor_of(*present)) {
    return absl::FailedPreconditionError(
        fmt::format("topology version {} contradicts this node's version {}, so only some nodes were "
                    "restored from copies",
                    topology.version, present->version));
  }
  if (const ClusterVersion newest = get_versions().newest; topology.cluster_version > newest) {
    return absl::FailedPreconditionError(
        fmt::format("the cluster uses cluster version {}, but this release supports only up to {}",
                    topology.cluster_version, newest));
  }
  const auto next = std::make_shared<const Topology>(topology);
  std::unique_lock save_lock(save_mutex_);
  if (const absl::Status status = save_state(next, topology.cluster_version); !status.ok()) {
    // The node would otherwise look healthy, and miss all later nodes, moves and splits.
    spdlog::critical("stopping, because the topology cannot be saved: {}", std::string(status.message()));
    flush_logs();
    std::_Exit(EXIT_FAILURE);
  }
  save_lock.unlock();
  log_event("topology changed",
            {{"version", topology.version}, {"cluster_version", topology.cluster_version}});
  listener_(next);
  return absl::OkStatus();
}

void TopologyCache::offer_topology(std::string_view bytes) {
  const std::lock_guard lock(mutex_);
  offer_ = bytes;
  offer_condition_.notify_one();
}

absl::Status TopologyCache::save_cluster_version(ClusterVersion version) {
  const std::lock_guard lock(save_mutex_);
  return version > get_versions().active ? save_state(get_topology(), version) : absl::OkStatus();
}

void TopologyCache::adopt_offers(const std::stop_token& stop_token) {
  std::string last_error;
  std::unique_lock lock(mutex_);
  while (offer_condition_.wait(lock, stop_token, [this] { return offer_.has_value(); })) {
    const std::string bytes = std::exchange(offer_, std::nullopt).value();
    lock.unlock();
    const std::optional<Topology> topology = decode_topology(bytes);
    std::string error = topology ? "" : "this release cannot decode it";
    const std::shared_ptr<const Topology> present = get_topology();
    // One peer may have the directory of an earlier cluster. See TopologyAnnouncer for added nodes.
    if (topology && present->incarnation != kUnknownIncarnation) {
      error = std::string(adopt_topology(*topology).message());
    } else if (topology && topology->nodes.size() > present->nodes.size()) {
      error =
          "it has added nodes, which shard 0 or most nodes of `tideline init` must confirm; if those have "
          "been "
          "removed, delete this node's data directory and run `tideline rebuild`";
    }
    // The peers repeat their offers.
    if (!error.empty() && error != last_error)
      spdlog::error("cannot adopt the topology of a peer: {}", error);
    last_error = error;
    lock.lock();
  }
}

absl::Status TopologyCache::save_state(const std::shared_ptr<const Topology>& topology,
                                       ClusterVersion version) {
  version = std::max(version, get_versions().active);
  if (absl::Status status = write_topology_file(data_directory_, cluster_id_, {version, *topology});
      !status.ok())
    return status;
  const std::lock_guard lock(mutex_);
  topology_ = topology;
  versions_.active = version;
  return absl::OkStatus();
}

}  // namespace tideline
