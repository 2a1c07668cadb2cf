// What a node measures about itself, for the health check, the status and the metrics.
#pragma once

#include <atomic>
#include <future>
#include <memory>
#include <optional>
#include <span>
#include <thread>
#include <vector>

#include "server/monitoring/disk_space_monitor.h"
#include "server/monitoring/feed_servers.h"
#include "server/monitoring/frontend_statistics.h"
#include "server/monitoring/load_sampler.h"
#include "server/runtime/node_runtime.h"
#include "tideline/v1/tideline.pb.h"

namespace tideline {

// The getters are thread-safe.
class NodeMonitor {
 public:
  explicit NodeMonitor(NodeRuntime& runtime);
  ~NodeMonitor() { stop_monitoring(); }

  // Reads the certificates that the node has just loaded, and starts a thread that samples the workers.
  absl::Status start_monitoring();
  // Call it before the workers stop, or a sample waits for them until its timeout.
  void stop_monitoring();

  NodeRuntime& get_runtime() const { return runtime_; }
  // Indexed by front-end thread.
  std::span<FrontendStatistics> get_frontends() { return frontends_; }
  std::span<const FrontendStatistics> get_frontends() const { return frontends_; }
  ConnectionStatistics& get_connections() { return connections_; }
  const ConnectionStatistics& get_connections() const { return connections_; }
  LoadRecorder& get_load_recorder() { return load_recorder_; }
  FeedServers& get_feed_servers() { return feed_servers_; }
  const FeedServers& get_feed_servers() const { return feed_servers_; }
  // Requires start_monitoring.
  const DiskSpaceMonitor& get_disk_monitor() const { return *disk_monitor_; }
  v1::NodeStatus::Outage get_outage() const { return outage_; }
  // The answer of the health check.
  bool is_serving() const {
    return runtime_.get_state() == NodeState::kServing && get_outage() == v1::NodeStatus::NO_OUTAGE;
  }
  // These two are as of the last sample. See RestartReadiness.
  bool has_caught_up() const { return is_serving() && has_caught_up_; }
  bool is_safe_to_stop() const { return is_safe_to_stop_; }
  // When the first certificate of the node's chain expires, since the Unix epoch. None without TLS.
  std::optional<std::chrono::seconds> get_certificate_expiry() const {
    const std::chrono::seconds expiry = certificate_expiry_;
    return expiry == kNoExpiry ? std::nullopt : std::optional(expiry);
  }
  // Reads it from the files that the node has just loaded.
  absl::Status read_certificate_expiry();

 private:
  static constexpr auto kNoExpiry = std::chrono::seconds::max();

  void sample_workers();

  NodeRuntime& runtime_;
  std::vector<FrontendStatistics> frontends_;
  ConnectionStatistics connections_;
  LoadRecorder load_recorder_;
  FeedServers feed_servers_;
  std::atomic<std::chrono::seconds> certificate_expiry_ = kNoExpiry;
  std::atomic<v1::NodeStatus::Outage> outage_ = v1::NodeStatus::NO_OUTAGE;
  std::atomic<bool> has_caught_up_ = false;
  std::atomic<bool> is_safe_to_stop_ = false;
  std::unique_ptr<DiskSpaceMonitor> disk_monitor_;
  std::promise<void> stop_request_;
  std::thread thread_;
};

}  // namespace tideline
