// Packets that wait for a link stay within the memory limits of their node.
#include <deque>

#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class SnapshotChunkMemory : public SnapshotScenario {
 protected:
  void configure_cluster(ClusterSpec& spec) override {
    SnapshotScenario::configure_cluster(spec);
    spec.options.memory_limits.epoch_packet_bytes = 1 << 20;
  }
};

TEST_F(SnapshotChunkMemory, NoCopyReadsAChunkWhileItsPoolIsFull) {
  get_node(kFrankfurt).crash_process();
  write_and_truncate(kVirginia, 64);
  const EpochIndex written_index = get_leader_status(kVirginia).applied_index;
  std::deque<MemoryCharge> chunks_of_other_shards;
  for (const NodeId source : {kVirginia, kOregon}) {
    auto& pool = const_cast<MemoryPool&>(get_node(source).get_process()->get_memory().epoch_packets);
    chunks_of_other_shards.emplace_back(pool, kFrankfurt, pool.get_limit_bytes());
  }
  get_node(kFrankfurt).start_process();
  run_for(10s);
  EXPECT_LT(get_status(kFrankfurt, kVirginia).applied_index, written_index);
  chunks_of_other_shards.clear();
  wait_until([&] { return get_status(kFrankfurt, kVirginia).applied_index >= written_index; }, 10s);
}

// The pool holds a packet for a round trip, which limits each link to about 3 MiB/s.
class SaturatedLink : public Scenario {
 protected:
  void configure_cluster(ClusterSpec& spec) override {
    spec.options.memory_limits.guaranteed_replica_bytes = 16 << 10;
    spec.options.memory_limits.epoch_packet_bytes = 256 << 10;
  }

  SendHandle submit_large_put(Site shard) {
    std::string value(100 << 10, '\0');
    for (char& byte : value) byte = static_cast<char>(environment_.random.draw_index(256));
    return submit_transaction(kOregon, {make_put(make_key(shard, "large"), value)});
  }
};

TEST_F(SaturatedLink, BacklogOfOneShardDoesNotStarveALaterShardOfItsWorker) {
  move_leader(kVirginia, kOregon);
  get_node(kTokyo).crash_process();
  run_for(2s);
  SendHandle write;
  run_sends(200, 10ms, [&](int index) {
    if (index == 50) write = submit_large_put(kOregon);
    return submit_large_put(kVirginia);
  });
  EXPECT_EQ(get_final_answer(write), "committed");
  cluster_->heal_faults();
  move_leader(kVirginia, kVirginia);
}

// The test counts epochs, and moving the crashed node's vote would add some to only one of the two shards.
class SaturatedLinkWithFixedVoters : public SaturatedLink {
 protected:
  void configure_cluster(ClusterSpec& spec) override {
    SaturatedLink::configure_cluster(spec);
    spec.options.arbiter_delay = 5s;
  }
};

TEST_F(SaturatedLinkWithFixedVoters, LeadersWithEqualBacklogsGetEqualShares) {
  move_leader(kVirginia, kOregon);
  get_node(kTokyo).crash_process();
  run_for(2s);
  const auto get_applied_index = [&](Site shard) { return get_leader_status(shard).applied_index; };
  const EpochIndex virginia_start = get_applied_index(kVirginia);
  const EpochIndex oregon_start = get_applied_index(kOregon);
  run_sends(200, 10ms, [&](int /*index*/) {
    submit_large_put(kOregon);
    return submit_large_put(kVirginia);
  });
  const auto virginia_count = static_cast<double>(get_applied_index(kVirginia) - virginia_start);
  const auto oregon_count = static_cast<double>(get_applied_index(kOregon) - oregon_start);
  EXPECT_NEAR(virginia_count / oregon_count, 1, 0.25)
      << virginia_count << " and " << oregon_count << " epochs";
  cluster_->heal_faults();
  move_leader(kVirginia, kVirginia);
}

}  // namespace
}  // namespace tideline::sim
