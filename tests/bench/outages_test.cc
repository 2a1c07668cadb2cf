#include "bench/outages.h"

#include "bench/generator/recorder.h"
#include "bench/report/summary.h"
#include "bench/test_support.h"

namespace tideline::bench {
namespace {

using namespace std::chrono_literals;

class OutagesTest : public testing::Test {
 protected:
  static RunPlan make_plan(FaultKind kind) {
    RunPlan plan = make_test_plan("transfers");
    plan.fault = {.kind = kind, .site = kVirginia};
    plan.duration_ms = get_default_duration_ms(plan.fault);
    return plan;
  }

  ClusterConfig config_ = make_test_config();
  Topology topology_ = config_.make_topology();
};

TEST_F(OutagesTest, EachCrashOfAFlappingNodeHasItsOwnRecovery) {
  const RunPlan plan = make_plan(FaultKind::kNodeFlap);
  const AccountSpace accounts(config_, 1000);
  Recorder recorder(plan, plan.make_workload(), accounts, kOregon);
  for (const ShardId shard : find_faulty_shards(plan.fault, topology_)) {
    for (const auto& [arrival_time, end_time] :
         {std::pair(5100ms, 7500ms), {25'100ms, 26'000ms}, {45'100ms, 45'200ms}})
      recorder.record_observation(
          {.shards = {shard}},
          {.arrival_time = arrival_time, .end_time = end_time, .ending = Ending::kCommitted});
  }
  const Json summary = summarize_run(config_, {.plan = plan, .measurements = recorder.take_measurements()});
  EXPECT_EQ(summary["fault"]["outages"], Json::parse(R"([
      {"start_s": 5, "end_s": 7, "nodes": ["virginia-1"], "recovery_ms": 2500, "recovery_after_end_ms": 500},
      {"start_s": 25, "end_s": 27, "nodes": ["virginia-1"], "recovery_ms": 1000, "recovery_after_end_ms": 0},
      {"start_s": 45, "end_s": 47, "nodes": ["virginia-1"], "recovery_ms": 200, "recovery_after_end_ms": 0},
      {"start_s": 65, "end_s": 67, "nodes": ["virginia-1"], "recovery_ms": "infinite",
       "recovery_after_end_ms": "infinite"}])"));
}

TEST_F(OutagesTest, RebootedNodeSharesAShardWithTheSiteThatIsDown) {
  const std::vector<Outage> outages = list_outages(make_plan(FaultKind::kRebootBesideOutage), topology_);
  ASSERT_EQ(outages.size(), 2);
  EXPECT_EQ(outages[0].nodes, config_.get_site_nodes(kVirginia));
  EXPECT_EQ(outages[1].interval.start - outages[0].interval.start, 10s);
  EXPECT_LT(outages[1].interval.end + 10s, outages[0].interval.end);
  EXPECT_NE(topology_.nodes[outages[1].nodes.at(0)].site, kVirginia);
  EXPECT_TRUE(std::ranges::any_of(outages[1].shards, [&](ShardId shard) {
    return topology_.find_replica_index(shard, outages[0].nodes[0]) >= 0;
  }));
}

}  // namespace
}  // namespace tideline::bench
