#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class Clocks : public Scenario {
 protected:
  // Commits a write on each shard, and expects that its stamp has the true time.
  void expect_correct_stamps() {
    for (int site = 0; site < kSiteCount; ++site) {
      const SendHandle send = submit_transaction(site, {make_stamped_put(make_key(site, "log/"), 1)});
      ASSERT_EQ(await_answer(send), "committed");
      const Duration error = Duration(send->final->answer.verdict.stamp.clock) -
                             get_node(site).get_clock().get_true_wall_clock();
      EXPECT_FALSE(is_clock_wrong(error)) << "site " << site << " has an error of " << error.count() << " us";
    }
  }
};

TEST_F(Clocks, JumpsAtTwoSitesDoNotMoveStamps) {
  for (const Duration offset : {1h, -1h}) {
    for (const NodeId node : {kVirginia, kTokyo}) get_node(node).get_clock().set_wall_clock_offset(offset);
    expect_correct_stamps();
    run_for(5s);
    expect_correct_stamps();
  }
}

TEST_F(Clocks, StartWithWrongClocksAtTwoSitesDoesNotMoveStamps) {
  get_node(kVirginia).get_clock().set_wall_clock_offset(1h);
  get_node(kTokyo).get_clock().set_wall_clock_offset(1h);
  restart_all_nodes();
  heal_and_settle();
  expect_correct_stamps();
}

TEST_F(Clocks, AgeFromTheFutureIsReplacedByTheCurrentTime) {
  // An isolated gateway aborts its sends, and the answer has the age for the resend.
  isolate_node(kVirginia);
  run_for(3s);
  const Operations operations = {make_put(virginia_wallet_, 1)};
  const Duration now = get_node(kVirginia).get_clock().get_true_wall_clock();
  for (const auto& [age, expected_age] : {std::pair{now - 1h, now - 1h}, {now + 1h, now}}) {
    const SendHandle send =
        cluster_->submit_transaction(kVirginia, {"id", static_cast<uint64_t>(age.count()), operations});
    ASSERT_THAT(await_answer(send), testing::StartsWith("aborted"));
    EXPECT_LT(std::chrono::abs(Duration(send->final->answer.age) - expected_age), 1min);
  }
}

}  // namespace
}  // namespace tideline::sim
