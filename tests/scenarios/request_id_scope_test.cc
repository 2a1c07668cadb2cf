// Every touched partition is checked for a request id. Every written one stores it, unless its scope is a
// partition.
#include "model/limits.h"
#include "protocol/request_id/stored_row.h"
#include "scenarios/request_id_scenario.h"

namespace tideline::sim {
namespace {

class RequestIdScope : public RequestIdScenario {
 protected:
  const Operations payment_ = make_transfer(virginia_wallet_, tokyo_wallet_, 10);
  const Operations other_payment_ = make_transfer(oregon_wallet_, tokyo_wallet_, 10);
};

TEST_F(RequestIdScope, RetryFromAnotherWalletIsAConflict) {
  ASSERT_EQ(send_once(kVirginia, {"payment", 0, payment_}), "committed");
  expect_conflict(other_payment_, "committed");
  // As a new request, this one would be rejected, and the caller would pay again under a new id.
  expect_conflict(make_transfer(oregon_wallet_, tokyo_wallet_, 1000), "committed");
  EXPECT_EQ(read_values({virginia_wallet_, oregon_wallet_, tokyo_wallet_}), "90 100 110");
  EXPECT_EQ(look_up_id(tokyo_wallet_), "committed (duplicate)");
  EXPECT_EQ(look_up_id(oregon_wallet_), "not_found");
  EXPECT_EQ(send_once(kTokyo, {"payment", 0, payment_}), "committed (duplicate)");
}

TEST_F(RequestIdScope, ConcurrentSendsFromFiveWalletsPayOnce) {
  const Key merchant = make_key(kTokyo, "merchant");
  const auto sends = run_sends(kSiteCount, 0ms, [&](int site) {
    return submit_transaction(site, make_transfer(make_key(site, "wallet"), merchant, 10), "payment");
  });
  const std::vector<std::string> answers = await_answers(sends);
  EXPECT_EQ(std::ranges::count(answers, "committed"), 1);
  EXPECT_EQ(std::ranges::count(answers, "id_conflict"), kSiteCount - 1);
  EXPECT_EQ(read_values({merchant}), "10");
}

TEST_F(RequestIdScope, RejectionIsAnsweredLocallyAndStoredInEveryWrittenPartition) {
  EXPECT_EQ(send_once(kVirginia, {"payment", 0, make_transfer(virginia_wallet_, tokyo_wallet_, 1000)}),
            "rejected below_min at 0");
  EXPECT_EQ(get_provisional_answer(last_send_), "rejected below_min at 0");
  EXPECT_LT(last_send_->provisional.value().latency, 10ms);
  expect_conflict(other_payment_, "rejected below_min at 0");
}

// The first send stores its id only in its first partition, as the first release did.
TEST_F(RequestIdScope, RetryFindsAnIdInAnyPartitionThatItTouches) {
  ASSERT_EQ(send_once(kTokyo, make_scoped_request("payment", {payment_[1], payment_[0]}, tokyo_wallet_)),
            "committed");
  expect_conflict(payment_, "committed");
  expect_conflict({payment_[0], make_get(tokyo_wallet_)}, "committed");
  expect_conflict({other_payment_[0], make_get(tokyo_wallet_)}, "committed");
  EXPECT_EQ(read_values({virginia_wallet_, tokyo_wallet_}), "90 110");
}

// A limit of the design: nothing that the retry touches could know the id.
TEST_F(RequestIdScope, RetryThatTouchesNoPartitionWithTheIdIsAnotherPayment) {
  ASSERT_EQ(send_once(kVirginia, {"payment", 0, payment_}), "committed");
  EXPECT_EQ(send_once(kOregon, {"payment", 0, make_transfer(oregon_wallet_, singapore_wallet_, 10)}),
            "committed");
}

TEST_F(RequestIdScope, PartitionThatIsOnlyReadStoresNoId) {
  for (const Key& payer : {virginia_wallet_, oregon_wallet_})
    EXPECT_EQ(send_once(kTokyo, {"payment", 0, {make_debit(payer, 1), make_get(tokyo_wallet_)}}),
              "committed 100");
}

TEST_F(RequestIdScope, PartitionScopeLetsTwoPayersUseOneId) {
  for (const std::string_view expected : {"committed", "committed (duplicate)"}) {
    EXPECT_EQ(send_once(kTokyo, make_scoped_request("payment", payment_, virginia_wallet_)), expected);
    EXPECT_EQ(send_once(kTokyo, make_scoped_request("payment", other_payment_, oregon_wallet_)), expected);
  }
  EXPECT_EQ(read_values({tokyo_wallet_}), "120");
}

TEST_F(RequestIdScope, ResendIsADuplicateAlthoughAnotherRequestHasTheIdInOneOfItsPartitions) {
  ASSERT_EQ(send_once(kVirginia, make_scoped_request("payment", payment_, virginia_wallet_)), "committed");
  ASSERT_EQ(send_once(kOregon, make_scoped_request("payment", {make_debit(tokyo_wallet_, 1)}, tokyo_wallet_)),
            "committed");
  for (NodeId gateway = 0; gateway < kSiteCount; ++gateway)
    EXPECT_EQ(send_once(gateway, {"payment", 0, payment_}), "committed (duplicate)");
}

TEST_F(RequestIdScope, RetryThatStartsInAnAddedIdPartitionIsAConflict) {
  ASSERT_EQ(send_once(kVirginia, {"payment", 0, payment_}), "committed");
  restart_all_nodes();
  heal_and_settle();
  for (int site = 0; site < kSiteCount; ++site) {
    const Key order = make_key(site, "order");
    expect_conflict({make_get(order), payment_[0], payment_[1]}, "committed", order.partition);
    expect_conflict({make_put(order, 1), make_put(virginia_wallet_, 80)}, "committed", order.partition);
  }
  expect_conflict(other_payment_, "committed", oregon_wallet_.partition);
  expect_conflict(make_transfer(oregon_wallet_, tokyo_wallet_, 1000), "committed", oregon_wallet_.partition);
  expect_conflict({other_payment_[0], make_get(virginia_wallet_)}, "committed", oregon_wallet_.partition);
  EXPECT_EQ(read_values({virginia_wallet_, oregon_wallet_, tokyo_wallet_}), "90 100 110");
}

TEST_F(RequestIdScope, RetryThatChangesItsIdPartitionIsAConflict) {
  ASSERT_EQ(send_once(kVirginia, {"payment", 0, payment_, virginia_wallet_.partition}), "committed");
  for (int site = 0; site < kSiteCount; ++site) {
    const Key order = make_key(site, "order");
    expect_conflict({make_get(order), make_put(virginia_wallet_, 80)}, "committed", order.partition);
    expect_conflict({make_put(order, 1), payment_[0], payment_[1]}, "committed", order.partition);
  }
  expect_conflict({payment_[1], payment_[0]}, "committed", tokyo_wallet_.partition);
  expect_conflict(other_payment_, "committed", oregon_wallet_.partition);
  EXPECT_EQ(read_values({virginia_wallet_, tokyo_wallet_}), "90 110");
}

TEST_F(RequestIdScope, RetryForAnotherOrderIsAConflict) {
  const auto make_payment = [&](const Key& order) {
    return Operations{make_operation(OperationKind::kCheckAbsent, order), payment_[0], payment_[1]};
  };
  const Key first_order = make_key(kOregon, "order-1");
  ASSERT_EQ(send_once(kVirginia, {"payment", 0, make_payment(first_order), first_order.partition}),
            "committed");
  for (int site = 0; site < kSiteCount; ++site) {
    const Key order = make_key(site, "order-2");
    expect_conflict(make_payment(order), "committed", order.partition);
  }
  EXPECT_EQ(read_values({virginia_wallet_, tokyo_wallet_}), "90 110");
}

TEST_F(RequestIdScope, PayeeCannotTakeTheOutcomeOfItsPayerForItsOwn) {
  ASSERT_EQ(send_once(kVirginia, {"payment", 0, payment_, virginia_wallet_.partition}), "committed");
  expect_conflict(make_transfer(tokyo_wallet_, oregon_wallet_, 1), "committed", tokyo_wallet_.partition);
  EXPECT_EQ(get_conflict_partition(last_send_->final->answer.verdict), "");
  EXPECT_EQ(look_up_id(tokyo_wallet_), "not_found");
}

// The library of 2334fa5 would report the outcome of the outer conflict as that of its own call.
TEST_F(RequestIdScope, InteractiveTransactionGetsAnOutcomeOutsideItsIdPartitionInASecondConflict) {
  ASSERT_EQ(send_once(kVirginia, {"payment", 0, payment_}), "committed");
  const Key guard = oregon_wallet_.with_item("\xFFtideline/request/payment");
  const Operations commit = {make_operation(OperationKind::kCheckAbsent, guard), other_payment_[0],
                             payment_[1]};
  for (int run = 0; run < 2; ++run) {
    ASSERT_EQ(send_once(kOregon, {"payment", 0, commit, guard.partition}), "id_conflict");
    const Verdict nested = get_stored_verdict(last_send_->final->answer.verdict);
    ASSERT_EQ(nested.outcome, Outcome::kIdConflict);
    EXPECT_EQ(get_stored_verdict(nested).outcome, Outcome::kCommitted);
  }
}

TEST_F(RequestIdScope, GlobalIdStopsARetryThatDeclaresThePartitionScope) {
  ASSERT_EQ(send_once(kVirginia, {"payment", 0, payment_}), "committed");
  for (NodeId gateway = 0; gateway < kSiteCount; ++gateway) {
    EXPECT_EQ(send_once(gateway, make_scoped_request("payment", payment_, singapore_wallet_)),
              "committed (duplicate)");
    EXPECT_EQ(send_once(gateway, make_scoped_request("payment", other_payment_, oregon_wallet_)),
              "id_conflict");
  }
  EXPECT_EQ(read_values({tokyo_wallet_}), "110");
}

class RequestIdScopeWithSmallMemory : public RequestIdScope {
  void configure_cluster(ClusterSpec& spec) override {
    RequestIdScope::configure_cluster(spec);
    spec.options.memory_limits.retained_result_bytes = 64 << 10;
    // Every stored row needs the overdraft permit.
    spec.options.memory_limits.loaded_value_bytes = spec.options.memory_limits.guaranteed_load_bytes = 0;
  }
};

TEST_F(RequestIdScopeWithSmallMemory, ConflictIsAnsweredAlthoughItsResultsFillThePool) {
  const Key document = virginia_wallet_.with_item("document");
  ASSERT_EQ(execute_request(kVirginia, {make_put(document, std::string(200 << 10, 'd'))}), "committed");
  const auto send_payment = [&](int64_t amount) {
    const Operations payment = {make_get(document), make_add(tokyo_wallet_, amount)};
    return send_once(kVirginia, {"payment", 0, payment, oregon_wallet_.partition}).substr(0, 32);
  };
  ASSERT_THAT(send_payment(1), StartsWith("committed"));
  run_for(1s);
  EXPECT_EQ(send_payment(2), "id_conflict");
}

TEST_F(RequestIdScope, PayersWithTheirOwnIdPartitionsPayEachOtherUnderOneId) {
  const Key stock = virginia_wallet_.with_item("stock");
  const std::vector<Operations> payments = {
      payment_,
      make_transfer(tokyo_wallet_, virginia_wallet_, 1),
      {make_debit(oregon_wallet_, 2), make_add(virginia_wallet_, 2), make_add(stock, -1)},
      {make_put(singapore_wallet_, 96), make_put(virginia_wallet_, 97)}};
  for (const std::string_view expected : {"committed", "committed (duplicate)"}) {
    for (const Operations& payment : payments)
      EXPECT_EQ(send_once(kVirginia, make_scoped_request("payment", payment, {payment[0].partition})),
                expected);
  }
  EXPECT_EQ(read_values({virginia_wallet_, tokyo_wallet_, stock}), "97 109 -1");
}

TEST_F(RequestIdScope, IdPartitionOutranksAnotherRequestInATouchedPartition) {
  const Operations payment = {payment_[0], make_check_equals(tokyo_wallet_, 100)};
  ASSERT_EQ(send_once(kVirginia, {"payment", 0, payment, virginia_wallet_.partition}), "committed");
  ASSERT_EQ(send_once(kOregon, {"payment", 0, make_transfer(oregon_wallet_, tokyo_wallet_, 1000)}),
            "rejected below_min at 0");
  expect_conflict(make_transfer(virginia_wallet_, tokyo_wallet_, 5), "committed", virginia_wallet_.partition);
  expect_conflict({payment_[1], payment_[0]}, "committed", virginia_wallet_.partition);
  for (NodeId gateway = 0; gateway < kSiteCount; ++gateway)
    EXPECT_EQ(send_once(gateway, {"payment", 0, payment, virginia_wallet_.partition}),
              "committed (duplicate)");
}

TEST_F(RequestIdScope, DelayedFirstSendFindsARetryThatHasAddedAnIdPartition) {
  const Key order = make_key(kFrankfurt, "order");
  const std::string id(kMaxRequestIdBytes, 'x');
  ASSERT_EQ(send_once(kOregon, {id, 0, {make_get(order), other_payment_[0], payment_[1]}, order.partition}),
            "committed absent");
  restart_all_nodes();
  heal_and_settle();
  for (NodeId gateway = 0; gateway < kSiteCount; ++gateway) {
    ASSERT_EQ(send_once(gateway, {id, 0, payment_}), "id_conflict");
    EXPECT_EQ(get_stored_answer(), "committed absent");
  }
  EXPECT_EQ(read_values({virginia_wallet_, oregon_wallet_, tokyo_wallet_}), "100 90 110");
}

TEST_F(RequestIdScope, PayersWithThePartitionScopeMayStartAtTheShop) {
  const Operation credit = payment_[1];
  for (const Key& payer : {virginia_wallet_, oregon_wallet_}) {
    EXPECT_EQ(send_once(kTokyo, make_scoped_request("payment", {credit, make_debit(payer, 10)}, payer)),
              "committed");
    EXPECT_EQ(look_up_id(payer), "committed (duplicate)");
  }
  EXPECT_EQ(look_up_id(tokyo_wallet_), "not_found");
  EXPECT_EQ(read_values({virginia_wallet_, oregon_wallet_, tokyo_wallet_}), "90 90 120");
}

TEST_F(RequestIdScope, LargeResultsAreNotCopiedToEveryPartition) {
  const Key document = virginia_wallet_.with_item("document");
  const std::string value(kMaxCopiedResultBytes / 8, 'x');
  const std::string expected = "committed '" + value + "'";
  ASSERT_EQ(execute_request(kVirginia, {make_put(document, value)}), "committed");
  Operations operations = {make_get(document), make_debit(oregon_wallet_, 1)};
  for (int index = 0; index < 60; ++index)
    operations.push_back(make_add(make_key(index % kSiteCount, fmt::format("payee-{}", index)), 1));
  ASSERT_TRUE(send_once(kVirginia, {"payment", 0, operations}) == expected);
  restart_all_nodes();
  heal_and_settle();
  EXPECT_TRUE(look_up_id(document) == expected + " (duplicate)");
  for (const Site site : {kVirginia, kOregon, kFrankfurt, kTokyo, kSingapore}) {
    const Key payee = make_key(site, fmt::format("payee-{}", static_cast<int>(site)));
    EXPECT_EQ(look_up_id(payee).substr(0, 32), "committed (duplicate)");
    EXPECT_EQ(read_values({payee}), "1");
    // id_partition supplies the results that the first partition lacks.
    EXPECT_EQ(
        send_once(site,
                  {"payment", 0, {make_add(payee, 1), make_debit(oregon_wallet_, 1)}, document.partition}),
        "id_conflict");
    EXPECT_TRUE(get_stored_answer() == expected);
  }
}

class UncachedRequestIds : public RequestIdScope {
 protected:
  void configure_cluster(ClusterSpec& spec) override { spec.disk.cache_miss_rate = 1; }
};

// One read at a time would exceed the lock timeout.
TEST_F(UncachedRequestIds, IdIsCheckedInTheMaximumNumberOfPartitions) {
  Operations puts;
  for (size_t index = 0; index < kMaxOperationCount; ++index)
    puts.push_back(make_put(make_key(kOregon, fmt::format("payee-{}", index)), 1));
  ASSERT_EQ(send_once(kOregon, {"payment", 0, puts}), "committed");
  expect_conflict({puts[kMaxOperationCount / 2]}, "committed");
}

TEST_F(UncachedRequestIds, PayerIgnoresOtherPayersInTheMaximumNumberOfPartitions) {
  Operations payout(1);
  for (size_t index = 1; index < kMaxOperationCount; ++index)
    payout.push_back(make_add(make_key(kOregon, fmt::format("payee-{}", index)), 1));
  for (const std::string_view payer : {"first", "second"}) {
    payout[0] = make_add(make_key(kOregon, payer), -1);
    ASSERT_EQ(send_once(kOregon, make_scoped_request("payment", payout, {payout[0].partition})), "committed");
    restart_all_nodes();
    heal_and_settle();
  }
}

TEST_F(UncachedRequestIds, TransferReadsOneRequestRowInEachPartition) {
  run_for(1s);
  const uint64_t read_count = get_counters().store_reads;
  ASSERT_EQ(
      send_once(kVirginia, {"payment", 0, {make_put(virginia_wallet_, 90), make_put(tokyo_wallet_, 110)}}),
      "committed");
  EXPECT_EQ(get_counters().store_reads - read_count, 2);
}

}  // namespace
}  // namespace tideline::sim
