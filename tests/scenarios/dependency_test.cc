// Epochs, cuts, dependency vectors and escrow.
#include <algorithm>
#include <random>

#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

using Epochs = Scenario;

TEST_F(Epochs, IdleShardSealsAnEpochOnlyForAPositionThatItHandedOut) {
  const ClockPause pause(*cluster_);
  run_for(1s);
  const EpochIndex last_index = get_leader_status(kVirginia).last_index;
  run_for(5s);
  EXPECT_EQ(get_leader_status(kVirginia).last_index, last_index);
  EXPECT_EQ(await_answer(submit_transaction(kVirginia, {make_get(virginia_wallet_)})), "committed 100");
  EXPECT_EQ(get_leader_status(kVirginia).last_index, last_index + 1);
}

TEST_F(Epochs, DeposedLeaderWithASlowClockConfirmsNoReadOrResend) {
  const Operations write = {make_add(virginia_wallet_, 1)};
  ASSERT_EQ(execute_request(kVirginia, write, "write-id"), "committed");
  get_node(kVirginia).get_clock().set_rate_percent(5);
  isolate_node(kVirginia);
  ASSERT_EQ(execute_request(kOregon, {make_put(virginia_wallet_, 5)}), "committed");
  ASSERT_EQ(get_status(kVirginia, kVirginia).role, Role::kLeader);
  const std::vector<SendHandle> sends = {submit_transaction(kVirginia, {make_get(virginia_wallet_)}),
                                         submit_transaction(kVirginia, write, "write-id")};
  run_for(1s);
  for (const SendHandle& send : sends) EXPECT_EQ(get_final_answer(send), "none");
  cluster_->heal_faults();
  EXPECT_THAT(await_answer(sends[0]), AnyOf(StartsWith("aborted"), "unknown"));
}

class SmallWindow : public Scenario {
 protected:
  void configure_cluster(ClusterSpec& spec) override { spec.options.max_in_flight_bytes = 1024; }
};

TEST_F(SmallWindow, EpochThatReachesAFollowerInALaterTermIsNotYetDurable) {
  const auto has_synced = [&](NodeId node, EpochIndex index, Term term) {
    const Epoch* epoch = get_node(node).get_disk().shards.at(kVirginia).epochs.find_epoch(index);
    return epoch != nullptr && epoch->term == term;
  };
  std::string padding(2048, 0);
  std::ranges::generate(padding, [random = std::mt19937()]() mutable { return static_cast<char>(random()); });
  // Only Virginia has the write. It does not compress and fills the window, so it is replicated alone.
  const LinkFaultId all_replication = add_link_fault({.lane = Lane::kReplication, .loss_rate = 1});
  const ReplicaStatus before = get_leader_status(kVirginia);
  const SendHandle write = submit_transaction(
      kTokyo, {make_put(virginia_wallet_, 1), make_put(make_key(kVirginia, "padding"), padding)});
  ASSERT_EQ(await_provisional_answer(write), "committed");
  // A rival leads the next term, and only it has an epoch of that term.
  get_node(kVirginia).crash_process();
  const NodeId rival = wait_for_new_leader(kVirginia, kVirginia);
  const NodeId follower = rival == kOregon ? kFrankfurt : kOregon;
  run_for(10ms);
  get_node(rival).crash_process();
  // Virginia leads again, and copies the write but not its new term's first epoch.
  get_node(kVirginia).start_process();
  wait_until([&] { return get_node(kVirginia).has_workers(); });
  block_link(kVirginia, kTokyo);
  wait_for_new_leader(kVirginia, rival);
  remove_link_fault(all_replication);
  wait_until([&] { return has_synced(follower, before.last_index + 1, before.term); });
  run_for(1ms);
  get_node(kVirginia).crash_process();
  get_node(rival).start_process();
  EXPECT_EQ(await_answer(write), "aborted rolled_back");
  EXPECT_EQ(read_values({virginia_wallet_}), "100");
}

TEST_F(Epochs, PositionOfATermThatLeftNoEpochIsLost) {
  add_link_fault({.senders = {kOregon, kFrankfurt}, .lane = Lane::kReplication, .loss_rate = 1});
  isolate_node(kVirginia);
  const NodeId leader = wait_for_new_leader(kVirginia, kVirginia);
  const SendHandle write = submit_transaction(leader, {make_put(virginia_wallet_, 1)});
  ASSERT_EQ(await_provisional_answer(write), "committed");
  cluster_->get_network().remove_all_faults();
  isolate_node(leader);
  EXPECT_EQ(read_values({virginia_wallet_}), "100");
  cluster_->heal_faults();
  EXPECT_EQ(await_answer(write), "aborted rolled_back");
}

TEST_F(Epochs, ReplicaAppliesOnlyDurableEpochs) {
  const ClockPause pause(*cluster_);
  run_for(1s);
  const EpochIndex applied_index = get_leader_status(kVirginia).applied_index;
  const LinkFaultId fault = block_replication(kVirginia);
  const SendHandle write = submit_transaction(kVirginia, {make_put(virginia_wallet_, 1)});
  run_for(400ms);
  EXPECT_GT(get_leader_status(kVirginia).last_index, applied_index);
  EXPECT_EQ(get_leader_status(kVirginia).applied_index, applied_index);
  remove_link_fault(fault);
  EXPECT_EQ(await_answer(write), "committed");
}

// Tokyo's shard holds a decided write that depends on an epoch which only Virginia has.
class Dependency : public Scenario {
 protected:
  // Without lag isolation, transactions build on the overdue write instead of waiting for it.
  void configure_cluster(ClusterSpec& spec) override { spec.options.scheduling.lag_isolation = false; }

  void start_unconfirmed_write(const Operation& tokyo_operation) {
    fault_ = block_replication(kVirginia);
    submit_transaction(kVirginia, {make_add(virginia_wallet_, -1), tokyo_operation});
    wait_until([&] { return get_leader_status(kTokyo).unconfirmed_write_count > 0; });
  }
  SendHandle submit_dependent(const Operations& operations, std::string_view provisional_answer) {
    SendHandle send = submit_transaction(kTokyo, operations);
    run_for(200ms);
    EXPECT_EQ(get_provisional_answer(send), provisional_answer);
    EXPECT_EQ(get_final_answer(send), "none");
    return send;
  }
  void expect_rollback(const Operations& operations, std::string_view provisional_answer) {
    const SendHandle send = submit_dependent(operations, provisional_answer);
    get_node(kVirginia).crash_process();
    EXPECT_EQ(await_answer(send), "aborted rolled_back");
  }
  void expect_independence(const Operations& operations, std::string_view answer) {
    const SendHandle send = submit_transaction(kTokyo, operations);
    run_for(80ms);
    EXPECT_EQ(get_final_answer(send), answer);
  }

  LinkFaultId fault_ = 0;
};

TEST_F(Dependency, RollbackCascadesKeyByKey) {
  start_unconfirmed_write(make_put(tokyo_wallet_, 7));
  expect_independence({make_get(make_key(kTokyo, "other")), make_put(tokyo_wallet_.with_item("other"), 1)},
                      "committed absent");
  const SendHandle first =
      submit_transaction(kTokyo, {make_get(tokyo_wallet_), make_put(singapore_wallet_, 7)});
  run_for(100ms);
  const SendHandle second = submit_transaction(
      kSingapore, {make_get(singapore_wallet_), make_put(make_key(kSingapore, "copy"), 7)});
  ASSERT_EQ(await_provisional_answer(second), "committed 7");
  get_node(kVirginia).crash_process();
  EXPECT_THAT(await_answers({first, second}), Each("aborted rolled_back"));
  EXPECT_EQ(read_values({tokyo_wallet_, singapore_wallet_, make_key(kSingapore, "copy")}), "100 100 absent");
  EXPECT_GT(get_counters().cascaded_writes, 0U);
}

TEST_F(Dependency, AppendObservesTheOldValue) {
  start_unconfirmed_write(make_put(tokyo_wallet_, "a"));
  expect_rollback({make_append(tokyo_wallet_, "b")}, "committed");
}

TEST_F(Dependency, BlindPutObservesNothingAndReachesTheStoreInLogOrder) {
  start_unconfirmed_write(make_put(tokyo_wallet_, 7));
  expect_independence({make_put(tokyo_wallet_, 8)}, "committed");
  expect_independence({make_add(tokyo_wallet_, 1)}, "committed");
  run_for(100ms);
  heal_and_settle();
  EXPECT_EQ(read_values({virginia_wallet_, tokyo_wallet_}), "99 9");
}

TEST_F(Dependency, AbsentKeyObservesAnUnconfirmedDelete) {
  start_unconfirmed_write(make_delete(tokyo_wallet_));
  expect_rollback({make_get(tokyo_wallet_)}, "committed absent");
}

TEST_F(Dependency, ScanObservesAnUnconfirmedDelete) {
  start_unconfirmed_write(make_delete(tokyo_wallet_));
  expect_rollback({make_scan(tokyo_wallet_.with_item(""))}, "committed []");
}

TEST_F(Dependency, RangeCheckObservesAnUnconfirmedDelete) {
  start_unconfirmed_write(make_delete(tokyo_wallet_));
  expect_rollback({make_check_range(tokyo_wallet_.with_item(""), {})}, "committed");
}

// An unconfirmed stamped row that no scan has covered, and that transactions name by its exact item.
class UnconfirmedStampedRow : public Dependency {
 protected:
  // A scan of another row of the same transaction reveals the stamp.
  void SetUp() override {
    Dependency::SetUp();
    const Key sibling = make_key(kTokyo, "sibling").with_item("log/");
    const Key prefix = tokyo_wallet_.with_item("log/");
    fault_ = block_replication(kVirginia);
    submit_transaction(kVirginia, {make_add(virginia_wallet_, -1), make_stamped_put(sibling, 6),
                                   make_stamped_put(prefix, 7)});
    wait_until([&] { return get_leader_status(kTokyo).unconfirmed_write_count > 0; });
    const SendHandle scan = submit_transaction(kTokyo, {make_scan(sibling)});
    await_provisional_answer(scan);
    std::vector<OperationResult> results;
    std::vector<Entry> entries;
    ASSERT_TRUE(decode_results(scan->provisional.value().answer.verdict.results, results));
    ASSERT_TRUE(decode_entries(results.at(0).entries, entries));
    std::string item(entries.at(0).item);
    // The item ends with the operation's index.
    ++item.back();
    row_ = prefix.with_item(item);
  }

  Key row_;
};

TEST_F(UnconfirmedStampedRow, GetObservesIt) { expect_rollback({make_get(row_)}, "committed 7"); }

TEST_F(UnconfirmedStampedRow, AddDependsOnIt) {
  expect_rollback({make_debit(row_, 7)}, "committed");
  EXPECT_EQ(read_values({row_}), "absent");
}

TEST_F(UnconfirmedStampedRow, DeleteReachesTheStoreAfterIt) {
  expect_independence({make_delete(row_)}, "committed");
  heal_and_settle();
  EXPECT_EQ(read_values({virginia_wallet_, row_}), "99 absent");
}

TEST_F(UnconfirmedStampedRow, PutSurvivesItsRollback) {
  expect_independence({make_put(row_, 8)}, "committed");
  get_node(kVirginia).crash_process();
  EXPECT_EQ(read_values({virginia_wallet_, row_}), "100 8");
}

TEST_F(Dependency, PositionOfALaterTermDoesNotReplaceALostOne) {
  start_unconfirmed_write(make_put(tokyo_wallet_, 7));
  get_node(kVirginia).crash_process();
  const NodeId leader = wait_for_new_leader(kVirginia, kVirginia);
  // The new term stays without a cut for long enough that its votes reach Tokyo first.
  const LinkFaultId fault = block_replication(leader);
  schedule_task(300ms, [&] { remove_link_fault(fault); });
  const auto sends = run_sends(40, 10ms, [&](int) {
    return submit_transaction(leader, {make_add(virginia_wallet_, 1), make_get(tokyo_wallet_)});
  });
  EXPECT_THAT(await_answers(sends), Each(AnyOf("committed 100", StartsWith("aborted"))));
  EXPECT_EQ(get_provisional_answer(sends.front()), "committed 7");
}

TEST_F(Dependency, AddDependsOnTheLastUnconfirmedPut) {
  start_unconfirmed_write(make_put(tokyo_wallet_, 7));
  expect_rollback({make_add(tokyo_wallet_, 1)}, "committed");
}

TEST_F(Dependency, DeltasCommuteAndALostOneIsSubtractedAlone) {
  start_unconfirmed_write(make_add(tokyo_wallet_, 50));
  expect_independence({make_add(tokyo_wallet_, 1)}, "committed");
  expect_independence({make_debit(tokyo_wallet_, 91)}, "committed");
  expect_independence({make_debit(tokyo_wallet_, 61)}, "rejected below_min at 0");
  get_node(kVirginia).crash_process();
  EXPECT_EQ(read_values({tokyo_wallet_}), "10");
}

TEST_F(Dependency, DebitThatNeedsAnUnconfirmedCreditDependsOnIt) {
  start_unconfirmed_write(make_add(tokyo_wallet_, 50));
  expect_rollback({make_debit(tokyo_wallet_, 150)}, "committed");
  EXPECT_EQ(read_values({tokyo_wallet_}), "100");
}

TEST_F(Dependency, RejectionThatNeedsAnUnconfirmedDebitDependsOnIt) {
  start_unconfirmed_write(make_add(tokyo_wallet_, -50));
  expect_rollback({make_debit(tokyo_wallet_, 100)}, "rejected below_min at 0");
}

using Escrow = Scenario;

TEST_F(Escrow, UnboundedAddWaitsForAnUndecidedHoldersBound) {
  const SendHandle holder =
      submit_transaction(kVirginia, make_transfer(virginia_wallet_, singapore_wallet_, 100));
  run_for(5ms);
  const SendHandle credit = submit_transaction(kVirginia, {make_add(virginia_wallet_, 1)});
  const SendHandle debit = submit_transaction(kVirginia, {make_add(virginia_wallet_, -2)});
  run_for(200ms);
  EXPECT_EQ(get_final_answer(credit), "committed");
  EXPECT_EQ(get_final_answer(debit), "none");
  EXPECT_THAT(await_answers({holder, debit}), Each("committed"));
  EXPECT_EQ(read_values({virginia_wallet_}), "-1");
}

TEST_F(Escrow, DebitWaitsForAnUndecidedDebitAndPassesIfThatIsRejected) {
  const SendHandle holder =
      submit_transaction(kVirginia, {make_debit(virginia_wallet_, 60), make_debit(singapore_wallet_, 101)});
  run_for(5ms);
  EXPECT_EQ(await_answer(submit_transaction(kVirginia, {make_debit(virginia_wallet_, 60)})), "committed");
  EXPECT_EQ(await_answer(holder), "rejected below_min at 1");
}

TEST_F(Escrow, TransactionsThatLockInOppositeOrderBothFinish) {
  EXPECT_THAT(
      execute_all(kOregon, {{"first-id", {make_put(virginia_wallet_, 1), make_put(tokyo_wallet_, 1)}},
                            {"second-id", {make_put(tokyo_wallet_, 2), make_put(virginia_wallet_, 2)}}}),
      Each("committed"));
  EXPECT_THAT(read_values({virginia_wallet_, tokyo_wallet_}), AnyOf("1 1", "2 2"));
}

}  // namespace
}  // namespace tideline::sim
