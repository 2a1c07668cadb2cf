// No change of the topology puts a copy at a forbidden site, and the controller removes one that 0.3.0 has
// left.
#include "model/residency.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "controller/model_cluster.h"
#include "model/answer.h"
#include "model/placement_change.h"
#include "model/shard_split.h"
#include "model/topology_change.h"
#include "model/topology_update.h"

namespace tideline {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr int kVirginia = 0;
constexpr int kOregon = 1;
constexpr int kFrankfurt = 2;
constexpr int kTokyo = 3;
constexpr int kSingapore = 4;

// Returns the refusal of `change` by a TopologyUpdate, or "ok".
std::string try_update(const Topology& topology, const TopologyUpdate::Change& change) {
  TopologyUpdate update("cluster", topology, change, /*unique_id=*/1);
  const std::string entry = encode(Entry());
  const std::string results = encode(OperationResult{.entries = entry});
  const std::optional<absl::Status> result =
      update.handle_answer({.verdict = {.outcome = Outcome::kCommitted, .results = results}});
  return !result || result->ok() ? "ok" : std::string(result->message());
}

absl::Status forbid_frankfurt(Topology& topology) {
  return permit_sites(topology, {{"virginia", {"virginia", "oregon", "tokyo", "singapore"}}});
}

TEST(Residency, SiteCannotBeForbiddenUntilItsCopyHasLeft) {
  ModelCluster cluster(5);
  EXPECT_THAT(try_update(cluster.topology, forbid_frankfurt), HasSubstr("`tideline move-replica`"));
  ASSERT_TRUE(move_replica(cluster.topology, {0, "frankfurt", "tokyo"}).ok());
  EXPECT_THAT(try_update(cluster.topology, forbid_frankfurt), HasSubstr("wait until its move has ended"));
  cluster.run_for(10s);
  EXPECT_EQ(try_update(cluster.topology, forbid_frankfurt), "ok");

  ASSERT_TRUE(forbid_frankfurt(cluster.topology).ok());
  const auto move_unchecked = [](Topology& topology) {
    topology.set_replicas(0, {kVirginia, kOregon, kFrankfurt});
    return absl::OkStatus();
  };
  EXPECT_THAT(try_update(cluster.topology, move_unchecked),
              HasSubstr("shard 0 has a replica at site frankfurt"));
}

TEST(Residency, MoveFromAForbiddenSiteIsNotCancelledButRetargeted) {
  ModelCluster cluster(5);
  ASSERT_TRUE(move_replica(cluster.topology, {0, "frankfurt", "tokyo"}).ok());
  ASSERT_TRUE(forbid_frankfurt(cluster.topology).ok());
  cluster.absent_nodes = {kTokyo};
  cluster.run_for(11min);
  EXPECT_THAT(cluster.topology.shards[0].replicas, ElementsAre(kVirginia, kOregon, kSingapore));
  EXPECT_THAT(list_residency_violations(cluster.topology), IsEmpty());
}

TEST(Residency, StoredViolationBlocksNoOtherChangeAndIsMovedAway) {
  ModelCluster cluster(5, {.is_balancing_enabled = false});
  cluster.topology.shards[0].is_pinned = true;
  ASSERT_TRUE(forbid_frankfurt(cluster.topology).ok());
  EXPECT_THAT(list_residency_violations(cluster.topology), ElementsAre(HasSubstr("at site frankfurt")));
  EXPECT_EQ(try_update(cluster.topology, [](Topology& topology) { return split_shard(topology, 0); }), "ok");
  cluster.run_for(10s);
  EXPECT_EQ(cluster.count_changes("(relocate)"), 1);
  EXPECT_THAT(list_residency_violations(cluster.topology), IsEmpty());
}

TEST(Residency, DefaultListNarrowsTheShardsOfAnUnlistedSiteAndNeverWidensThem) {
  Topology topology = ModelCluster(5).topology;
  const std::map<std::string, std::vector<std::string>> site_names = {
      {"oregon", {"*"}}, {"frankfurt", {"*"}}, {"tokyo", {"*"}}, {"singapore", {"*"}}};
  ASSERT_TRUE(restrict_other_sites(topology, site_names, {"virginia", "oregon", "frankfurt", "tokyo"}).ok());
  EXPECT_THAT(topology.shards[0].permitted_sites, ElementsAre(kVirginia, kOregon, kFrankfurt, kTokyo));
  EXPECT_THAT(topology.shards[1].permitted_sites, IsEmpty());
  ASSERT_TRUE(restrict_other_sites(topology, site_names, {"*"}).ok());
  ASSERT_TRUE(
      restrict_other_sites(topology, site_names, {"virginia", "oregon", "frankfurt", "singapore"}).ok());
  EXPECT_THAT(topology.shards[0].permitted_sites, ElementsAre(kVirginia, kOregon, kFrankfurt));
  EXPECT_THAT(restrict_other_sites(topology, site_names, {"tokyo", "oregon", "singapore"}).ToString(),
              HasSubstr("would have 1 permitted sites"));
}

}  // namespace
}  // namespace tideline
