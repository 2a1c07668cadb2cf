#include "sim/driver/random_spec.h"

#include <fmt/format.h>

namespace tideline::sim {
namespace {

using namespace std::chrono_literals;

// The workload's messages have tens of bytes, so these limits are those of a few transactions. As on a real
// node, each replica has a guaranteed share, without which it cannot even keep up with idle epochs.
NodeMemoryLimits draw_memory_limits(Random& random) {
  return {.guaranteed_replica_bytes = random.draw_element<size_t>({256, 256, 2048}),
          .leader_bytes = random.draw_element<size_t>({8192, 65536}),
          .follower_bytes = random.draw_element<size_t>({128, 2048}),
          .epoch_packet_bytes = random.draw_element<size_t>({2048, 16384}),
          .control_packet_bytes = random.draw_element<size_t>({2048, 16384}),
          .retained_result_bytes = 8192,
          .write_result_bytes = 8192,
          .snapshot_read_bytes = random.draw_element<size_t>({4096, 4 << 20}),
          .loaded_value_bytes = random.draw_element<size_t>({0, 256}),
          .guaranteed_load_bytes = random.draw_element<size_t>({0, 64}),
          .held_message_bytes = random.draw_element<size_t>({1024, 65536}),
          .uncharged_packet_bytes = random.draw_element<size_t>({0, 64}),
          .open_packet_bytes = random.draw_element<size_t>({64, 256})};
}

// With these limits, most sends wait in the queue.
FairQueueLimits draw_queue_limits(Random& random) {
  return {.cost_per_iteration = random.draw_element<uint32_t>({1, 20}),
          .burst_delay = random.draw_element<Duration>({1ms, 100ms}),
          .timeout = random.draw_element<Duration>({50ms, 2s}),
          .max_bytes = random.draw_element<size_t>({512, 65536})};
}

ProtocolOptions draw_options(Random& random) {
  ProtocolOptions options{.leader_probation = 100ms};
  SchedulingRules& rules = options.scheduling;
  for (bool* rule : {&rules.nearest_origin, &rules.hot_decider, &rules.drain, &rules.early_provisional,
                     &rules.durable_votes, &rules.lag_isolation}) {
    *rule = random.draw_bool(0.85);
  }
  if (random.draw_bool(0.3)) options.epoch_interval = random.draw_element<Duration>({200us, 5ms, 20ms});
  options.arbiter_delay = random.draw_element<Duration>({500ms, 500ms, 1500ms, 5s});
  if (random.draw_bool(0.2)) options.lock_timeout = random.draw_element<Duration>({600ms, 2s});
  if (random.draw_bool(0.2)) options.send_timeout = random.draw_element<Duration>({2s, 5s});
  if (random.draw_bool(0.25)) options.attempt_expiry_epochs = random.draw_element({20, 100});
  if (random.draw_bool(0.1)) options.max_unconfirmed_bytes = random.draw_element({4096, 32768});
  if (random.draw_bool(0.6)) options.max_cached_epoch_bytes = random.draw_element({0, 512, 4096});
  if (random.draw_bool(0.2)) options.max_in_flight_bytes = random.draw_element({2048, 16384});
  if (random.draw_bool(0.25)) {
    options.memory_limits = draw_memory_limits(random);
    // As on a real node, the bulk lane has its own pool if that of the epochs is small.
    if (options.memory_limits.epoch_packet_bytes < options.memory_limits.control_packet_bytes)
      options.memory_limits.bulk_packet_bytes = options.memory_limits.control_packet_bytes;
    options.queue_limits = draw_queue_limits(random);
  }
  return options;
}

DiskProfile draw_disk_profile(Random& random) {
  return {.max_sync_time = random.draw_element<Duration>({200us, 2ms, 10ms, 40ms}),
          .max_read_time = random.draw_element<Duration>({100us, 2ms, 30ms}),
          .max_checkpoint_time = random.draw_element<Duration>({2ms, 50ms, 400ms}),
          .checkpoint_interval = random.draw_element<Duration>({50ms, 300ms, 2s}),
          .cache_miss_rate = random.draw_element({0.0, 0.0, 0.1, 0.5}),
          .truncation_rate = random.draw_element({0.0, 0.3, 1.0, 1.0}),
          .snapshot_chunk_bytes = random.draw_element<size_t>({2048, 8192, 65536})};
}

ClusterSpec draw_spec(Random& random, int nodes_per_site) {
  const int site_count = random.draw_element({3, 5});
  ClusterSpec spec = make_cluster_spec(site_count, nodes_per_site, random.draw_integer(2, 8));
  const int round_trip_divisor = random.draw_element({1, 1, 5, 50});
  for (std::vector<Duration>& round_trips : spec.round_trips) {
    for (Duration& round_trip : round_trips) round_trip /= round_trip_divisor;
  }
  for (uint16_t& worker_count : spec.worker_counts) worker_count = random.draw_element({1, 1, 2, 3});
  spec.options = draw_options(random);
  spec.disk = draw_disk_profile(random);
  spec.disk.version_retention = random.draw_element<Duration>({0ms, 300ms, 2s, 2s});
  spec.disk.version_eviction_rate = random.draw_element({0.0, 0.0, 0.0, 0.05});
  spec.max_jitter = random.draw_element<Duration>({50us, 2ms, 10ms});
  spec.max_wake_delay = random.draw_element<Duration>({20us, 500us, 4ms});
  return spec;
}

}  // namespace

ClusterSpec draw_cluster_spec(Random& random) { return draw_spec(random, random.draw_element({1, 1, 1, 2})); }

ClusterSpec draw_growing_cluster_spec(Random& random) {
  ClusterSpec spec = draw_spec(random, /*nodes_per_site=*/2);
  const size_t site_count = spec.topology.sites.size();
  const size_t node_count = site_count + random.draw_index(site_count + 1);
  for (Topology::Shard& shard : spec.topology.shards) {
    for (NodeId& node : shard.replicas)
      node = static_cast<NodeId>(node % (node < node_count ? node_count : site_count));
  }
  spec.first_topology.emplace(spec.topology).nodes.resize(node_count);
  return spec;
}

ClusterSpec draw_large_cluster_spec(Random& random) {
  ClusterSpec spec = make_cluster_spec(/*site_count=*/5, /*nodes_per_site=*/2, /*shard_count=*/8);
  spec.options.scheduling.lag_isolation = false;
  spec.disk = draw_disk_profile(random);
  return spec;
}

std::string describe_cluster_spec(const ClusterSpec& spec) {
  const ProtocolOptions& options = spec.options;
  const SchedulingRules& rules = options.scheduling;
  const DiskProfile& disk = spec.disk;
  std::string text =
      fmt::format("sites={} workers_per_node=[{}] round_trip_0_1={}us jitter={}us wake_delay={}us\n",
                  spec.topology.sites.size(), fmt::join(spec.worker_counts, " "),
                  spec.round_trips[0][1].count(), spec.max_jitter.count(), spec.max_wake_delay.count());
  text += "replicas by shard:";
  for (const Topology::Shard& shard : spec.topology.shards)
    text += fmt::format(" [{}]", fmt::join(shard.replicas, " "));
  text += fmt::format(
      "\nnearest_origin={} hot_decider={} drain={} early_provisional={} durable_votes={} lag_isolation={}\n",
      rules.nearest_origin, rules.hot_decider, rules.drain, rules.early_provisional, rules.durable_votes,
      rules.lag_isolation);
  text += fmt::format(
      "arbiter_delay={}us epoch_interval={}us lock_timeout={}us send_timeout={}us attempt_expiry_epochs={} "
      "max_unconfirmed_bytes={} "
      "max_cached_epoch_bytes={} max_in_flight_bytes={}\n",
      options.arbiter_delay.count(), options.epoch_interval.count(), options.lock_timeout.count(),
      options.send_timeout.count(), options.attempt_expiry_epochs, options.max_unconfirmed_bytes,
      options.max_cached_epoch_bytes, options.max_in_flight_bytes);
  const NodeMemoryLimits& limits = options.memory_limits;
  text += fmt::format(
      "memory limits: guaranteed_replica={} leader={} follower={} epoch_packet={} control_packet={} "
      "retained_result={} loaded_value={} guaranteed_load={} "
      "held_message={} uncharged_packet={} open_packet={}\n",
      limits.guaranteed_replica_bytes, limits.leader_bytes, limits.follower_bytes, limits.epoch_packet_bytes,
      limits.control_packet_bytes, limits.retained_result_bytes, limits.loaded_value_bytes,
      limits.guaranteed_load_bytes, limits.held_message_bytes, limits.uncharged_packet_bytes,
      limits.open_packet_bytes);
  return text +
         fmt::format(
             "sync={}us read={}us checkpoint={}us checkpoint_interval={}us cache_miss_rate={} "
             "truncation_rate={} snapshot_chunk_bytes={} version_retention={}us version_eviction_rate={}",
             disk.max_sync_time.count(), disk.max_read_time.count(), disk.max_checkpoint_time.count(),
             disk.checkpoint_interval.count(), disk.cache_miss_rate, disk.truncation_rate,
             disk.snapshot_chunk_bytes, disk.version_retention.count(), disk.version_eviction_rate);
}

}  // namespace tideline::sim
