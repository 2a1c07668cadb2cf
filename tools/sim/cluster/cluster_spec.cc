#include "sim/cluster/cluster_spec.h"

#include <array>

namespace tideline::sim {
namespace {

constexpr size_t kMaxSiteCount = 5;
constexpr std::array<const char*, kMaxSiteCount> kSiteNames = {"virginia", "oregon", "frankfurt", "tokyo",
                                                               "singapore"};
constexpr std::array<std::array<int, kMaxSiteCount>, kMaxSiteCount> kRoundTripsMs = {
    {{1, 70, 90, 150, 220},
     {70, 1, 145, 100, 165},
     {90, 145, 1, 220, 155},
     {150, 100, 220, 1, 70},
     {220, 165, 155, 70, 1}}};

using SiteTriple = std::array<SiteId, kReplicaCount>;
// The sites of a shard's replicas, by its home site.
constexpr std::array<SiteTriple, kMaxSiteCount> kFiveSitePlacement = {{{kVirginia, kOregon, kFrankfurt},
                                                                       {kOregon, kVirginia, kTokyo},
                                                                       {kFrankfurt, kVirginia, kSingapore},
                                                                       {kTokyo, kSingapore, kOregon},
                                                                       {kSingapore, kTokyo, kFrankfurt}}};
constexpr std::array<SiteTriple, 3> kThreeSitePlacement = {
    {{kVirginia, kOregon, kFrankfurt}, {kOregon, kVirginia, kFrankfurt}, {kFrankfurt, kVirginia, kOregon}}};

}  // namespace

ClusterSpec make_cluster_spec(int site_count, int nodes_per_site, int shard_count) {
  ClusterSpec spec;
  spec.topology.cluster_version = kNewestClusterVersion;
  Topology& topology = spec.topology;
  for (int site = 0; site < site_count; ++site) topology.sites.push_back({kSiteNames.at(site)});
  for (int node = 0; node < site_count * nodes_per_site; ++node) {
    const auto site = static_cast<SiteId>(node % site_count);
    topology.nodes.push_back({fmt::format("{}-{}", kSiteNames[site], node / site_count + 1), site});
  }
  for (const Topology::Node& sender : topology.nodes) {
    std::vector<Duration>& round_trips = spec.round_trips.emplace_back();
    for (const Topology::Node& receiver : topology.nodes) {
      round_trips.emplace_back(std::chrono::milliseconds(kRoundTripsMs[sender.site][receiver.site]));
    }
  }
  for (ShardId shard = 0; shard < shard_count; ++shard) {
    const SiteTriple& sites =
        site_count == 3 ? kThreeSitePlacement.at(shard % 3) : kFiveSitePlacement.at(shard % 5);
    auto& replicas = topology.shards.emplace_back().replicas;
    for (int index = 0; index < kReplicaCount; ++index) {
      replicas[index] =
          static_cast<NodeId>(sites[index] + site_count * ((shard / site_count + index) % nodes_per_site));
    }
    topology.routes.push_back({get_shard_prefix(shard), {shard}});
  }
  // Random runs crash a node many times, and then wait until its shards are back.
  spec.options.leader_probation = std::chrono::milliseconds(100);
  spec.worker_counts.assign(topology.nodes.size(), 1);
  return spec;
}

std::string get_shard_prefix(ShardId shard) { return fmt::format("s{}/", shard); }

}  // namespace tideline::sim
