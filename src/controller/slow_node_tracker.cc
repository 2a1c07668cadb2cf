#include "controller/slow_node_tracker.h"

#include <algorithm>

namespace tideline {
namespace {

// A quiet virtual machine has 200 us. The three limits belong to machines that lose about 25%, 40% and 60% of
// their cores to other tenants. A node loses copies from the second on, until it is below the first. The
// third applies if over a quarter of the site would be avoided.
constexpr uint32_t kSlowWakeDelayUs = 800;
constexpr uint32_t kAvoidedWakeDelayUs = 1500;
constexpr uint32_t kSevereWakeDelayUs = 3000;
constexpr uint64_t kSlowFactor = 3;
// Below this many log bytes per second at a site, its latency is not worth any move.
constexpr uint64_t kMinSiteLogRate = 256 << 10;
// Most bursts of other tenants end sooner, and a move adds to the node's load for several seconds.
constexpr Duration kMinSlowDuration = std::chrono::seconds(15);
// A node is avoided for this long after it was last slow. That doubles if it is slow again within
// kMaxBackoff.
constexpr Duration kMinBackoff = std::chrono::minutes(4);
constexpr Duration kMaxBackoff = std::chrono::minutes(64);
constexpr Duration kMaxSampleInterval = std::chrono::seconds(2);

// Returns the delay from which one more of a site's `node_count` nodes is avoided. Half always remain for its
// load.
std::optional<uint32_t> find_min_delay_us(size_t avoided_count, size_t node_count) {
  if (2 * (avoided_count + 1) > node_count) return std::nullopt;
  return avoided_count == 0 || 4 * (avoided_count + 1) <= node_count ? kAvoidedWakeDelayUs
                                                                     : kSevereWakeDelayUs;
}

uint64_t sum_log_rates(const ClusterLoad& load, const std::vector<NodeId>& nodes) {
  uint64_t log_rate = 0;
  for (const NodeId node : nodes) {
    for (const ReplicaLoad& replica : load.nodes[node].report->replicas) log_rate += replica.log_rate;
  }
  return log_rate;
}

}  // namespace

bool is_much_slower(const LoadReport& report, const LoadReport& other_report) {
  return report.wake_delay_us >= kSlowWakeDelayUs && other_report.wake_delay_us > 0 &&
         report.wake_delay_us >= kSlowFactor * other_report.wake_delay_us;
}

void SlowNodeTracker::record_sample(const Topology& topology, const ClusterLoad& load, Time now) {
  const Duration interval = now - std::max(sample_time_, now - kMaxSampleInterval);
  sample_time_ = now;
  nodes_.resize(topology.nodes.size());
  std::vector<std::vector<NodeId>> site_nodes(topology.sites.size());
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    const Topology::Node& node = topology.nodes[id];
    nodes_[id].is_slow = false;
    if (load.nodes[id].is_reporting() && !node.is_draining && !node.is_dedicated)
      site_nodes[node.site].push_back(id);
  }
  for (const std::vector<NodeId>& nodes : site_nodes) update_site(load, nodes, interval, now);
}

void SlowNodeTracker::update_site(const ClusterLoad& load, const std::vector<NodeId>& site_nodes,
                                  Duration interval, Time now) {
  const bool has_traffic = sum_log_rates(load, site_nodes) >= kMinSiteLogRate;
  const auto is_avoided = [&](NodeId node) { return now < nodes_[node].avoidance_end; };
  for (const NodeId node : site_nodes) {
    NodeState& state = nodes_[node];
    const LoadReport& report = *load.nodes[node].report;
    const size_t faster_count = std::ranges::count_if(
        site_nodes, [&](NodeId other) { return is_much_slower(report, *load.nodes[other].report); });
    const std::optional<uint32_t> min_delay_us =
        is_avoided(node)
            ? kSlowWakeDelayUs
            : find_min_delay_us(std::ranges::count_if(site_nodes, is_avoided), site_nodes.size());
    state.is_slow = has_traffic && 2 * faster_count >= site_nodes.size() && min_delay_us &&
                    report.wake_delay_us >= *min_delay_us;
    state.slow_duration = std::max(state.slow_duration + (state.is_slow ? interval : -interval), Duration(0));
    if (!state.is_slow || state.slow_duration < kMinSlowDuration) continue;
    if (!is_avoided(node)) {
      state.backoff =
          now - kMaxBackoff < state.avoidance_end ? std::min(2 * state.backoff, kMaxBackoff) : kMinBackoff;
    }
    state.avoidance_end = now + state.backoff;
  }
}

void SlowNodeTracker::apply_states(ClusterLoad& load, Time now) const {
  for (size_t node = 0; node < std::min(nodes_.size(), load.nodes.size()); ++node) {
    const NodeState& state = nodes_[node];
    load.nodes[node].is_avoided = now < state.avoidance_end;
    if (load.nodes[node].is_avoided && state.is_slow) load.nodes[node].slow_duration = state.slow_duration;
  }
}

}  // namespace tideline
