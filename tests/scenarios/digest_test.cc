#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class DigestScenario : public Scenario {
 protected:
  void configure_cluster(ClusterSpec& spec) override { spec.options.epoch_interval = 20ms; }
};

// The cluster's monitor throws if two digests of one epoch index differ.
TEST_F(DigestScenario, RequestsWithinOneEpochYieldOneDigest) {
  start_checked_load(2000);
  for (int round = 0; round < 100; ++round) {
    for (ShardId shard = 0; shard < kSiteCount; ++shard) cluster_->request_digest(shard);
    run_for(5ms);
  }
  wait_until(
      [&] { return get_leader_status(0).digest_index > 0 && !get_leader_status(0).is_computing_digest; });
}

}  // namespace
}  // namespace tideline::sim
