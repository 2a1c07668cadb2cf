// Requests random moves, drains and splits from its own thread, so that they coincide with every other fault.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <thread>

#include "admin/topology_client.h"
#include "base/random.h"

namespace tideline::chaos {

class PlacementDriver {
 public:
  // It starts paused, and splits shards until there are `max_shard_count`.
  PlacementDriver(const ClusterConfig& config, uint64_t seed, size_t max_shard_count,
                  std::function<void(std::string_view)> log);

  // Returns once no request is in progress. A request that has timed out may still take effect.
  void pause_requests();
  void resume_requests();
  // Ends all drains. Requires a pause, and throws std::runtime_error unless shard 0 confirms within
  // `timeout`.
  void cancel_drains(Duration timeout);
  // The confirmed requests, by kind.
  std::map<std::string, int> get_request_counts() const;

 private:
  void run_loop(const std::stop_token& stop_token);
  void send_random_request();
  void move_random_replica(const Topology& topology);
  void toggle_drain(const Topology& topology);
  void record_request(const std::string& kind, const std::string& description);

  const std::function<void(std::string_view)> log_;
  const size_t max_shard_count_;

  // Guards the members up to the next blank line, and is held during a request.
  mutable std::mutex mutex_;
  std::condition_variable_any stop_condition_;
  TopologyClient client_;
  Random random_;
  bool is_paused_ = true;
  std::map<std::string, int> request_counts_;

  std::jthread thread_;
};

}  // namespace tideline::chaos
