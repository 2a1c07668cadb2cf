#include "chaos/placement_driver.h"

#include <fmt/core.h>

#include <algorithm>

#include "admin/admin_credentials.h"

namespace tideline::chaos {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(2);

NodeId draw_active_node(const Topology& topology, Random& random) {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < topology.nodes.size(); ++node) {
    if (topology.nodes[node].is_active()) nodes.push_back(node);
  }
  return random.draw_element(nodes);
}

bool is_draining(const Topology::Node& node) { return node.is_active() && node.is_draining; }

}  // namespace

PlacementDriver::PlacementDriver(const ClusterConfig& config, uint64_t seed, size_t max_shard_count,
                                 std::function<void(std::string_view)> log)
    : log_(std::move(log)),
      max_shard_count_(max_shard_count),
      client_(config, make_admin_credentials(config.tls_directory, "", config.access)),
      random_(seed),
      thread_([this](const std::stop_token& stop_token) { run_loop(stop_token); }) {}

void PlacementDriver::pause_requests() {
  const std::lock_guard lock(mutex_);
  is_paused_ = true;
}

void PlacementDriver::resume_requests() {
  const std::lock_guard lock(mutex_);
  is_paused_ = false;
}

void PlacementDriver::cancel_drains(Duration timeout) {
  const std::lock_guard lock(mutex_);
  for (const Topology::Node& node : client_.fetch_topology().nodes) {
    if (is_draining(node)) client_.cancel_drain(node.name, timeout);
  }
}

std::map<std::string, int> PlacementDriver::get_request_counts() const {
  const std::lock_guard lock(mutex_);
  return request_counts_;
}

void PlacementDriver::run_loop(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (true) {
    const std::chrono::milliseconds delay(random_.draw_integer(200, 2000));
    stop_condition_.wait_for(lock, stop_token, delay, [] { return false; });
    if (stop_token.stop_requested()) return;
    if (is_paused_) continue;
    try {
      send_random_request();
    } catch (const std::runtime_error& error) {
      // Faults cause timeouts, and a topology that has changed causes refusals.
      log_(fmt::format("  request failed: {:.120}", error.what()));
    }
  }
}

void PlacementDriver::send_random_request() {
  const Topology topology = client_.fetch_topology();
  if (random_.draw_chance(15)) return toggle_drain(topology);
  if (topology.shards.size() >= max_shard_count_ || !random_.draw_chance(25))
    return move_random_replica(topology);
  const auto shard = static_cast<ShardId>(random_.draw_index(topology.shards.size()));
  const ShardId child = client_.split_shard(shard, kRequestTimeout);
  record_request("shard split", fmt::format("shard {}", shard));
  client_.acknowledge_splits({child}, kRequestTimeout);
}

// The shard may already be moving, and the target may be down.
void PlacementDriver::move_random_replica(const Topology& topology) {
  const auto shard = static_cast<ShardId>(random_.draw_index(topology.shards.size()));
  const Topology::Node& target = topology.nodes[draw_active_node(topology, random_)];
  if (target.is_draining) return;
  NodeId source = random_.draw_element(topology.shards[shard].replicas);
  for (const NodeId node : topology.shards[shard].replicas) {
    if (topology.nodes[node].site == target.site) source = node;
  }
  const bool keeps_copy = topology.nodes[source].name == target.name;
  const ReplicaMove move{shard, topology.nodes[source].name,
                         random_.draw_chance(30) ? target.name : topology.sites[target.site].name,
                         /*makes_preferred_leader=*/keeps_copy || random_.draw_chance(20)};
  client_.move_replica(move, kRequestTimeout);
  record_request("replica move", fmt::format("shard {} from {} to {}{}", shard, move.source, move.target,
                                             move.makes_preferred_leader ? ", to lead" : ""));
}

void PlacementDriver::toggle_drain(const Topology& topology) {
  if (const auto node = std::ranges::find_if(topology.nodes, is_draining); node != topology.nodes.end()) {
    client_.cancel_drain(node->name, kRequestTimeout);
    return record_request("cancelled drain", node->name);
  }
  const std::string& name = topology.nodes[draw_active_node(topology, random_)].name;
  client_.drain_node(name, kRequestTimeout);
  record_request("drain", name);
}

void PlacementDriver::record_request(const std::string& kind, const std::string& description) {
  ++request_counts_[kind];
  log_(fmt::format("{}: {}", kind, description));
}

}  // namespace tideline::chaos
