// The speed of a snapshot transfer, its source, and what survives a change of leader.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

// Frankfurt has lost its disk, and needs a snapshot of Virginia's shard.
class SnapshotFetch : public SnapshotScenario {
 protected:
  static constexpr int kChunkCount = 400;

  void configure_cluster(ClusterSpec& spec) override {
    SnapshotScenario::configure_cluster(spec);
    spec.disk.snapshot_chunk_bytes = 1024;
  }
  void SetUp() override {
    SnapshotScenario::SetUp();
    write_and_truncate(kVirginia, kChunkCount);
    cluster_->set_catch_up_timeout(30s);
    get_node(kFrankfurt).replace_disk({});
    get_node(kFrankfurt).start_process();
    wait_until([&] { return get_received_bytes() > 0; });
  }
  size_t get_received_bytes() {
    const auto& shards = get_node(kFrankfurt).get_disk().shards;
    return shards.contains(kVirginia) ? shards.at(kVirginia).partial_snapshot.bytes.size() : 0;
  }
  bool is_installed() { return get_node(kFrankfurt).get_disk().shards.at(kVirginia).checkpoint.index > 0; }
  // Waits for the snapshot, and fails if the transfer starts again.
  void await_snapshot_without_restart() {
    size_t received_bytes = 0;
    wait_until([&] {
      if (is_installed()) return true;
      EXPECT_LE(std::exchange(received_bytes, get_received_bytes()), get_received_bytes());
      return false;
    });
  }
};

TEST_F(SnapshotFetch, TakesManyChunksPerRoundTrip) {
  const Time start = environment_.get_time();
  await_snapshot_without_restart();
  EXPECT_LT(environment_.get_time() - start, kChunkCount / 8 * 145ms);
}

TEST_F(SnapshotFetch, ContinuesAcrossChangesOfLeader) {
  // Slow chunks keep the transfer running.
  const LinkFaultId fault = add_link_fault({.receivers = {kFrankfurt}, .lane = Lane::kBulk, .delay = 400ms});
  for (const NodeId leader : {kOregon, kVirginia}) {
    const size_t received_bytes = get_received_bytes();
    move_leader(kVirginia, leader);
    EXPECT_EQ(execute_request(leader, {make_add(virginia_wallet_, 1)}), "committed");
    run_for(3s);
    EXPECT_GT(get_received_bytes(), received_bytes + 4 * 1024);
  }
  remove_link_fault(fault);
  await_snapshot_without_restart();
}

TEST_F(SnapshotFetch, ContinuesAfterLostChunks) {
  for (int count = 0; count < 3; ++count) {
    run_for(600ms);
    const LinkFaultId fault =
        add_link_fault({.receivers = {kFrankfurt}, .lane = Lane::kBulk, .loss_rate = 1});
    run_for(200ms);
    remove_link_fault(fault);
  }
  wait_until([&] { return is_installed(); });
}

class SnapshotFetchWithoutSource : public SnapshotFetch, public testing::WithParamInterface<NodeId> {};

TEST_P(SnapshotFetchWithoutSource, ChangesToTheOtherCopy) {
  add_link_fault({.senders = {GetParam()}, .receivers = {kFrankfurt}, .lane = Lane::kBulk, .loss_rate = 1});
  wait_until([&] { return is_installed(); });
}

INSTANTIATE_TEST_SUITE_P(Copies, SnapshotFetchWithoutSource,
                         testing::Values(NodeId(kVirginia), NodeId(kOregon)));

}  // namespace
}  // namespace tideline::sim
