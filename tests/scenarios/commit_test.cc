// The cross-shard commit, and the recovery of undecided attempts. Frankfurt is the origin and Tokyo the
// decider. Neither node has a replica of the other's shard, so a fault between them starts no election.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class Commit : public Scenario {
 protected:
  // Frankfurt is the origin also for a gateway that is nearer to Tokyo.
  void configure_cluster(ClusterSpec& spec) override { spec.options.scheduling.nearest_origin = false; }
  std::string read_wallets() { return read_values({frankfurt_wallet_, tokyo_wallet_}); }
  void wait_for_prepare(ShardId shard) {
    wait_until([&] { return get_leader_status(shard).undecided_prepare_count == 1; });
  }
  void wait_for_commit() {
    wait_until([&] { return get_leader_status(kTokyo).retained_commit_count == 1; });
  }

  const Operations transfer_ = make_transfer(frankfurt_wallet_, tokyo_wallet_, 30);
};

TEST_F(Commit, ReadLockOfAParticipantSurvivesItsLeader) {
  // The first transaction's decision cannot reach any replica of its origin.
  add_link_fault({.senders = {kTokyo}, .receivers = {kFrankfurt, kVirginia, kSingapore}, .loss_rate = 1});
  const SendHandle reader =
      submit_transaction(kOregon, {make_check_equals(frankfurt_wallet_, 100), make_put(tokyo_wallet_, 0)});
  ASSERT_EQ(await_answer(reader), "committed");
  get_node(kFrankfurt).crash_process();
  wait_for_new_leader(kFrankfurt, kFrankfurt);
  run_for(500ms);
  const SendHandle writer = submit_transaction(kVirginia, {make_put(frankfurt_wallet_, 0)});
  run_for(500ms);
  EXPECT_EQ(get_leader_status(kFrankfurt).undecided_prepare_count, 1U);
  EXPECT_EQ(get_final_answer(writer), "none");
}

TEST_F(Commit, SlowDecisionOutlastsTheHandoverOfItsOrigin) {
  const SendHandle send = submit_transaction(kFrankfurt, transfer_);
  wait_for_prepare(kFrankfurt);
  add_link_fault({.senders = {kTokyo}, .receivers = {kFrankfurt, kVirginia}, .delay = 2s});
  cluster_->request_leader_move(kFrankfurt, kVirginia);
  EXPECT_EQ(await_answer(send), "committed");
  cluster_->heal_faults();
  move_leader(kFrankfurt, kFrankfurt);
}

TEST_F(Commit, DeciderThatOnlyReadsStillLogsTheCommitOfAWrite) {
  block_link(kTokyo, kFrankfurt);
  ASSERT_EQ(
      await_answer(submit_transaction(kOregon, {make_put(frankfurt_wallet_, 1), make_get(tokyo_wallet_)})),
      "committed 100");
  get_node(kTokyo).crash_process();
  EXPECT_EQ(read_wallets(), "1 100");
}

TEST_F(Commit, RejectionNamesItsOperationAndReturnsNoReads) {
  for (const Key& failing_key : {frankfurt_wallet_, oregon_wallet_, tokyo_wallet_}) {
    const SendHandle send =
        submit_transaction(kFrankfurt, {make_get(frankfurt_wallet_), make_get(oregon_wallet_),
                                        make_get(tokyo_wallet_), make_debit(failing_key, 101)});
    EXPECT_EQ(await_answer(send), "rejected below_min at 3");
    EXPECT_EQ(send->final.value().answer.verdict.results, "");
  }
}

TEST_F(Commit, AttemptDoesNotExecuteInALaterTermOfItsDecider) {
  const LinkFaultId fault = delay_link(kFrankfurt, kTokyo, 6s);
  const SendHandle send = submit_transaction(kFrankfurt, transfer_);
  run_for(5ms);
  remove_link_fault(fault);
  move_leader(kTokyo, kSingapore);
  run_for(1s);
  move_leader(kTokyo, kTokyo);
  EXPECT_THAT(await_answer(send), AnyOf(StartsWith("aborted"), "unknown"));
  run_for(6s);
  EXPECT_EQ(read_wallets(), "100 100");
}

class ShortExpiry : public Commit {
 protected:
  void configure_cluster(ClusterSpec& spec) override {
    Commit::configure_cluster(spec);
    spec.options.attempt_expiry_epochs = 50;
  }
};

TEST_F(ShortExpiry, AttemptDoesNotExecuteAfterItsExpiryIndex) {
  const LinkFaultId fault = delay_link(kFrankfurt, kTokyo, 500ms);
  const SendHandle send = submit_transaction(kFrankfurt, transfer_, "transfer-id");
  run_sends(100, 3ms,
            [&](int) { return submit_transaction(kTokyo, {make_add(make_key(kTokyo, "counter"), 1)}); });
  remove_link_fault(fault);
  EXPECT_THAT(await_answer(send), StartsWith("aborted"));
  EXPECT_EQ(read_wallets(), "100 100");
  EXPECT_EQ(execute_request(kFrankfurt, transfer_, "transfer-id"), "committed");
}

// The decider seals more than 50 epochs while an attempt is on its way to it.
TEST_F(ShortExpiry, ResendCommitsAtABusyDecider) {
  for (Duration delay = 0ms; delay < 5s; delay += 1ms)
    schedule_task(delay, [this] { submit_transaction(kTokyo, {make_add(make_key(kTokyo, "counter"), 1)}); });
  run_for(500ms);
  const Time start_time = environment_.get_time();
  EXPECT_EQ(execute_request(kFrankfurt, transfer_), "committed");
  EXPECT_LT(environment_.get_time() - start_time, 3s);
  run_for(5s);
}

TEST_F(Commit, CommitOfALostPrepareDoesNotDecideAResend) {
  block_replication(kFrankfurt);
  const SendHandle first_send = submit_transaction(kOregon, transfer_, "transfer-id");
  wait_for_commit();
  get_node(kFrankfurt).crash_process();
  const NodeId leader = wait_for_new_leader(kFrankfurt, kFrankfurt);
  EXPECT_EQ(execute_request(leader, transfer_, "transfer-id"), "committed");
  EXPECT_EQ(await_answer(first_send), "aborted rolled_back");
  EXPECT_EQ(read_wallets(), "70 130");
}

TEST_F(Commit, InquiryFencesAnAttemptWhoseVoteIsStillInFlight) {
  delay_link(kFrankfurt, kTokyo, 4s);
  const SendHandle send = submit_transaction(kOregon, transfer_);
  run_for(300ms);
  get_node(kFrankfurt).crash_process();
  EXPECT_EQ(read_values({frankfurt_wallet_}), "100");
  EXPECT_GT(get_counters().inquiries, 0U);
  run_for(5s);
  EXPECT_THAT(await_answer(send), AnyOf(StartsWith("aborted"), "unknown"));
  EXPECT_EQ(read_wallets(), "100 100");
}

TEST_F(Commit, DeposedDeciderDoesNotAnswerForALaterTerm) {
  // Tokyo still believes that it leads its shard, and so does Frankfurt.
  get_node(kTokyo).get_clock().set_rate_percent(40);
  add_link_fault(
      {.senders = {kTokyo}, .receivers = {kOregon, kSingapore}, .is_bidirectional = true, .loss_rate = 1});
  block_link(kSingapore, kFrankfurt);
  ASSERT_EQ(wait_for_new_leader(kTokyo, kTokyo), kSingapore);
  run_for(300ms);
  const SendHandle send = submit_transaction(kOregon, make_transfer(virginia_wallet_, tokyo_wallet_, 30));
  wait_for_prepare(kVirginia);
  block_link(kSingapore, kVirginia);
  ASSERT_EQ(await_answer(send), "committed");
  const uint64_t inquiry_count = get_node(kFrankfurt).get_counters().inquiries;
  move_leader(kVirginia, kFrankfurt);
  run_for(400ms);
  ASSERT_EQ(get_status(kTokyo, kTokyo).role, Role::kLeader);
  EXPECT_GT(get_node(kFrankfurt).get_counters().inquiries, inquiry_count);
  EXPECT_EQ(get_leader_status(kVirginia).undecided_prepare_count, 1U);
  cluster_->heal_faults();
  move_leader(kVirginia, kVirginia);
  EXPECT_EQ(read_values({virginia_wallet_, tokyo_wallet_}), "70 130");
}

TEST_F(Commit, NewDeciderAnswersOnlyOnceItsCutIsFinal) {
  // Only Tokyo has the commit. The next leader lacks it, but its own epochs do not replicate either.
  block_link(kTokyo, kFrankfurt);
  add_link_fault({.senders = {kTokyo, kSingapore, kOregon}, .lane = Lane::kReplication, .loss_rate = 1});
  submit_transaction(kFrankfurt, transfer_);
  wait_for_commit();
  run_for(10ms);
  get_node(kTokyo).crash_process();
  wait_for_new_leader(kTokyo, kTokyo);
  run_for(400ms);
  EXPECT_EQ(get_leader_status(kFrankfurt).undecided_prepare_count, 1U);
  heal_and_settle();
  EXPECT_THAT(read_wallets(), AnyOf("100 100", "70 130"));
}

// The vote is lost, the decider fails over, and the origin logs an abort that does not replicate.
class UnconfirmedAbort : public Commit {
 protected:
  void SetUp() override {
    Commit::SetUp();
    block_link(kFrankfurt, kTokyo);
    send_ = submit_transaction(kOregon, transfer_);
    run_for(300ms);
    get_node(kTokyo).crash_process();
    wait_for_new_leader(kTokyo, kTokyo);
    fault_ = block_replication(kFrankfurt);
    wait_until([&] { return get_leader_status(kFrankfurt).undecided_prepare_count == 0; });
    run_for(200ms);
  }

  SendHandle send_;
  LinkFaultId fault_ = 0;
};

TEST_F(UnconfirmedAbort, IsReportedOnlyOnceItIsDurable) {
  EXPECT_THAT(get_final_answer(send_), Not(StartsWith("aborted")));
  remove_link_fault(fault_);
  EXPECT_THAT(await_answer(send_), AnyOf(StartsWith("aborted"), "unknown"));
  EXPECT_EQ(read_wallets(), "100 100");
}

TEST_F(UnconfirmedAbort, GivesAnUnknownOutcomeIfItIsLost) {
  get_node(kFrankfurt).crash_process();
  EXPECT_EQ(await_answer(send_), "unknown");
  EXPECT_EQ(read_wallets(), "100 100");
}

TEST_F(Commit, DeciderRetainsACommitUntilItsAcknowledgementIsDurable) {
  const SendHandle send = submit_transaction(kFrankfurt, transfer_);
  run_for(150ms);
  block_replication(kFrankfurt);
  ASSERT_EQ(await_answer(send), "committed");
  run_for(400ms);
  EXPECT_EQ(get_leader_status(kFrankfurt).undecided_prepare_count, 0U);
  EXPECT_EQ(get_leader_status(kTokyo).retained_commit_count, 1U);
  get_node(kFrankfurt).crash_process();
  EXPECT_EQ(read_wallets(), "70 130");
}

// One of the three leaders, or the gateway, crashes at each stage of a three-shard transfer.
class CrashDuringCommit : public Scenario, public ::testing::WithParamInterface<NodeId> {};

TEST_P(CrashDuringCommit, TransferIsAtomicAndItsAnswerIsTrue) {
  for (Duration delay{0}; delay < 500ms; delay += 25ms) {
    SCOPED_TRACE(fmt::format("crash after {} us", delay.count()));
    const std::string name = fmt::format("account{}", delay.count());
    const std::vector<Key> keys = {make_key(kFrankfurt, name), make_key(kOregon, name),
                                   make_key(kTokyo, name)};
    const Operations operations = {make_add(keys[0], -3), make_add(keys[1], 1), make_add(keys[2], 2)};
    const SendHandle send = submit_transaction(kVirginia, operations, name);
    run_for(delay);
    get_node(GetParam()).crash_process();
    const std::string answer = await_answer(send);
    heal_and_settle();
    const std::string values = read_values(keys);
    EXPECT_THAT(values, AnyOf("-3 1 2", "absent absent absent"));
    EXPECT_THAT(answer,
                AnyOf("unknown", "disconnected", StartsWith(values == "-3 1 2" ? "committed" : "aborted")));
    EXPECT_EQ(execute_request(kSingapore, operations, name), "committed");
    EXPECT_EQ(read_values(keys), "-3 1 2");
  }
}

INSTANTIATE_TEST_SUITE_P(EveryRole, CrashDuringCommit,
                         ::testing::Values(kVirginia, kOregon, kFrankfurt, kTokyo));

}  // namespace
}  // namespace tideline::sim
