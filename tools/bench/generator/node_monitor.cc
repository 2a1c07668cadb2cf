#include "bench/generator/node_monitor.h"

#include "admin/admin_client.h"
#include "bench/connection.h"
#include "bench/outages.h"

namespace tideline::bench {
namespace {

constexpr Duration kSampleInterval = std::chrono::seconds(1);
constexpr Duration kLeaderPollInterval = std::chrono::milliseconds(200);

// Accumulates the usage of one node from samples of its counters, across restarts.
class NodeMeter {
 public:
  void add_sample(const Topology& topology, const NodeReport& report) {
    if (!report.status) return;
    Sample sample{report.status->uptime_us(), report.status->cpu_time_us(), report.get_counter("elections")};
    for (const v1::LinkStatus& link : report.status->links()) {
      const NodeId peer = topology.find_node(link.node_name());
      if (peer != kNoNode && topology.sites[topology.nodes[peer].site].name != report.status->site())
        sample.wan_bytes += link.sent_bytes();
    }
    const Sample previous = !last_ ? sample : sample.uptime_us < last_->uptime_us ? Sample{} : *last_;
    // A node that is stopping reports no counters.
    const auto get_increase = [](uint64_t value, uint64_t earlier) {
      return value - std::min(value, earlier);
    };
    usage_.node_count = 1;
    usage_.cpu_us += get_increase(sample.cpu_us, previous.cpu_us);
    usage_.busiest_node_cpu_us = usage_.cpu_us;
    usage_.election_count += get_increase(sample.election_count, previous.election_count);
    usage_.wan_bytes += get_increase(sample.wan_bytes, previous.wan_bytes);
    usage_.peak_memory_bytes = std::max(usage_.peak_memory_bytes, report.status->resident_memory_bytes());
    last_ = sample;
  }
  const ServerUsage& get_usage() const { return usage_; }

 private:
  struct Sample {
    uint64_t uptime_us = 0;
    uint64_t cpu_us = 0;
    uint64_t election_count = 0;
    uint64_t wan_bytes = 0;
  };

  std::optional<Sample> last_;
  ServerUsage usage_;
};

}  // namespace

ServerUsage measure_servers(const ClusterConfig& config, const RunPlan& plan, SiteId site,
                            uint32_t generator_index) {
  const std::vector<NodeId> nodes = config.get_site_nodes(site);
  std::vector<std::string> endpoints;
  for (size_t index = generator_index; index < nodes.size(); index += plan.generators_per_site) {
    endpoints.push_back(config.nodes[nodes[index]].client.advertised.to_string());
  }
  if (endpoints.empty()) return {};
  const AdminClient admin(endpoints, config.tls_directory);
  std::vector<NodeMeter> meters(endpoints.size());
  plan.run_periodically(plan.get_measured_interval(), kSampleInterval, [&](Duration) {
    const ClusterStatus status = admin.collect_status(kSampleInterval);
    // Nodes may be added during the run.
    if (!status.topology) return;
    for (size_t index = 0; index < meters.size(); ++index)
      meters[index].add_sample(*status.topology, status.nodes[index]);
  });
  ServerUsage usage;
  for (const NodeMeter& meter : meters) usage.merge_from(meter.get_usage());
  return usage;
}

void track_leaders(const ClusterConfig& config, const RunPlan& plan, SiteId site, FloorTable& floors) {
  const Topology topology = config.make_topology();
  // Those that have not ended.
  std::vector<Outage> outages = list_outages(plan, topology);
  if (outages.empty() || outages[0].nodes.empty()) return;
  std::vector<NodeId> failed_nodes;
  // At most one gateway fails, and it does so in the last outage.
  const NodeId failing_node = outages.back().nodes[0];
  const bool has_gateway_fault = is_gateway_fault(outages.back().kind);
  const std::string failed_endpoint = config.nodes[failing_node].client.advertised.to_string();
  std::vector<std::string> endpoints = config.get_client_endpoints(site);
  const bool loses_gateway =
      has_gateway_fault && config.nodes[failing_node].site == site && count_gateways(config, site) == 1;
  if (has_gateway_fault) std::erase(endpoints, failed_endpoint);
  const AdminClient admin({endpoints.at(0)}, config.tls_directory);
  const AdminClient failed_node_admin({failed_endpoint}, config.tls_directory);
  const Interval fault_interval = plan.get_fault_interval();
  const auto has_ended = [&](const Outage& outage, Duration time) {
    if (time < outage.interval.end) return false;
    if (!is_gateway_fault(outage.kind)) return true;
    const NodeReport report = failed_node_admin.collect_status(kLeaderPollInterval).nodes.at(0);
    return report.status && report.status->state() == v1::NodeStatus::SERVING;
  };
  std::vector<NodeId> leaders;
  for (const Topology::Shard& shard : topology.shards) leaders.push_back(shard.replicas[0]);
  const auto update_floors = [&] {
    floors.set_local_gateway(!loses_gateway || std::ranges::count(failed_nodes, failing_node) == 0);
    for (ShardId shard = 0; shard < leaders.size(); ++shard)
      floors.set_leader(shard, leaders[shard], failed_nodes);
  };
  const auto poll_leaders = [&](Duration time) {
    std::erase_if(outages, [&](const Outage& outage) { return has_ended(outage, time); });
    failed_nodes.clear();
    for (const Outage& outage : outages) {
      if (time >= outage.interval.start)
        failed_nodes.insert(failed_nodes.end(), outage.nodes.begin(), outage.nodes.end());
    }
    update_floors();
    const NodeReport report = admin.collect_status(kLeaderPollInterval).nodes.at(0);
    if (!report.status) return;
    for (const v1::ShardView& view : report.status->shards()) {
      const NodeId leader = topology.find_node(view.leader());
      if (leader != kNoNode && view.shard() < leaders.size()) leaders[view.shard()] = leader;
    }
    update_floors();
  };
  plan.run_periodically({fault_interval.start, plan.get_measured_interval().end}, kLeaderPollInterval,
                        poll_leaders);
}

}  // namespace tideline::bench
