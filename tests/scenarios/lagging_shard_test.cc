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

TEST_F(LaggingShard, WideReadsAreConfirmedAndDelayNoOtherShard) {
  const std::vector<Key> merchants{virginia_wallet_, oregon_wallet_, frankfurt_wallet_, tokyo_wallet_};
  Operations wide_read;
  for (const Key& merchant : merchants) wide_read.push_back(make_get(merchant));
  add_link_fault({.senders = {kTokyo}, .lane = Lane::kReplication, .delay = 2s});
  std::vector<SendHandle> reads;
  std::vector<SendHandle> healthy_credits;
  run_sends(1500, 10ms, [&](int index) {
    if (index >= 300 && index % 100 == 0) reads.push_back(submit_transaction(kVirginia, wide_read));
    const Key payer = make_key(kSingapore, fmt::format("payer-{}", index));
    SendHandle credit =
        submit_transaction(kSingapore, {make_add(payer, -1), make_add(merchants[index % 4], 1)});
    if (index % 4 != 3) healthy_credits.push_back(credit);
    return credit;
  });
  ASSERT_TRUE(get_status(kTokyo, kTokyo).is_lagging);
  EXPECT_THAT(await_answers(reads), Each(StartsWith("committed")));
  EXPECT_THAT(await_answers(healthy_credits), Each("committed"));
  EXPECT_LT(get_max_latency(healthy_credits).count(), Duration(1s).count());
}

}  // namespace
}  // namespace tideline::sim
