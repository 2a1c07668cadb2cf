// The operator's changes of the desired copies.
#include "model/placement_change.h"

#include <gmock/gmock.h>

#include "controller/model_cluster.h"
#include "model/topology_change.h"

namespace tideline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class PlacementChangeTest : public testing::Test {
 protected:
  // Keeps the topology unchanged after a refusal, and checks that a success is idempotent.
  std::string apply_change(const std::function<absl::Status(Topology&)>& change) {
    Topology next = topology_;
    if (const absl::Status status = change(next); !status.ok()) return std::string(status.message());
    next.version = topology_.get_next_version();
    EXPECT_TRUE(next.is_successor_of(topology_));
    topology_ = next;
    EXPECT_TRUE(change(next).ok());
    EXPECT_TRUE(next == topology_);
    return "ok";
  }
  std::string apply_move(const ReplicaMove& move) {
    return apply_change([&](Topology& topology) { return move_replica(topology, move); });
  }
  std::string apply_drain(const std::string& name) {
    return apply_change([&](Topology& topology) { return drain_node(topology, name); });
  }

  // Shard 0 is on nodes 0, 1 and 2: virginia-1, oregon-1 and frankfurt-1.
  Topology topology_ = ModelCluster(5).topology;
};

TEST_F(PlacementChangeTest, MovesACopyToANodeOrASite) {
  const Topology::Shard& shard = topology_.shards[0];
  EXPECT_EQ(apply_move({0, "oregon", "tokyo"}), "ok");
  EXPECT_THAT(topology_.shards[0].replicas, ElementsAre(0, 3, 2));
  EXPECT_FALSE(shard.is_pinned);
  EXPECT_EQ(apply_move({0, "frankfurt-1", "singapore-1", /*makes_preferred_leader=*/true}), "ok");
  EXPECT_THAT(shard.replicas, ElementsAre(4, 0, 3));
  EXPECT_THAT(shard.outgoing_nodes, testing::UnorderedElementsAre(1, 2));
  EXPECT_THAT(shard.get_initial_replicas(), ElementsAre(0, 1, 2));
  EXPECT_THAT(list_preferred_sites(topology_, 0), ElementsAre(4, 0, 3));
  EXPECT_TRUE(shard.is_pinned);
  EXPECT_EQ(apply_move({0, "tokyo", "tokyo", /*makes_preferred_leader=*/true}), "ok");
  EXPECT_THAT(shard.replicas, ElementsAre(3, 4, 0));
  EXPECT_EQ(apply_change([](Topology& topology) { return unpin_shard(topology, 0); }), "ok");
  EXPECT_FALSE(shard.is_pinned);
}

TEST_F(PlacementChangeTest, RefusesAMoveWithItsCause) {
  EXPECT_THAT(apply_move({5, "oregon", "tokyo"}), HasSubstr("shard 5 does not exist; expected 0 to 4"));
  EXPECT_THAT(apply_move({0, "paris", "tokyo"}), HasSubstr("no node or site \"paris\""));
  EXPECT_THAT(apply_move({0, "singapore", "tokyo"}),
              HasSubstr("its copies are on virginia-1, oregon-1, frankfurt-1"));
  EXPECT_THAT(apply_move({0, "oregon-1", "virginia-1"}), HasSubstr("would be left without 3 sites"));
  topology_.nodes.push_back({"tokyo-2", 3, NodeMembership::kJoining});
  EXPECT_THAT(apply_move({0, "oregon", "tokyo-2"}), HasSubstr("is joining"));
  EXPECT_EQ(apply_drain("tokyo-1"), "ok");
  EXPECT_THAT(apply_move({0, "oregon", "tokyo-1"}), HasSubstr("is draining"));
  EXPECT_THAT(apply_move({0, "oregon", "tokyo"}), HasSubstr("has no active node"));
  topology_.shards[0].permitted_sites = {0, 1, 2};
  EXPECT_THAT(apply_move({0, "oregon", "singapore"}), HasSubstr("may not use site singapore"));
}

TEST_F(PlacementChangeTest, RefusesADrainThatLeavesTwoSites) {
  EXPECT_EQ(apply_drain("tokyo-1"), "ok");
  EXPECT_EQ(apply_drain("singapore-1"), "ok");
  EXPECT_THAT(apply_drain("oregon-1"),
              HasSubstr("shard 0 would be left without 3 sites; add a node at oregon"));
  EXPECT_EQ(apply_change([](Topology& topology) { return cancel_drain(topology, "tokyo-1"); }), "ok");
  topology_.shards[0].permitted_sites = {0, 1, 2};
  EXPECT_THAT(apply_drain("oregon-1"), HasSubstr("shard 0 would be left without 3 sites"));
  topology_.shards[0].permitted_sites.clear();
  EXPECT_EQ(apply_drain("oregon-1"), "ok");
}

TEST_F(PlacementChangeTest, RefusesTheRemovalOfANodeWithCopiesUnlessItDrains) {
  const auto prepare = [](Topology& topology) { return prepare_removal(topology, "tokyo-1"); };
  EXPECT_THAT(apply_change(prepare), HasSubstr("run `tideline drain-node` first"));
  EXPECT_EQ(apply_drain("tokyo-1"), "ok");
  EXPECT_EQ(apply_change(prepare), "ok");
}

}  // namespace
}  // namespace tideline
