// A handover aborts no send whose attempts it interrupts.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class ContendedHandover : public Scenario {
 protected:
  // An old transaction locks tokyo_wallet_ for 2 s, so younger attempts lose their conflicts until then.
  void lock_tokyo_wallet() {
    const LinkFaultId fault = delay_link(kTokyo, kFrankfurt, 2s);
    submit_transaction(kTokyo, {make_put(tokyo_wallet_, 0), make_put(frankfurt_wallet_, 0)});
    run_for(20ms);
    remove_link_fault(fault);
    ASSERT_EQ(get_leader_status(kTokyo).undecided_prepare_count, 1);
  }
  void TearDown() override {
    move_leader(kVirginia, kVirginia);
    Scenario::TearDown();
  }
};

// At the step-down, some sends have an open attempt, and the others wait for their retry.
TEST_F(ContendedHandover, AbortsNoSendThatLosesALockConflict) {
  lock_tokyo_wallet();
  const std::vector<SendHandle> sends = run_sends(20, 15ms, [&](int) {
    return submit_transaction(kVirginia, make_transfer(virginia_wallet_, tokyo_wallet_, 1));
  });
  move_leader(kVirginia, kOregon);
  ASSERT_GT(get_counters().retried_attempts, 0);
  EXPECT_THAT(await_answers(sends), Each("committed"));
  EXPECT_EQ(read_values({virginia_wallet_, tokyo_wallet_}), "80 20");
}

TEST_F(ContendedHandover, ResubmittedSendCommitsOnlyWithItsProvisionalResults) {
  lock_tokyo_wallet();
  const auto submit_with_get = [&](Key key) {
    return submit_transaction(kVirginia, {make_get(key), make_add(tokyo_wallet_, 1)});
  };
  const SendHandle unchanged = submit_with_get(virginia_wallet_.with_item("limit"));
  const SendHandle changed = submit_with_get(virginia_wallet_);
  move_leader(kVirginia, kOregon);
  ASSERT_EQ(execute_request(kOregon, {make_put(virginia_wallet_, 7)}), "committed");
  EXPECT_EQ(await_answer(unchanged), "committed absent");
  EXPECT_THAT(await_answer(changed), StartsWith("aborted"));
  EXPECT_EQ(read_values({tokyo_wallet_}), "1");
}

// The decisions go to the old leader, and the answers to the new leader's queries overtake them.
TEST_F(ContendedHandover, AbortsNoCrossShardRead) {
  delay_link(kTokyo, kVirginia, 1s);
  run_for(2s);
  schedule_task(500ms, [&] { cluster_->request_leader_move(kVirginia, kOregon); });
  const std::vector<SendHandle> sends = run_sends(300, 10ms, [&](int index) {
    const std::string name = fmt::format("account-{}", index);
    return submit_transaction(kVirginia,
                              {make_get(make_key(kVirginia, name)), make_get(make_key(kTokyo, name))});
  });
  ASSERT_EQ(cluster_->find_leader(kVirginia), kOregon);
  EXPECT_THAT(await_answers(sends), Each(StartsWith("committed")));
}

}  // namespace
}  // namespace tideline::sim
