// A shard whose replication is two seconds late still confirms everything, also on its busy keys.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

using LaggingShard = Scenario;

TEST_F(LaggingShard, ReadsAndTransfersOfABusyKeyAreAllConfirmed) {
  add_link_fault({.senders = {kTokyo}, .lane = Lane::kReplication, .delay = 2s});
  std::vector<SendHandle> reads;
  const std::vector<SendHandle> transfers = run_sends(300, 50ms, [&](int index) {
    if (index >= 50 && index % 10 == 0)
      reads.push_back(submit_transaction(kTokyo, {make_get(tokyo_wallet_)}));
    // The lagging shard is the origin of every other transfer.
    return submit_transaction(
        index % 2 == 0 ? kVirginia : kTokyo,
        {make_add(make_key(kVirginia, fmt::format("payer-{}", index)), -1), make_add(tokyo_wallet_, 1)});
  });
  ASSERT_TRUE(get_status(kTokyo, kTokyo).is_lagging);
  EXPECT_THAT(await_answers(reads), Each(StartsWith("committed")));
  EXPECT_THAT(await_answers(transfers), Each("committed"));
}

// The parameter is the number of lagging shards that a read of all five merchants spans. It waits for them
// one after the other, so their lags add up to 2 s.
class WideReadsBesideLag : public Scenario, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(LaggingShardCount, WideReadsBesideLag, testing::Values(1, 2));

TEST_P(WideReadsBesideLag, AreConfirmedAndDelayNoOtherShard) {
  const std::vector<Key> merchants{tokyo_wallet_, frankfurt_wallet_, virginia_wallet_, oregon_wallet_,
                                   singapore_wallet_};
  Operations wide_read;
  for (const int index : {2, 3, 4, 0, 1}) wide_read.push_back(make_get(merchants[index]));
  std::vector<NodeId> lagging_nodes{kTokyo, kFrankfurt};
  lagging_nodes.resize(GetParam());
  add_link_fault({.senders = lagging_nodes, .lane = Lane::kReplication, .delay = 2000ms / GetParam()});
  // On a busy machine, other shards lag a little too.
  add_link_fault({.senders = {kVirginia}, .lane = Lane::kReplication, .delay = 100ms});
  std::vector<SendHandle> reads;
  std::vector<SendHandle> healthy_credits;
  run_sends(1500, 10ms, [&](int index) {
    if (index >= 300 && index % 100 == 0) reads.push_back(submit_transaction(kVirginia, wide_read));
    const Key payer = make_key(kSingapore, fmt::format("payer-{}", index));
    SendHandle credit =
        submit_transaction(kSingapore, {make_add(payer, -1), make_add(merchants[index % 4], 1)});
    if (index % 4 >= GetParam()) healthy_credits.push_back(credit);
    return credit;
  });
  ASSERT_TRUE(get_status(kTokyo, kTokyo).is_lagging);
  EXPECT_THAT(await_answers(reads), Each(StartsWith("committed")));
  EXPECT_THAT(await_answers(healthy_credits), Each("committed"));
  EXPECT_LT(get_max_latency(healthy_credits).count(), Duration(1s + 100ms).count());
}

// The parameter is the site of the wide write's client. Frankfurt lags too if that is at Tokyo.
class WideWritesBesideLag : public Scenario, public testing::WithParamInterface<NodeId> {};
INSTANTIATE_TEST_SUITE_P(Sites, WideWritesBesideLag, testing::Values(kVirginia, kTokyo));

TEST_P(WideWritesBesideLag, LockNoOtherShardWhileTheyWaitForIt) {
  std::vector<NodeId> lagging_nodes{kTokyo};
  if (GetParam() == kTokyo) lagging_nodes.push_back(kFrankfurt);
  add_link_fault({.senders = lagging_nodes, .lane = Lane::kReplication, .delay = 2s});
  run_for(3s);
  const Operations payout{make_debit(tokyo_wallet_, 1), make_add(frankfurt_wallet_, 1),
                          make_add(virginia_wallet_, 1), make_add(oregon_wallet_, 1),
                          make_add(singapore_wallet_, 1)};
  const Operations report{make_get(virginia_wallet_), make_get(oregon_wallet_), make_get(singapore_wallet_),
                          make_stamped_put(tokyo_wallet_.with_item("report/"), 1)};
  const std::array healthy_wallets{std::pair(kVirginia, virginia_wallet_), std::pair(kOregon, oregon_wallet_),
                                   std::pair(kSingapore, singapore_wallet_)};
  for (const Operations& write : {payout, report}) {
    std::vector<SendHandle> writes;
    const std::vector<SendHandle> others = run_sends(50, 100ms, [&](int index) {
      if (index % 10 == 0) writes.push_back(submit_transaction(GetParam(), write));
      const auto& [site, wallet] = healthy_wallets[index % healthy_wallets.size()];
      return submit_transaction(site, {write[0].is_write() ? make_get(wallet) : make_add(wallet, 1)});
    });
    EXPECT_THAT(await_answers(writes), Each(StartsWith("committed")));
    EXPECT_THAT(await_answers(others), Each(StartsWith("committed")));
    EXPECT_LT(get_max_latency(others).count(), Duration(1s).count());
    run_for(3s);
  }
}

TEST_F(LaggingShard, RetryOfAnEarlierWideReadMovesToIt) {
  // The late decision of this transfer aborts the read's attempts until Tokyo lags.
  add_link_fault(
      {.senders = {kSingapore}, .receivers = {kFrankfurt}, .lane = Lane::kTransaction, .delay = 3s});
  submit_transaction(kFrankfurt, {make_add(frankfurt_wallet_, -1), make_add(singapore_wallet_, 1)});
  run_for(1s);
  const SendHandle read = submit_transaction(
      kVirginia, {make_get(virginia_wallet_), make_get(frankfurt_wallet_), make_get(tokyo_wallet_)});
  add_link_fault({.senders = {kTokyo}, .lane = Lane::kReplication, .delay = 2s});
  const auto credits = run_sends(600, 10ms, [&](int index) {
    const Key payer = make_key(kOregon, fmt::format("payer-{}", index));
    submit_transaction(kOregon, {make_add(payer, -1), make_add(tokyo_wallet_, 1)});
    return submit_transaction(kVirginia, {make_add(virginia_wallet_, 1)});
  });
  EXPECT_THAT(await_answer(read), StartsWith("committed"));
  EXPECT_THAT(await_answers(credits), Each("committed"));
  // The attempts of the first 1.5 s may have begun before the lag was known.
  EXPECT_LT(get_max_latency({credits.begin() + 150, credits.end()}).count(), Duration(700ms).count());
}

TEST_F(LaggingShard, WideWritesDelayNeitherAHotChainNorAThirdShard) {
  add_link_fault({.senders = {kTokyo}, .lane = Lane::kReplication, .delay = 2s});
  run_for(3s);
  std::vector<SendHandle> wide_writes;
  std::vector<SendHandle> reads;
  const auto payments = run_sends(1600, 5ms, [&](int index) {
    const Key payer = make_key(kVirginia, fmt::format("payer-{}", index));
    if (index >= 400 && index % 20 == 0) {
      wide_writes.push_back(
          submit_transaction(kVirginia, {make_add(payer, -3), make_get(payer), make_add(tokyo_wallet_, 1),
                                         make_add(singapore_wallet_, 1), make_add(frankfurt_wallet_, 1)}));
      if (index % 100 == 0) reads.push_back(submit_transaction(kFrankfurt, {make_get(frankfurt_wallet_)}));
    }
    return submit_transaction(kOregon, {make_add(make_key(kOregon, fmt::format("payer-{}", index)), -1),
                                        make_add(singapore_wallet_, 1), make_get(singapore_wallet_)});
  });
  EXPECT_THAT(await_answers(wide_writes), Each(StartsWith("committed")));
  for (const SendHandle& send : wide_writes)
    EXPECT_LT(send->provisional.value().latency.count(), Duration(10ms).count());
  for (const std::vector<SendHandle>& sends : {payments, reads}) {
    EXPECT_THAT(await_answers(sends), Each(StartsWith("committed")));
    EXPECT_LT(get_max_latency(sends).count(), Duration(1s).count());
  }
}

TEST_F(LaggingShard, PaymentWithAFeeKeepsItsEarlyProvisionalResults) {
  add_link_fault({.senders = {kTokyo}, .lane = Lane::kReplication, .delay = 2s});
  run_for(3s);
  const SendHandle send =
      submit_transaction(kVirginia, {make_debit(virginia_wallet_, 2), make_get(virginia_wallet_),
                                     make_add(tokyo_wallet_, 1), make_add(oregon_wallet_, 1)});
  run_for(10ms);
  EXPECT_EQ(get_provisional_answer(send), "committed 98");
  EXPECT_EQ(await_answer(send), "committed 98");
}

// Known issue 324. Provisional results need the origin's locks, which last until the lagging shard has voted.
TEST_F(LaggingShard, ExpectedFailureIfTheOriginOfAWideWriteCannotDecide) {
  add_link_fault({.senders = {kTokyo}, .lane = Lane::kReplication, .delay = 2s});
  run_for(3s);
  submit_transaction(kVirginia, {make_debit(virginia_wallet_, 2), make_get(virginia_wallet_),
                                 make_add(tokyo_wallet_, 1), make_add(oregon_wallet_, 1)});
  run_for(10ms);
  const SendHandle read = submit_transaction(kVirginia, {make_get(virginia_wallet_)});
  run_for(1s);
  EXPECT_FALSE(read->is_finished());
}

TEST_F(LaggingShard, BlindWriteThereKeepsItsEarlyProvisionalAnswer) {
  add_link_fault({.senders = {kTokyo}, .lane = Lane::kReplication, .delay = 2s});
  run_for(2s);
  ASSERT_TRUE(get_status(kTokyo, kTokyo).is_lagging);
  const SendHandle send = submit_transaction(
      kVirginia, {make_debit(virginia_wallet_, 1), make_add(oregon_wallet_, 1), make_put(tokyo_wallet_, 1)});
  run_for(10ms);
  EXPECT_EQ(get_provisional_answer(send), "committed");
  EXPECT_EQ(await_answer(send), "committed");
}

}  // namespace
}  // namespace tideline::sim
