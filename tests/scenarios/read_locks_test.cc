// A cross-shard read cannot keep a key locked without its decider, and is not confirmed once it has lost a
// lock.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class ReadLocks : public Scenario {
 protected:
  // Virginia has locked its wallet, and its prepare is durable, when the decider in Tokyo becomes
  // unreachable.
  SendHandle start_undecided_read() {
    SendHandle read = submit_transaction(kVirginia, {make_get(virginia_wallet_), make_get(tokyo_wallet_)});
    run_for(10ms);
    EXPECT_EQ(get_leader_status(kVirginia).undecided_prepare_count, 1);
    return read;
  }
  // Virginia is the origin, Oregon a participant and Singapore the decider.
  SendHandle start_wide_read() {
    return submit_transaction(
        kVirginia, {make_get(virginia_wallet_), make_get(oregon_wallet_), make_get(singapore_wallet_)});
  }
  LinkFaultId block_transaction_lane(NodeId sender, NodeId receiver) {
    return add_link_fault(
        {.senders = {sender}, .receivers = {receiver}, .lane = Lane::kTransaction, .loss_rate = 1});
  }
  void expect_deposit_within(NodeId gateway, Duration max_latency) {
    const SendHandle deposit = submit_transaction(gateway, {make_add(virginia_wallet_, 1)});
    EXPECT_EQ(await_answer(deposit), "committed");
    EXPECT_LT(get_max_latency({deposit}), max_latency);
  }
};

TEST_F(ReadLocks, AreReleasedIfTheDeciderHasNoMajority) {
  const SendHandle read = start_undecided_read();
  for (const NodeId node : {kTokyo, kSingapore}) isolate_node(node);
  expect_deposit_within(kVirginia, 1s);
  EXPECT_THAT(await_answer(read), StartsWith("aborted"));
}

TEST_F(ReadLocks, AreReleasedAcrossAPartitionInWhichEveryShardHasAMajority) {
  const SendHandle read = start_undecided_read();
  add_link_fault({.senders = {kVirginia, kOregon, kFrankfurt},
                  .receivers = {kTokyo, kSingapore},
                  .is_bidirectional = true,
                  .loss_rate = 1});
  expect_deposit_within(kVirginia, 1s);
  EXPECT_THAT(await_answer(read), StartsWith("aborted"));
}

TEST_F(ReadLocks, AreReleasedByALeaderThatHasInheritedThem) {
  start_undecided_read();
  for (const NodeId node : {kTokyo, kSingapore}) isolate_node(node);
  run_for(100ms);
  get_node(kVirginia).crash_process();
  const NodeId leader = wait_for_new_leader(kVirginia, kVirginia);
  run_for(200ms);
  expect_deposit_within(leader, 1s);
}

TEST_F(ReadLocks, AreReleasedIfALiveDeciderNeverAnswers) {
  block_transaction_lane(kVirginia, kTokyo);
  start_undecided_read();
  expect_deposit_within(kVirginia, 4s);
}

TEST_F(ReadLocks, ReadIsNotConfirmedAfterAParticipantHasReleasedItsLocks) {
  // Oregon stops hearing the decider, which gets its vote late. The gateway does not learn of the release.
  block_transaction_lane(kOregon, kVirginia);
  add_link_fault({.senders = {kOregon}, .receivers = {kSingapore}, .lane = Lane::kTransaction, .delay = 2s});
  const SendHandle read = start_wide_read();
  run_for(100ms);
  ASSERT_EQ(get_leader_status(kOregon).undecided_prepare_count, 1);
  add_link_fault({.senders = {kSingapore}, .receivers = {kOregon}, .lane = Lane::kControl, .delay = 2s});
  ASSERT_EQ(await_answer(submit_transaction(kOregon, {make_put(oregon_wallet_, 1)})), "committed");
  ASSERT_EQ(await_answer(submit_transaction(kSingapore, {make_put(singapore_wallet_, 2)})), "committed");
  // The read has seen the second write without the first.
  EXPECT_EQ(await_provisional_answer(read), "committed 100 100 2");
  EXPECT_THAT(await_answer(read), StartsWith("aborted"));
}

TEST_F(ReadLocks, ProofOfADeposedLeaderConfirmsNothing) {
  const SendHandle read = start_wide_read();
  run_for(120ms);
  // The prepare is durable, but the position of the proof will be lost.
  block_replication(kOregon);
  EXPECT_EQ(await_provisional_answer(read), "committed 100 100 100");
  run_for(300ms);
  EXPECT_EQ(get_final_answer(read), "none");
  get_node(kOregon).crash_process();
  EXPECT_THAT(await_answer(read), StartsWith("aborted"));
}

TEST_F(ReadLocks, HandoverOfAParticipantAbortsNoRead) {
  schedule_task(200ms, [&] { cluster_->request_leader_move(kOregon, kTokyo); });
  const std::vector<SendHandle> reads = run_sends(100, 10ms, [&](int) { return start_wide_read(); });
  EXPECT_THAT(await_answers(reads), Each("committed 100 100 100"));
  EXPECT_EQ(cluster_->find_leader(kOregon), kTokyo);
  move_leader(kOregon, kOregon);
}

TEST_F(ReadLocks, ProofCostsOneReplicationAfterTheDecision) {
  const SendHandle read = start_undecided_read();
  EXPECT_EQ(await_answer(read), "committed 100 100");
  EXPECT_LT(get_max_latency({read}), 150ms + 70ms + 10ms);
}

}  // namespace
}  // namespace tideline::sim
