// A shard that has lost its majority delays only the transactions that need it, however much waits for it.
#include "scenarios/snapshot_reads.h"

namespace tideline::sim {
namespace {

class FailedShard : public SnapshotReads {
 protected:
  void configure_cluster(ClusterSpec& spec) override { spec.options.max_unconfirmed_bytes = 1 << 20; }

  // Tokyo decides a put of stalled_key_, and never replicates it.
  void start_unconfirmed_write() {
    block_replication(kTokyo);
    block_link(kOregon, kSingapore);
    submit_transaction(kVirginia, {make_put(stalled_key_, 1), make_put(tokyo_wallet_, 1)});
    run_for(200ms);
    ASSERT_EQ(get_leader_status(kVirginia).unconfirmed_write_count, 1);
  }
  // The decision about a put of stalled_key_ never arrives.
  void start_undecided_write() {
    submit_transaction(kVirginia, {make_put(stalled_key_, 1), make_put(tokyo_wallet_, 1)});
    run_for(10ms);
    for (const NodeId node : {kTokyo, kSingapore}) isolate_node(node);
    run_for(1s);
    ASSERT_EQ(get_leader_status(kVirginia).undecided_prepare_count, 1);
  }
  // For 4 s, submits `operations` and a large write of another partition in turn. All the latter must commit.
  void expect_unrelated_commits(const Operations& operations) {
    const std::vector<SendHandle> writes = run_sends(400, 10ms, [&](int) {
      submit_transaction(kVirginia, operations);
      return submit_transaction(kVirginia, {make_put(make_key(kVirginia, "unrelated"), value_)});
    });
    EXPECT_EQ(std::ranges::count(await_answers(writes), "committed"), writes.size());
    EXPECT_LT(get_max_latency(writes), 200ms);
  }

  const Key stalled_key_ = make_key(kVirginia, "stalled");
  const Key other_key_ = make_key(kVirginia, "other");
  const std::string value_ = std::string(4000, 'x');
};

TEST_F(FailedShard, WriteBehindAnUnconfirmedOneHoldsBackNoOtherPartition) {
  start_unconfirmed_write();
  ReadOptions options = kLocal;
  options.clock = commit_write(kVirginia, {make_put(stalled_key_, 2), make_put(other_key_, 2)});
  EXPECT_EQ(read_snapshot(kVirginia, options, {make_get(other_key_)}), "snapshot 2");
  EXPECT_EQ(get_leader_status(kVirginia).unconfirmed_write_count, 2);
  heal_and_settle();
  EXPECT_EQ(read_values({stalled_key_, other_key_}), "2 2");
}

TEST_F(FailedShard, PreparedWriteBehindAnUnconfirmedOneHoldsBackNoOtherPartition) {
  start_unconfirmed_write();
  ReadOptions options = kLocal;
  options.clock = commit_write(
      kVirginia, {make_put(stalled_key_, 2), make_put(other_key_, 2), make_put(frankfurt_wallet_, 2)});
  EXPECT_EQ(read_snapshot(kVirginia, options, {make_get(other_key_)}), "snapshot 2");
  get_node(kVirginia).crash_process();
  heal_and_settle();
  EXPECT_EQ(read_values({stalled_key_, other_key_, frankfurt_wallet_}), "2 2 2");
}

TEST_F(FailedShard, WriteBehindAnUnconfirmedOneHoldsBackNoOtherKey) {
  start_unconfirmed_write();
  const Key sibling = stalled_key_.with_item("sibling");
  commit_write(kVirginia, {make_put(stalled_key_, 2), make_put(sibling, 2)});
  expect_unrelated_commits({make_put(sibling, value_)});
  EXPECT_EQ(get_leader_status(kVirginia).unconfirmed_write_count, 2);
}

TEST_F(FailedShard, ChainOfDependentWritesLeavesBacklogForOthers) {
  start_unconfirmed_write();
  expect_unrelated_commits({make_get(stalled_key_), make_add(stalled_key_, 1), make_put(other_key_, value_)});
}

TEST_F(FailedShard, PiecesThatWaitForItsLockLeaveBacklogForOthers) {
  start_undecided_write();
  expect_unrelated_commits({make_put(stalled_key_, value_)});
}

TEST_F(FailedShard, ScanThatWaitsForItsLockKeepsNoAppliedWrites) {
  ASSERT_EQ(execute_request(kVirginia, {make_put(stalled_key_.with_item("first"), 1)}), "committed");
  start_undecided_write();
  const SendHandle scan = submit_transaction(kVirginia, {make_scan(stalled_key_.with_item(""))});
  expect_unrelated_commits({make_put(stalled_key_.with_item("second"), 2)});
  EXPECT_EQ(get_final_answer(scan), "none");
}

TEST_F(FailedShard, ScanThatHasWaitedReturnsTheWritesOfItsWait) {
  ASSERT_EQ(execute_request(kVirginia, {make_put(stalled_key_.with_item("first"), 1)}), "committed");
  start_undecided_write();
  const SendHandle scan = submit_transaction(kVirginia, {make_scan(stalled_key_.with_item(""))});
  run_for(100ms);
  commit_write(kVirginia, {make_put(stalled_key_.with_item("first"), 2)});
  run_for(500ms);
  heal_and_settle();
  EXPECT_THAT(await_answer(scan), HasSubstr("first=2"));
}

}  // namespace
}  // namespace tideline::sim
