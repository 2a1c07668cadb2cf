// A chain of read-modify-writes on one account keeps its rate through changes of its shard.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class HotChainRecovery : public Scenario {
 protected:
  // Credits the merchant from every site, 500 times a second. A fee makes each attempt span three shards.
  std::vector<SendHandle> run_credits(Duration duration, bool has_fee = false) {
    return run_sends(static_cast<int>(duration / 2ms), 2ms, [&](int index) {
      const NodeId gateway = index % kSiteCount;
      Operations operations{make_add(make_key(kSingapore - index % 2, fmt::format("payer{}", ++count_)), -1),
                            make_add(virginia_wallet_, 1), make_get(virginia_wallet_)};
      if (has_fee) operations.push_back(make_add(frankfurt_wallet_, 1));
      return submit_transaction(gateway, operations);
    });
  }
  void expect_commits_within(const std::vector<SendHandle>& sends, Duration max_latency) {
    const std::vector<std::string> answers = await_answers(sends);
    EXPECT_EQ(std::ranges::count_if(answers, [](const auto& text) { return !text.starts_with("committed"); }),
              0);
    EXPECT_LT(get_max_latency(sends).count(), max_latency.count());
  }
  // Raises the rate slowly enough that no queue forms before the account is known to be hot.
  void heat_account() {
    await_answers(run_sends(1000, 2ms, [&](int) {
      return submit_transaction(kVirginia, {make_add(virginia_wallet_, 1), make_get(virginia_wallet_)});
    }));
  }

  int count_ = 0;
};

TEST_F(HotChainRecovery, HandoverAbortsNoCredit) {
  heat_account();
  schedule_task(500ms, [&] { cluster_->request_leader_move(kVirginia, kOregon); });
  schedule_task(2500ms, [&] { cluster_->request_leader_move(kVirginia, kVirginia); });
  expect_commits_within(run_credits(5s), 2s);
}

TEST_F(HotChainRecovery, QueueFromBeforeTheAccountWasHotDrainsAtTheOrigin) {
  expect_commits_within(run_credits(3s), 2s);
}

TEST_F(HotChainRecovery, QueueFromBeforeTheAccountWasHotDrainsAtAParticipant) {
  expect_commits_within(run_credits(3s, /*has_fee=*/true), 2500ms);
}

using AbortedAttempt = Scenario;

TEST_F(AbortedAttempt, LeavesTheLockQueueOfAParticipant) {
  // The decision of this holder is 5 s late, and the waiting attempt ends after about 3 s.
  const LinkFaultId fault = delay_link(kFrankfurt, kTokyo, 5s);
  submit_transaction(kTokyo, {make_put(tokyo_wallet_, 0), make_put(frankfurt_wallet_, 0)});
  run_for(400ms);
  remove_link_fault(fault);
  // The hot key makes Oregon both the origin and the decider.
  await_answers(
      run_sends(100, 5ms, [&](int) { return submit_transaction(kOregon, {make_get(oregon_wallet_)}); }));
  const SendHandle send =
      submit_transaction(kOregon, {make_put(oregon_wallet_, 1), make_put(tokyo_wallet_, 1)});
  run_for(200ms);
  ASSERT_EQ(get_leader_status(kTokyo).waiting_piece_count, 1);
  EXPECT_THAT(await_answer(send), StartsWith("aborted"));
  run_for(200ms);
  ASSERT_EQ(get_leader_status(kTokyo).undecided_prepare_count, 1);
  EXPECT_EQ(get_leader_status(kTokyo).waiting_piece_count, 0);
}

}  // namespace
}  // namespace tideline::sim
