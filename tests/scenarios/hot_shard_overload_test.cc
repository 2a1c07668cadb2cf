// A worker with a standing queue of pieces makes the origins refuse a share of the sends for its busiest
// shard.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class HotShardOverload : public Scenario {
 protected:
  // Sends 5,000 credits a second from Virginia to Oregon, whose worker reports `input_delay`.
  std::vector<SendHandle> send_credits(int count, Duration input_delay) {
    return run_sends(count, 200us, [&](int index) {
      get_node(kOregon).get_process()->post_input(
          kOregon, [input_delay](Worker& worker) { worker.set_input_delay(input_delay); });
      return submit_transaction(kVirginia, {make_add(make_key(kVirginia, fmt::format("payer-{}", index)), -1),
                                            make_add(oregon_wallet_, 1)});
    });
  }
};

TEST_F(HotShardOverload, OriginRefusesSendsBeforeAnyProvisionalAnswerUntilTheQueueIsGone) {
  const std::vector<SendHandle> credits = send_credits(2500, 200ms);
  const std::vector<SendHandle> others = run_sends(20, 1ms, [&](int) {
    return submit_transaction(kVirginia, {make_add(virginia_wallet_, 1), make_add(tokyo_wallet_, 1)});
  });
  EXPECT_THAT(await_answers(others), Each("committed"));
  int committed_count = 0;
  for (const SendHandle& credit : credits) {
    if (await_answer(credit) == "committed") {
      ++committed_count;
    } else {
      EXPECT_THAT(get_final_answer(credit), StartsWith("aborted overloaded"));
      EXPECT_EQ(get_provisional_answer(credit), "none");
    }
  }
  EXPECT_GT(committed_count, 1250);
  EXPECT_LT(committed_count, 2400);
  EXPECT_EQ(read_values({oregon_wallet_}), std::to_string(100 + committed_count));

  run_for(300ms);
  EXPECT_THAT(await_answers(send_credits(1000, 0ms)), Each("committed"));
}

}  // namespace
}  // namespace tideline::sim
