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

}  // namespace
}  // namespace tideline::sim
