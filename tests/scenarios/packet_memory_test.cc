// Packets that wait for a link stay within the memory limits of their node.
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

TEST_F(SnapshotChunkMemory, LeaderReadsNoChunkWhileThePoolIsFull) {
  get_node(kFrankfurt).crash_process();
  write_and_truncate(kVirginia, 64);
  const EpochIndex written_index = get_leader_status(kVirginia).applied_index;
  auto& pool = const_cast<MemoryPool&>(get_node(kVirginia).get_process()->get_memory().epoch_packets);
  MemoryCharge chunks_of_other_shards(pool, kFrankfurt, pool.get_limit_bytes());
  get_node(kFrankfurt).start_process();
  run_for(10s);
  EXPECT_LT(get_status(kFrankfurt, kVirginia).applied_index, written_index);
  chunks_of_other_shards.set_bytes(0);
  wait_until([&] { return get_status(kFrankfurt, kVirginia).applied_index >= written_index; }, 10s);
}

}  // namespace
}  // namespace tideline::sim
