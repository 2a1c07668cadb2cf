#include "config/cluster_config.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sched.h>

#include <future>
#include <set>

#include "config/sample_config.h"
#include "config/units.h"

namespace tideline {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::Ge;
using testing::HasSubstr;
using testing::Le;
using testing::ThrowsMessage;

constexpr char kFile[] = "/etc/tideline/cluster.toml";
// The error tests name lines of this text.
constexpr char kThreeSites[] = R"(cluster_id = "test"
shard_count = 6
[[sites]]
name = "east"
round_trips = { west = "70ms" }
[[sites]]
name = "west"
[[sites]]
name = "north"
[[nodes]]
name = "e1"
site = "east"
peer_address = "7001"
client_address = "7002"
data_directory = "data/e1"
[[nodes]]
name = "w1"
site = "west"
peer_address = "west.example:7001"
peer_listen = "0.0.0.0:7001"
client_address = "[::1]:7002"
data_directory = "/data"
[[nodes]]
name = "n1"
site = "north"
peer_address = "10.0.0.3:7001"
client_address = "10.0.0.3:7002"
data_directory = "/data"
)";

ClusterConfig make_five_sites(int nodes_per_site) {
  ClusterConfig config{.cluster_id = "test", .sites = make_default_sites()};
  for (SiteId site = 0; site < config.sites.size(); ++site) {
    for (int index = 0; index < nodes_per_site; ++index) {
      config.nodes.push_back({.name = fmt::format("node-{}-{}", site, index), .site = site});
    }
  }
  return config;
}

TEST(ClusterConfigTest, AppliesDefaults) {
  const ClusterConfig config = parse_cluster_config(kThreeSites, kFile);
  EXPECT_THAT(config.sites[1].prefixes, ElementsAre("west/"));
  EXPECT_THAT(config.sites[1].followers, ElementsAre(2, 0));
  EXPECT_EQ(config.get_round_trip(1, 0), 70ms);
  EXPECT_EQ(config.nodes[0].peer.listen.to_string(), "127.0.0.1:7001");
  EXPECT_EQ(config.nodes[0].data_directory, "/etc/tideline/data/e1");
  EXPECT_EQ(config.nodes[1].peer.listen.to_string(), "0.0.0.0:7001");
  EXPECT_EQ(config.get_peer_address(0, 1).to_string(), "west.example:7001");
  EXPECT_THAT(config.get_client_endpoints(1), ElementsAre("[::1]:7002", "10.0.0.3:7002", "127.0.0.1:7002"));
}

TEST(ClusterConfigTest, DerivesThreadCountsFromTheCoresOfTheReader) {
  const std::string text = format_sample_config("sample");
  const auto read_resources_on_one_core = [&] {
    cpu_set_t cores{};
    CPU_SET(sched_getcpu(), &cores);
    EXPECT_EQ(sched_setaffinity(0, sizeof(cores), &cores), 0);
    return parse_cluster_config(text, kFile).nodes[0].resources;
  };
  const NodeResources resources = std::async(std::launch::async, read_resources_on_one_core).get();
  EXPECT_EQ(resources.worker_threads, 1);
  EXPECT_EQ(resources.frontend_threads, 1);
  EXPECT_GE(parse_cluster_config(text, kFile).nodes[0].resources.worker_threads, count_cores() / 2);
}

TEST(ClusterConfigTest, AllowsOneLoopbackMetricsAddressOnEachHost) {
  const std::string text =
      absl::StrReplaceAll(kThreeSites, {{"data_directory", "metrics_address = \"7009\"\ndata_directory"}});
  EXPECT_EQ(parse_cluster_config(text, kFile).nodes[2].metrics->listen.to_string(), "127.0.0.1:7009");
  for (const auto& [original, replacement] :
       {std::pair("10.0.0.3:7001", "127.0.0.2:7001"), std::pair("\"7009", "\"10.0.0.9:7009"),
        std::pair("\"7009", "\"7002"), std::pair("10.0.0.3:7002", "7002")}) {
    const std::string invalid_text = absl::StrReplaceAll(text, {{original, replacement}});
    EXPECT_THAT([&] { parse_cluster_config(invalid_text, kFile); },
                ThrowsMessage<ConfigError>(HasSubstr("duplicate address")))
        << replacement;
  }
}

TEST(ClusterConfigTest, IgnoresByteOrderMarkAndCarriageReturns) {
  const std::string windows_text = "\xEF\xBB\xBF" + absl::StrReplaceAll(kThreeSites, {{"\n", "\r\n"}});
  EXPECT_EQ(format_cluster_config(parse_cluster_config(windows_text, kFile)),
            format_cluster_config(parse_cluster_config(kThreeSites, kFile)));
}

TEST(ClusterConfigTest, ReadsBackWhatItWrites) {
  ClusterConfig written = parse_cluster_config(format_sample_config("sample"), kFile);
  written.leader_site = 3;
  written.max_datagram_bytes = 8900;
  written.tls_directory = "/a \"quoted\" \\ path\n";
  written.sites[0].prefixes = {"us/", "é/"};
  written.shard_placements[9] = {4, 0, 2};
  written.nodes[2].peer_overrides[1] = {"proxy", 9};
  written.nodes[2].resources.memory_budget_bytes = 1'000'000'001;
  written.protocol.scheduling.drain = false;
  written.protocol.epoch_interval = 1500us;

  const ClusterConfig config = parse_cluster_config(format_cluster_config(written), kFile);
  EXPECT_EQ(format_cluster_config(config), format_cluster_config(written));
  EXPECT_EQ(config.leader_site, 3);
  EXPECT_EQ(config.max_datagram_bytes, 8900);
  EXPECT_EQ(config.tls_directory, written.tls_directory);
  EXPECT_EQ(config.sites[0].prefixes, written.sites[0].prefixes);
  EXPECT_EQ(config.shard_placements, written.shard_placements);
  EXPECT_EQ(config.get_peer_address(2, 1).to_string(), "proxy:9");
  EXPECT_EQ(config.nodes[2].resources.memory_budget_bytes, 1'000'000'001);
  EXPECT_EQ(config.nodes[3].resources, NodeResources{});
  EXPECT_EQ(config.get_round_trip(4, 0), 220ms);
  EXPECT_FALSE(config.protocol.scheduling.drain);
  EXPECT_TRUE(config.protocol.scheduling.hot_decider);
  EXPECT_EQ(config.protocol.epoch_interval, 1500us);
}

struct Mistake {
  std::string original;
  std::string replacement;
  std::string expected_message;
};

TEST(ClusterConfigTest, NamesTheFileLineAndCauseOfEachMistake) {
  const std::string header = "shard_count = 6";
  const Mistake mistakes[] = {
      {header, "shard_cuont = 6", R"(:2: unknown key "shard_cuont"; did you mean "shard_count"?)"},
      {header, "shard_count = \"6\"", ":2: shard_count: expected an integer, found string \"6\""},
      {header, "shard_count = 0", ":2: shard_count: 0 is out of range; expected 1 to 4096"},
      {header, "max_datagram_bytes = 576", ":2: max_datagram_bytes: 576 is out of range; expected 1200 to"},
      {header, "shard_count = ", ":2: Error while parsing"},
      {header, "format_version = 2", ":2: format_version: 2 is out of range"},
      {header, "leader_site = \"East\"", R"(:2: leader_site: unknown name "East"; did you mean "east"?)"},
      {header, "protocol.lock_timeout = 5", ":2: protocol.lock_timeout: expected a duration with a unit"},
      {header, "protocol.election_timeout = \"150ms\"", "must be at least twice heartbeat_interval (100ms)"},
      {header, "resources.memory_budget = \"1MiB\"", ":2: resources.memory_budget: 1MiB is out of range"},
      {header, R"(shards = [{ id = 64, replicas = [] }])", ":2: shards[0].id: 64 is out of range"},
      {header, R"(shards = [{ id = 1, replicas = ["e1", "w1", "e1"] }])", "would be at site east"},
      {header, R"(shards = [{ id = 1, replicas = ["e1", "w1"] }])", "expected 3 nodes, found 2"},
      {"cluster_id = \"test\"", "", ":1: cluster_id: required key is missing"},
      {"[[sites]]\nname = \"north\"", "", "sites: found 2 sites; at least 3 are required"},
      {"name = \"west\"", "name = \"east\"", ":7: sites[1].name: duplicate name \"east\""},
      {"name = \"west\"", "name = \"west\"\nprefixes = [\"east/\"]",
       ":8: sites[1].prefixes: duplicate prefix"},
      {"name = \"west\"", "name = \"west\"\nfollowers = [\"west\", \"east\"]", "would be at site west"},
      {"name = \"west\"", "name = \"west\"\nround_trips.east = \"1ms\"",
       ":8: sites[1].round_trips.east: differs"},
      {"name = \"w1\"", "name = \"../w1\"", ":17: nodes[1].name: \"../w1\" is not a valid name"},
      {"site = \"north\"", "site = \"west\"", ":9: sites[2].name: site north has no node"},
      {"\"10.0.0.3:7002\"", "\"10.0.0.3:7001\"",
       ":27: nodes[2].client_address: duplicate address 10.0.0.3:7001"},
      {"\"10.0.0.3:7002\"", "\"10.0.0.3\"", ":27: nodes[2].client_address: \"10.0.0.3\" is not an address"},
      {"\"10.0.0.3:7002\"", "\"0.0.0.0:7002\"", ":27: nodes[2].client_address: others cannot connect"},
      {"10.0.0.3:7001", "west.example:7003", ":28: nodes[2].data_directory: duplicate directory /data"},
  };
  for (const Mistake& mistake : mistakes) {
    const std::string text = absl::StrReplaceAll(kThreeSites, {{mistake.original, mistake.replacement}});
    EXPECT_THAT(
        [&] { parse_cluster_config(text, kFile); },
        ThrowsMessage<ConfigError>(AllOf(testing::StartsWith(kFile), HasSubstr(mistake.expected_message))));
  }
}

TEST(ClusterConfigTest, ReportsAnUnreadableFile) {
  EXPECT_THAT([] { read_cluster_config("/absent.toml"); },
              ThrowsMessage<ConfigError>(HasSubstr("No such file")));
  EXPECT_THAT([] { read_cluster_config("/"); }, ThrowsMessage<ConfigError>(HasSubstr("Is a directory")));
}

TEST(PlacementTest, SpreadsLeadersAndFollowersEvenly) {
  const ClusterConfig config = make_five_sites(/*nodes_per_site=*/3);
  std::vector<int> leader_counts(config.nodes.size());
  std::vector<int> follower_counts(config.nodes.size());
  for (const Topology::Shard& shard : config.make_topology().shards) {
    const SiteConfig& home = config.sites[config.nodes[shard.replicas[0]].site];
    EXPECT_THAT(home.followers,
                ElementsAre(config.nodes[shard.replicas[1]].site, config.nodes[shard.replicas[2]].site));
    ++leader_counts[shard.replicas[0]];
    ++follower_counts[shard.replicas[1]];
    ++follower_counts[shard.replicas[2]];
  }
  EXPECT_THAT(leader_counts, Each(AllOf(Ge(4), Le(5))));
  EXPECT_THAT(follower_counts, Each(AllOf(Ge(8), Le(9))));
}

TEST(PlacementTest, SpreadsTheShardsOfOneLeaderOverManyFollowers) {
  ClusterConfig config = make_five_sites(/*nodes_per_site=*/8);
  config.shard_count = 160;
  std::map<NodeId, std::set<NodeId>> followers;
  for (const Topology::Shard& shard : config.make_topology().shards) {
    followers[shard.replicas[0]].insert({shard.replicas[1], shard.replicas[2]});
  }
  // Each node leads 4 shards, so 8 is the maximum.
  for (const auto& [leader, nodes] : followers) EXPECT_GE(nodes.size(), 6) << "leader " << leader;
}

TEST(PlacementTest, LeaderSiteKeepsThePartitionMapping) {
  ClusterConfig config = make_five_sites(/*nodes_per_site=*/1);
  const Topology spread = config.make_topology();
  config.leader_site = 0;
  const Topology central = config.make_topology();
  std::set<ShardId> shards;
  for (int account = 0; account < 1000; ++account) {
    const std::string partition = fmt::format("tokyo/{}", account);
    const ShardId shard = spread.find_shard(partition);
    shards.insert(shard);
    ASSERT_EQ(central.find_shard(partition), shard);
    ASSERT_THAT(spread.shards[shard].replicas, ElementsAre(3, 4, 1));
    ASSERT_THAT(central.shards[shard].replicas, ElementsAre(0, 1, 2));
  }
  EXPECT_EQ(shards.size(), 13);
}

TEST(PlacementTest, ExplicitPlacementMovesNoOtherShard) {
  ClusterConfig config = make_five_sites(/*nodes_per_site=*/2);
  Topology expected = config.make_topology();
  for (SiteId site = 0; site < kReplicaCount; ++site)
    config.nodes.push_back({.site = site, .is_dedicated = true});
  expected.shards[5].replicas = config.shard_placements[5] = {10, 11, 12};
  const Topology topology = config.make_topology();
  for (size_t shard = 0; shard < topology.shards.size(); ++shard) {
    EXPECT_EQ(topology.shards[shard].replicas, expected.shards[shard].replicas) << shard;
  }
}

TEST(PlacementTest, MapsEveryPrefixWithFewerShardsThanSites) {
  ClusterConfig config = make_five_sites(/*nodes_per_site=*/1);
  config.shard_count = 1;
  EXPECT_EQ(config.make_topology().find_shard("singapore/1"), 0);
}

TEST(UnitsTest, ParsesQuantitiesAndRefusesOtherText) {
  EXPECT_EQ(parse_duration(" 1.5 s"), 1500ms);
  EXPECT_EQ(parse_duration("12m"), 12min);
  EXPECT_EQ(parse_duration("2H"), 2h);
  EXPECT_EQ(parse_byte_count("1.5gib"), 3ULL << 29);
  EXPECT_EQ(parse_byte_count("8 GB"), 8'000'000'000);
  for (const char* text :
       {"", "5", "-1s", "infs", "nans", "1,5s", "5 seconds", "99999999999999h", "12M", " 1.5 M "}) {
    EXPECT_EQ(parse_duration(text), std::nullopt) << text;
  }
}

TEST(AddressTest, ClassifiesHosts) {
  for (const char* text : {"7", "localhost:7", "127.9.9.9:7", "[::1]:7"})
    EXPECT_TRUE(parse_address(text)->is_loopback()) << text;
  for (const char* text : {"127.example:7", "0.0.0.0:7", "[::]:7"})
    EXPECT_FALSE(parse_address(text)->is_loopback()) << text;
  for (const char* text : {"", ":7", "host", "host:0", "host:65536", "::1:7", "http://host:7"}) {
    EXPECT_EQ(parse_address(text), std::nullopt) << text;
  }
}

TEST(AddressTextTest, Ipv6HostIsCanonical) {
  EXPECT_EQ(parse_address("[2001:0DB8:0:0:0:0:0:1]:7400")->to_string(), "[2001:db8::1]:7400");
}

}  // namespace
}  // namespace tideline
