// Provisional answers with results, from an origin that does not have the first operation.
#include "base/hash.h"
#include "protocol/request_id/stored_row.h"
#include "scenarios/request_id_scenario.h"

namespace tideline::sim {
namespace {

class ProvisionalResults : public Scenario {
 protected:
  // From Virginia.
  static constexpr Duration kTokyoRoundTrip = 150ms;

  // Commits payment_, and stores its outcome under `id` as the first release did: only in the partition of
  // the first operation, with an unkeyed digest. No send of this version leaves that state.
  void commit_payment_of_first_release(std::string_view id) {
    const SendHandle send = submit_transaction(kVirginia, payment_);
    ASSERT_EQ(await_answer(send), "committed 90");
    const std::string row =
        encode(RequestRowValue{{.scope = StoredScope::kUndeclared, .digest = {hash_bytes(encode(payment_))}},
                               send->final->answer.verdict});
    const RowKey key{RowKind::kRequest, tokyo_wallet_.partition, id, hash_bytes(tokyo_wallet_.partition)};
    // The monitor requires a confirmed id in the shard's log. A request in another partition logs it.
    ASSERT_EQ(execute_request(kTokyo, {make_put(make_key(kTokyo, "other"), 0)}, std::string(id)),
              "committed");
    // All replicas must get the row at the same index.
    const ClockPause pause(*cluster_);
    run_for(2s);
    for (const NodeId node : cluster_->get_topology().shards[kTokyo].replicas)
      get_node(node).get_process()->get_worker(kTokyo).get_store(kTokyo).write_row(key,
                                                                                   Value::make_bytes(row));
    cluster_->get_monitor().forget_rows(kTokyo);
  }

  // Virginia executes `retry` again before it learns that Tokyo stores its id.
  void expect_abort_and_then_stored_results(Transaction retry) {
    const SendHandle send = cluster_->submit_transaction(kVirginia, retry);
    ASSERT_THAT(await_answer(send), StartsWith("aborted"));
    EXPECT_EQ(get_provisional_answer(send), "committed 80");
    retry.age = send->final->answer.age;
    const SendHandle resend = cluster_->submit_transaction(kVirginia, retry);
    EXPECT_EQ(await_answer(resend), "committed 90 (duplicate)");
    EXPECT_EQ(get_provisional_answer(resend), "committed 90");
    EXPECT_EQ(read_values({virginia_wallet_, tokyo_wallet_}), "90 110");
  }

  // Submits `payment` again, after a backlog in Virginia has aborted its first send.
  SendHandle resend_after_abort(const Operations& payment) {
    get_node(kVirginia).set_stores_backlogged(true);
    const SendHandle send = submit_transaction(kVirginia, payment, "payment");
    EXPECT_THAT(await_answer(send), StartsWith("aborted"));
    EXPECT_NE(send->final->answer.age, 0U);
    get_node(kVirginia).set_stores_backlogged(false);
    // The backlog has started a handover. The resend is local only once the leader has returned.
    wait_for_new_leader(kVirginia, kVirginia);
    heal_and_settle();
    return cluster_->submit_transaction(kVirginia, {"payment", send->final->answer.age, payment});
  }

  const Operations payment_ = {make_add(tokyo_wallet_, 10), make_debit(virginia_wallet_, 10),
                               make_get(virginia_wallet_)};
};

TEST_F(ProvisionalResults, AreLocalWhateverTheOrderOfOperations) {
  const SendHandle send = submit_transaction(kVirginia, payment_, "payment");
  EXPECT_EQ(await_answer(send), "committed 90");
  EXPECT_EQ(get_provisional_answer(send), "committed 90");
  EXPECT_LT(send->provisional.value().latency, 10ms);
  EXPECT_EQ(await_answer(submit_transaction(kVirginia, payment_, "payment")), "committed 90 (duplicate)");
}

TEST_F(ProvisionalResults, AreLocalIfTheNearestShardStoresTheId) {
  int64_t balance = 100;
  for (const Transaction& transaction : {Transaction{"global", 0, payment_, tokyo_wallet_.partition},
                                         make_scoped_request("scoped", payment_, virginia_wallet_)}) {
    const SendHandle send = cluster_->submit_transaction(kVirginia, transaction);
    const std::string expected = fmt::format("committed {}", balance -= 10);
    EXPECT_EQ(await_answer(send), expected);
    EXPECT_EQ(get_provisional_answer(send), expected);
    EXPECT_LT(send->provisional.value().latency, 10ms);
  }
}

TEST_F(ProvisionalResults, ArriveWithTheDecisionIfTheNearestShardStoresNoId) {
  const Operations deposit = {make_add(tokyo_wallet_, 10), make_get(virginia_wallet_)};
  const SendHandle send = submit_transaction(kVirginia, deposit, "deposit");
  EXPECT_EQ(await_answer(send), "committed 100");
  EXPECT_EQ(get_provisional_answer(send), "committed 100");
  EXPECT_LT(send->provisional.value().latency, kTokyoRoundTrip + 10ms);
}

TEST_F(ProvisionalResults, AreTheStoredOnesForAResendThroughAShardThatIsOnlyRead) {
  const Operations deposit = {make_add(tokyo_wallet_, 10), make_get(virginia_wallet_)};
  for (NodeId gateway = 0; gateway < kSiteCount; ++gateway) {
    const std::string id = fmt::format("deposit-{}", gateway);
    const std::string expected = fmt::format("committed {}", 100 + gateway);
    ASSERT_EQ(await_answer(submit_transaction(gateway, deposit, id)), expected);
    ASSERT_EQ(execute_request(kVirginia, {make_add(virginia_wallet_, 1)}), "committed");
    const SendHandle resend = submit_transaction(kVirginia, deposit, id);
    EXPECT_EQ(await_answer(resend), expected + " (duplicate)");
    EXPECT_EQ(get_provisional_answer(resend), expected);
  }
  // Another request with one of these ids only reads the same partition.
  EXPECT_EQ(
      await_answer(submit_transaction(kVirginia, {make_add(oregon_wallet_, 1), deposit[1]}, "deposit-0")),
      "committed 105");
}

TEST_F(ProvisionalResults, AreLocalForAResendThatStartsInTheNearestShard) {
  const SendHandle resend = resend_after_abort({payment_[1], payment_[2], payment_[0]});
  EXPECT_EQ(await_answer(resend), "committed 90");
  EXPECT_LT(resend->provisional.value().latency, 10ms);
}

TEST_F(ProvisionalResults, ArriveWithTheDecisionForAResendThatStartsInARemoteShard) {
  const SendHandle resend = resend_after_abort(payment_);
  EXPECT_EQ(await_answer(resend), "committed 90");
  EXPECT_EQ(get_provisional_answer(resend), "committed 90");
  EXPECT_LT(resend->provisional.value().latency, kTokyoRoundTrip + 10ms);
}

TEST_F(ProvisionalResults, AreNeverConfirmedWithTheResultsOfAnEarlierSend) {
  ASSERT_NO_FATAL_FAILURE(commit_payment_of_first_release("payment"));
  expect_abort_and_then_stored_results({"payment", 0, payment_});
}

// In these two, the first send leaves no row in Virginia.
TEST_F(ProvisionalResults, AreNeverConfirmedWithTheResultsOfASendWithAnotherScope) {
  ASSERT_EQ(await_answer(cluster_->submit_transaction(
                kVirginia, make_scoped_request("payment", payment_, tokyo_wallet_))),
            "committed 90");
  expect_abort_and_then_stored_results({"payment", 0, payment_, virginia_wallet_.partition});
}

TEST_F(ProvisionalResults, RejectionIsNeverFollowedByTheCommitOfASendWithAnotherScope) {
  Transaction payment =
      make_scoped_request("payment", make_transfer(virginia_wallet_, tokyo_wallet_, 100), tokyo_wallet_);
  ASSERT_EQ(await_answer(cluster_->submit_transaction(kVirginia, payment)), "committed");
  payment.id_scope = IdScope::kGlobal;
  const SendHandle send = cluster_->submit_transaction(kVirginia, payment);
  ASSERT_THAT(await_answer(send), StartsWith("aborted"));
  EXPECT_EQ(get_provisional_answer(send), "rejected below_min at 0");
  payment.age = send->final->answer.age;
  const SendHandle resend = cluster_->submit_transaction(kVirginia, payment);
  EXPECT_EQ(await_answer(resend), "committed (duplicate)");
  EXPECT_EQ(get_provisional_answer(resend), "committed");
}

// Known issue 325. The origin decides for a contended key, and its results are not final before the votes.
TEST_F(ProvisionalResults, ExpectedFailureIfTheLocalKeyIsContended) {
  const Operations payment{make_debit(virginia_wallet_, 1), make_get(virginia_wallet_),
                           make_add(tokyo_wallet_, 1)};
  const auto get_early_answer = [&] {
    const SendHandle send = submit_transaction(kVirginia, payment);
    run_for(20ms);
    std::string answer = get_provisional_answer(send);
    await_answer(send);
    return answer;
  };
  ASSERT_EQ(get_early_answer(), "committed 99");
  run_sends(60, 50ms,
            [&](int /*index*/) { return submit_transaction(kVirginia, {make_get(virginia_wallet_)}); });
  EXPECT_EQ(get_early_answer(), "none");
}

}  // namespace
}  // namespace tideline::sim
