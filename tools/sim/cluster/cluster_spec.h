#pragma once

#include <optional>
#include <string>
#include <vector>

#include "model/topology.h"
#include "protocol/options.h"
#include "sim/devices/disk.h"

namespace tideline::sim {

// The sites of a simulated cluster, in SiteId order. A three-site cluster has the first three.
enum Site : uint16_t { kVirginia, kOregon, kFrankfurt, kTokyo, kSingapore };

struct ClusterSpec {
  // It has every node that the run will have.
  Topology topology;
  // What the nodes begin with, if that lacks the last nodes of `topology`. Those start only after they join.
  std::optional<Topology> first_topology;
  // Indexed by two NodeIds.
  std::vector<std::vector<Duration>> round_trips;
  // Indexed by NodeId.
  std::vector<uint16_t> worker_counts;
  ProtocolOptions options;
  DiskProfile disk;
  Duration max_jitter{100};
  // The maximum time between a worker's first input and its iteration.
  Duration max_wake_delay{50};
  // A worker that has work left and gets no new input starts its next iteration after this long.
  Duration iteration_time{0};
  // If false, workers learn of no relay, so a scenario can withhold a message by blocking one link.
  bool has_relays = true;

  const Topology& get_first_topology() const { return first_topology ? *first_topology : topology; }
};

// Returns a cluster with real wide-area round trips and one worker per node. `site_count` is 3 or 5.
// Node n is at site n % site_count. Shard s has its home at site s % site_count, its other replicas at
// two nearby sites, and the partitions that start with get_shard_prefix(s).
ClusterSpec make_cluster_spec(int site_count, int nodes_per_site, int shard_count);

std::string get_shard_prefix(ShardId shard);

}  // namespace tideline::sim
