// The latest confirmed topology that a running node knows. A version takes effect only once it is on the
// disk.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "storage/topology_file.h"

namespace tideline {

// All methods are thread-safe.
class TopologyCache {
 public:
  // Called with each later version, one at a time and in order, after get_topology returns it.
  using Listener = std::function<void(const std::shared_ptr<const Topology>&)>;

  // `versions.active` is the cluster version of the directory.
  TopologyCache(std::filesystem::path data_directory, std::string cluster_id, const Topology& topology,
                const ClusterVersions& versions, Listener listener);

  // Saves the first topology, and starts the thread. The data directory must be open.
  absl::Status start_cache();
  // After it returns, offer_topology has no effect.
  void stop_cache() { thread_ = {}; }

  std::shared_ptr<const Topology> get_topology() const;
  // Returns the latest topology that the listener has got.
  std::shared_ptr<const Topology> get_applied_topology();
  ClusterVersions get_versions() const;

  // Saves the confirmed `topology` and passes it to the listener, unless this node has that version or a
  // later one. A failed write ends the process, like any other.
  absl::Status adopt_topology(const Topology& topology);
  // Like adopt_topology for the encoding from a peer, but does not block.
  void offer_topology(std::string_view bytes);
  // Returns once the disk records at least the cluster version `version`.
  absl::Status save_cluster_version(ClusterVersion version);

 private:
  void adopt_offers(const std::stop_token& stop_token);
  // Requires save_mutex_.
  absl::Status save_state(const std::shared_ptr<const Topology>& topology, ClusterVersion version);

  const std::filesystem::path data_directory_;
  const std::string cluster_id_;
  const Listener listener_;
  // Held from the check of a version until the listener has returned, so that it sees them in order.
  std::mutex adoption_mutex_;
  // Held while the file is written. Workers wait for it, so the listener runs without it.
  std::mutex save_mutex_;

  // Guards the members up to the next blank line.
  mutable std::mutex mutex_;
  std::condition_variable_any offer_condition_;
  std::shared_ptr<const Topology> topology_;
  ClusterVersions versions_;
  std::optional<std::string> offer_;

  std::jthread thread_;
};

}  // namespace tideline
