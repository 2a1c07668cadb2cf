// Fairness and retries under lock conflicts.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class LockQueue : public Scenario {
 protected:
  static Key make_account(int index) {
    return make_key(index % kSiteCount, fmt::format("account-{}", index));
  }
  static void expect_no_withdrawal(const std::vector<SendHandle>& sends) {
    for (const SendHandle& send : sends) {
      EXPECT_THAT(get_final_answer(send), StartsWith("committed"));
      EXPECT_EQ(get_provisional_answer(send), get_final_answer(send));
    }
  }
};

TEST_F(LockQueue, ReadOfManyBusyAccountsFinishesAndAbortsNoTransfer) {
  constexpr int kAccountCount = 25;
  Operations read;
  for (int index = 0; index < kAccountCount; ++index) read.push_back(make_get(make_account(index)));
  std::vector<SendHandle> reads;
  const auto transfers = run_sends(4000, 2ms, [&](int index) {
    if (index % 1000 == 500) reads.push_back(submit_transaction(index / 1000, read));
    const int payer = environment_.random.draw_integer(0, kAccountCount - 1);
    const int payee = (payer + environment_.random.draw_integer(1, kAccountCount - 1)) % kAccountCount;
    return submit_transaction(payer % kSiteCount,
                              {make_add(make_account(payer), -1), make_add(make_account(payee), 1)});
  });
  await_answers(transfers);
  expect_no_withdrawal(transfers);
  EXPECT_THAT(await_answers(reads), Each(StartsWith("committed")));
  EXPECT_LT(get_max_latency(reads), 1500ms);
  EXPECT_LT(get_max_latency(transfers), 2s);
  EXPECT_GT(get_counters().retried_attempts, 0U);
}

TEST_F(LockQueue, OverlappingReadsOfTwoRegionsAbortNoCredit) {
  std::vector<SendHandle> reads;
  const auto credits = run_sends(3000, 1ms, [&](int index) {
    if (index % 100 == 0)
      reads.push_back(submit_transaction(kVirginia, {make_get(virginia_wallet_), make_get(tokyo_wallet_)}));
    const Key payer = make_key(kOregon, fmt::format("payer-{}", index));
    return submit_transaction(
        kOregon, {make_add(payer, -1), make_add(index % 2 == 0 ? virginia_wallet_ : tokyo_wallet_, 1)});
  });
  await_answers(credits);
  expect_no_withdrawal(credits);
  EXPECT_THAT(await_answers(reads), Each(StartsWith("committed")));
  EXPECT_LT(get_max_latency(credits), 1s);
}

// Each read of one account runs as soon as that account is free. The transfers that have waited behind it
// must not lock the account again before the wide read, which needs all four at once.
TEST_F(LockQueue, ReadsOfSingleAccountsLetNoTransferPassAWideRead) {
  const auto make_payer = [](int index) { return make_key(kVirginia, fmt::format("payer-{}", index % 4)); };
  Operations wide_read{make_get(frankfurt_wallet_), make_get(oregon_wallet_)};
  for (int index = 0; index < 4; ++index) wide_read.push_back(make_get(make_payer(index)));
  std::vector<SendHandle> wide_reads;
  const auto transfers = run_sends(1600, 5ms, [&](int index) {
    // These reads make Tokyo the decider of the transfers.
    submit_transaction(kTokyo, {make_get(tokyo_wallet_)});
    if (index % 3 == 0) submit_transaction(kVirginia, {make_get(make_payer(index))});
    if (index >= 400 && index % 300 == 100) wide_reads.push_back(submit_transaction(kFrankfurt, wide_read));
    const Key payer = make_payer(environment_.random.draw_integer(0, 3));
    return submit_transaction(kVirginia, {make_add(payer, -1), make_add(tokyo_wallet_, 1)});
  });
  EXPECT_THAT(await_answers(wide_reads), Each(StartsWith("committed")));
  EXPECT_LT(get_max_latency(wide_reads).count(), Duration(700ms).count());
  EXPECT_THAT(await_answers(transfers), Each("committed"));
}

TEST_F(LockQueue, ScanIsNotStarvedByStampedPuts) {
  const Key history = virginia_wallet_.with_item("h/");
  SendHandle scan;
  const auto puts = run_sends(400, 5ms, [&](int index) {
    if (index == 100) scan = submit_transaction(kVirginia, {make_scan(history, "h0", 1000)});
    return submit_transaction(kVirginia, {make_stamped_put(history, index), make_add(tokyo_wallet_, 1)});
  });
  EXPECT_THAT(await_answer(scan), StartsWith("committed"));
  EXPECT_LT(scan->final->latency, 400ms);
  EXPECT_THAT(await_answers(puts), Each("committed"));
}

TEST_F(LockQueue, IntentLetsARemoteReadModifyWriteCommitOnAHotKey) {
  constexpr uint64_t kAge = 1;
  std::vector<SendHandle> deposits;
  const auto deposit_until = [&](const std::function<bool()>& condition) {
    for (int count = 0; count < 1000 && !condition(); ++count, run_for(5ms))
      deposits.push_back(submit_transaction(kTokyo, {make_add(tokyo_wallet_, 1)}));
  };
  for (const bool intends_to_write : {false, true}) {
    const SendHandle read = cluster_->submit_transaction(
        kVirginia,
        {.age = kAge, .operations = {make_get(tokyo_wallet_)}, .intends_to_write = intends_to_write});
    deposit_until([&] { return read->provisional.has_value(); });
    const int64_t balance = std::stoll(get_provisional_answer(read).substr(std::strlen("committed ")));
    const SendHandle write = cluster_->submit_transaction(
        kVirginia, {intends_to_write ? "second" : "first",
                    kAge,
                    {make_check_equals(tokyo_wallet_, balance), make_put(tokyo_wallet_, 2 * balance)}});
    deposit_until([&] { return write->is_finished(); });
    EXPECT_EQ(get_final_answer(write), intends_to_write ? "committed" : "rejected check_failed at 0");
  }
  EXPECT_THAT(await_answers(deposits), Each("committed"));
  EXPECT_LT(get_max_latency(deposits), 250ms);
}

TEST_F(LockQueue, AbandonedIntentExpires) {
  cluster_->submit_transaction(kTokyo,
                               {.age = 1, .operations = {make_get(tokyo_wallet_)}, .intends_to_write = true});
  run_for(5ms);
  const SendHandle deposit = submit_transaction(kTokyo, {make_add(tokyo_wallet_, 1)});
  EXPECT_EQ(await_answer(deposit), "committed");
  EXPECT_GT(deposit->final->latency, 500ms);
  EXPECT_LT(deposit->final->latency, 800ms);
}

TEST_F(LockQueue, RetryWithOtherResultsWithdrawsItsProvisionalAnswer) {
  // The reader is older, and holds Tokyo's wallet until its slow decision arrives.
  const LinkFaultId fault = delay_link(kFrankfurt, kTokyo, 300ms);
  const SendHandle reader =
      submit_transaction(kTokyo, {make_get(tokyo_wallet_), make_get(frankfurt_wallet_)});
  run_for(10ms);
  const SendHandle payment =
      submit_transaction(kVirginia, {make_get(virginia_wallet_), make_add(tokyo_wallet_, 1)});
  ASSERT_EQ(await_provisional_answer(payment), "committed 100");
  const SendHandle deposit = submit_transaction(kVirginia, {make_add(virginia_wallet_, 5)});
  EXPECT_EQ(await_answer(payment), "aborted conflict");
  EXPECT_EQ(await_answer(deposit), "committed");
  EXPECT_EQ(await_answer(reader), "committed 100 100");
  remove_link_fault(fault);
  EXPECT_EQ(read_values({virginia_wallet_, tokyo_wallet_}), "105 100");
}

TEST_F(LockQueue, RetryWithOtherResultsCommitsIfTheClientHasDeclinedTheProvisionalAnswer) {
  delay_link(kFrankfurt, kTokyo, 300ms);
  submit_transaction(kTokyo, {make_get(tokyo_wallet_), make_get(frankfurt_wallet_)});
  run_for(10ms);
  const SendHandle payment = cluster_->submit_transaction(
      kVirginia, {"payment", 0, {make_get(virginia_wallet_), make_add(tokyo_wallet_, 1)}}, /*on_update=*/{},
      /*worker_shard=*/std::nullopt, /*client=*/0, /*is_provisional_declined=*/true);
  run_for(5ms);
  submit_transaction(kVirginia, {make_add(virginia_wallet_, 5)});
  EXPECT_EQ(await_answer(payment), "committed 105");
}

}  // namespace
}  // namespace tideline::sim
