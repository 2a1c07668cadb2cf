// Concurrent operators add nodes, and remove one, while the random faults of the simulator and its checked
// load run.
#include "model/topology_change.h"

#include <deque>

#include "model/topology_update.h"
#include "scenarios/scenario.h"
#include "sim/driver/fault_injector.h"

namespace tideline::sim {
namespace {

constexpr int kAddedNodeCount = 3;
constexpr NodeId kRemovedNode = kSiteCount;

// Nodes 5 to 7 are not in the first topology.
ClusterSpec make_growing_spec() {
  ClusterSpec spec = make_cluster_spec(kSiteCount, 2, kSiteCount);
  spec.first_topology = make_cluster_spec(kSiteCount, 1, kSiteCount).topology;
  for (ShardId shard = 0; shard < kSiteCount; ++shard)
    spec.first_topology->shards[shard].home_site = int{shard};
  spec.topology.shards = spec.first_topology->shards;
  spec.topology.nodes.resize(kSiteCount + kAddedNodeCount);
  std::ranges::fill(spec.worker_counts, 2);
  return spec;
}

class TopologyChangeTest : public testing::TestWithParam<int> {
 protected:
  struct Operator {
    std::deque<TopologyUpdate::Change> changes;
    std::optional<TopologyUpdate> update;
    SendHandle send;
  };

  // Starts the operator's next transaction, through a random node, once the last has ended.
  void advance_operator(Operator& state) {
    if (state.send != nullptr && !state.send->is_finished()) return;
    if (const SendHandle send = std::exchange(state.send, nullptr); send != nullptr && state.update) {
      const Answer answer = send->final ? send->final->answer : make_unknown_answer(Cause::kNone);
      if (const std::optional<absl::Status> result = state.update->handle_answer(answer)) {
        EXPECT_TRUE(result->ok()) << *result;
        record_topology(state.update->get_topology());
        state.update.reset();
        state.changes.pop_front();
      }
    }
    if (state.changes.empty()) return;
    // Like remove-node, whose last two changes wait until the node has no vote.
    if (&state == &operators_[0] && state.changes.size() <= 2 && !state.update && has_vote(kRemovedNode))
      return;
    if (!state.update)
      state.update.emplace("cluster", cluster_.get_spec().get_first_topology(), state.changes.front(),
                           ++update_count_);
    state.send = cluster_.submit_transaction(environment_.random.draw_index(kSiteCount),
                                             state.update->make_transaction());
  }

  bool has_vote(NodeId node) const {
    for (ShardId shard = 0; shard < kSiteCount; ++shard) {
      const auto* latest = cluster_.get_monitor().find_latest_membership(shard);
      if (latest != nullptr && std::ranges::count(latest->second.list_voter_nodes(), node) > 0) return true;
    }
    return false;
  }

  void record_topology(const Topology& topology) {
    EXPECT_EQ(confirmed_topologies_.try_emplace(topology.version, topology).first->second, topology);
  }

  // One node learns the latest version from the operator, and the others only from their peers.
  void run_operators() {
    for (Operator& state : operators_) advance_operator(state);
    if (!confirmed_topologies_.empty()) {
      const Topology& latest = confirmed_topologies_.rbegin()->second;
      if (SimulatedProcess* process = cluster_.get_node(kTokyo).get_process())
        process->adopt_topology(latest);
      for (NodeId id = kSiteCount; id < latest.nodes.size(); ++id) {
        SimulatedNode& node = cluster_.get_node(id);
        if (node.is_member() && !latest.nodes[id].is_removed()) continue;
        node.crash_process();
        node.join_cluster(latest);
        node.start_process();
      }
    }
    environment_.scheduler.schedule_task(50ms, [this] { run_operators(); });
  }

  TopologyUpdate::Change make_registration(NodeId id) const {
    const Topology& target = cluster_.get_topology();
    const std::string name = target.nodes[id].name;
    return [name, site = target.sites[target.nodes[id].site].name](Topology& topology) {
      return register_node(topology, {name, site, name + ":1", name + ":2"});
    };
  }

  TopologyUpdate::Change make_transition(NodeId id, NodeMembership membership) const {
    return [name = cluster_.get_topology().nodes[id].name, membership](Topology& topology) {
      return advance_membership(topology, name, membership);
    };
  }

  Environment environment_{static_cast<uint64_t>(GetParam())};
  SimulatedCluster cluster_{environment_, make_growing_spec()};
  std::array<Operator, 2> operators_;
  uint64_t update_count_ = 0;
  // By version.
  std::map<uint64_t, Topology> confirmed_topologies_;
};

TEST_P(TopologyChangeTest, EveryChangeAppliesOnceAndReachesEveryNode) {
  for (NodeId node = kSiteCount; node < kSiteCount + kAddedNodeCount; ++node) {
    operators_[0].changes.push_back(make_registration(node));
    operators_[0].changes.push_back(make_transition(node, NodeMembership::kActive));
  }
  operators_[0].changes.push_back(make_transition(kRemovedNode, NodeMembership::kLeaving));
  operators_[0].changes.push_back(make_transition(kRemovedNode, NodeMembership::kRemoved));
  // Each of these conflicts with the other operator's changes, and would be lost by an unchecked write.
  for (const Topology::Site& site : cluster_.get_topology().sites) {
    operators_[1].changes.emplace_back([name = site.name](Topology& topology) {
      return permit_sites(topology, {{name, {}}});
    });
  }
  const size_t change_count = operators_[0].changes.size() + operators_[1].changes.size();

  WorkloadDriver driver(cluster_, {.seed = static_cast<uint64_t>(GetParam())}, /*requests_per_second=*/60);
  environment_.scheduler.schedule_task(1500ms, [this] { run_operators(); });
  FaultInjector(cluster_).run_with_faults(8s);
  const auto have_operators_finished = [&] {
    return operators_[0].changes.empty() && operators_[1].changes.empty();
  };
  ASSERT_TRUE(cluster_.run_until(have_operators_finished, 120s, 50ms));

  const Topology latest = confirmed_topologies_.rbegin()->second;
  EXPECT_EQ(latest.version, 1 + change_count);
  for (const Topology::Shard& shard : latest.shards) EXPECT_EQ(shard.permitted_sites.size(), kReplicaCount);
  const auto is_informed = [&](const SimulatedNode& node) {
    return node.get_id() == kRemovedNode ||
           (node.has_workers() && node.get_process()->get_topology() == latest);
  };
  ASSERT_TRUE(
      cluster_.run_until([&] { return std::ranges::all_of(cluster_.get_nodes(), is_informed); }, 30s, 50ms));
  EXPECT_GT(driver.finish_and_check().committed_count, 0U);

  const Operations read = {make_get(make_key(kSingapore, "wallet"))};
  const SendHandle send = cluster_.submit_transaction(kSiteCount + kAddedNodeCount - 1, {.operations = read});
  ASSERT_TRUE(cluster_.run_until([&] { return send->is_finished(); }, 30s));
  EXPECT_THAT(get_final_answer(send), StartsWith("committed"));
  EXPECT_EQ(cluster_.get_counters().malformed_messages, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TopologyChangeTest, testing::Range(1, 13));

class TopologyOnFullDisk : public Scenario {};

TEST_F(TopologyOnFullDisk, ChangeIsConfirmedWhileOtherWritesAreRefused) {
  for (const DiskSpace space : {DiskSpace::kLow, DiskSpace::kExhausted, DiskSpace::kFull}) {
    cluster_->set_disk_space(kOregon, space);
    run_for(500ms);
    EXPECT_THAT(await_answer(submit_transaction(kTokyo, {make_add(virginia_wallet_, 1)})),
                StartsWith("aborted overloaded"));
    const auto index = static_cast<size_t>(space);
    const auto drain = [&](Topology& topology) {
      topology.nodes[index].is_draining = true;
      return absl::OkStatus();
    };
    TopologyUpdate update("cluster", cluster_->get_topology(), drain, index);
    std::optional<absl::Status> result;
    // The read and the write.
    for (int count = 0; count < 2; ++count) {
      const SendHandle send = cluster_->submit_transaction(kTokyo, update.make_transaction());
      ASSERT_THAT(await_answer(send), StartsWith("committed"));
      result = update.handle_answer(send->final.value().answer);
    }
    EXPECT_EQ(result, absl::OkStatus());
  }
  cluster_->set_disk_space(kOregon, DiskSpace::kSufficient);
}

}  // namespace
}  // namespace tideline::sim
