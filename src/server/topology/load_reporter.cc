#include "server/topology/load_reporter.h"

#include <algorithm>
#include <utility>

#include "controller/replica_load.h"

namespace tideline {
namespace {

std::vector<uint32_t> list_round_trips(const Topology& topology, const std::vector<LinkState>& links) {
  std::vector<uint32_t> round_trips_ms(topology.sites.size());
  for (size_t node = 0; node < std::min(links.size(), topology.nodes.size()); ++node) {
    if (!links[node].is_connected) continue;
    const auto round_trip_ms = static_cast<uint32_t>(links[node].round_trip / std::chrono::milliseconds(1));
    uint32_t& entry = round_trips_ms[topology.nodes[node].site];
    entry = entry == 0 ? round_trip_ms : std::min(entry, round_trip_ms);
  }
  return round_trips_ms;
}

}  // namespace

LoadReport LoadReporter::make_report(const Topology& topology, const std::vector<WorkerStatus>& workers,
                                     const std::vector<LinkState>& links, Time now) {
  LoadReport report{.topology_version = topology.version,
                    .worker_count = static_cast<uint32_t>(workers.size()),
                    .spare_disk_bytes = monitor_.get_disk_monitor().get_spare_bytes(),
                    .round_trips_ms = list_round_trips(topology, links),
                    .split_age_seconds = split_age_.measure_age_seconds(topology, now)};
  std::map<ShardId, uint64_t> store_sizes = monitor_.get_runtime().get_storage().get_store_sizes();
  std::map<ShardId, RateMeter> earlier_rates = std::exchange(log_rates_, {});
  uint64_t refusal_count = 0;
  for (const WorkerStatus& worker : workers) {
    refusal_count += worker.counters.refusals;
    for (const ReplicaStatus& status : worker.replicas) {
      ReplicaLoad& load = report.replicas.emplace_back(describe_replica(status));
      load.stored_bytes = store_sizes[status.shard];
      report.is_impaired = report.is_impaired || (load.is_complete && status.impairment != Impairment::kNone);
      report.is_overloaded = report.is_overloaded || status.is_lagging;
      if (!load.is_complete) continue;
      if (status.has_dominant_partition && topology.cluster_version >= kVersion6)
        report.dominated_shards.push_back(status.shard);
      RateMeter& meter = log_rates_[status.shard] = earlier_rates[status.shard];
      meter.record_sample(status.applied_bytes, now);
      load.log_rate = meter.get_rate();
    }
  }
  if (std::exchange(refusal_count_, refusal_count) != refusal_count) report.is_overloaded = true;
  return report;
}

}  // namespace tideline
