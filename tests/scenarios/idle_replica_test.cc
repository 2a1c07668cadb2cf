// A worker does not visit idle replicas between its heartbeats. Each step of a transaction must activate one.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

using IdleReplicas = Scenario;

// The sends start at every phase of the heartbeat, so a step that waited for one would vary their latency.
TEST_F(IdleReplicas, NoStepOfATransactionWaitsForAHeartbeat) {
  for (const Operations& operations :
       {Operations{make_add(virginia_wallet_, 1)}, make_transfer(virginia_wallet_, tokyo_wallet_, 1),
        Operations{make_get(oregon_wallet_), make_get(singapore_wallet_)}}) {
    const std::vector<SendHandle> sends =
        run_sends(14, 1007ms, [&](int /*index*/) { return submit_transaction(kVirginia, operations); });
    EXPECT_THAT(await_answers(sends), Each(StartsWith("committed")));
    const Duration max_latency = get_max_latency(sends);
    for (const SendHandle& send : sends) EXPECT_GT(get_max_latency({send}), max_latency - 10ms);
  }
}

TEST_F(IdleReplicas, FollowerAppliesAnEpochBeforeTheNextHeartbeat) {
  for (int count = 0; count < 14; ++count) {
    const SendHandle send = submit_transaction(kVirginia, {make_add(virginia_wallet_, 1)});
    run_for(5ms);
    const EpochIndex index = get_leader_status(kVirginia).last_index;
    ASSERT_EQ(await_answer(send), "committed");
    EXPECT_GE(get_status(kOregon, kVirginia).applied_index, index);
    run_for(307ms);
  }
}

}  // namespace
}  // namespace tideline::sim
