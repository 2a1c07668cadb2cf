// An attempt that waits for a message of a crashed leader ends when its successor is known, not at a timeout.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

// Virginia is the origin, Oregon a participant and Singapore the decider.
class LostVote : public Scenario {
 protected:
  SendHandle start_transfer() {
    return submit_transaction(kVirginia, {make_add(virginia_wallet_, -2), make_add(oregon_wallet_, 1),
                                          make_add(singapore_wallet_, 1)});
  }
};

TEST_F(LostVote, AttemptIsAbortedSoonAfterTheParticipantsFailover) {
  get_node(kOregon).crash_process();
  const SendHandle transfer = start_transfer();
  wait_for_new_leader(kOregon, kOregon);
  run_for(400ms);
  EXPECT_THAT(get_final_answer(transfer), StartsWith("aborted"));
  EXPECT_EQ(read_values({virginia_wallet_, oregon_wallet_, singapore_wallet_}), "100 100 100");
}

TEST_F(LostVote, ParticipantIsReleasedSoonAfterTheOriginsFailover) {
  block_link(kVirginia, kSingapore);
  start_transfer();
  run_for(50ms);
  get_node(kVirginia).crash_process();
  ASSERT_EQ(get_leader_status(kOregon).undecided_prepare_count, 1);
  wait_for_new_leader(kVirginia, kVirginia);
  run_for(400ms);
  EXPECT_EQ(get_leader_status(kOregon).undecided_prepare_count, 0);
}

TEST_F(LostVote, FailoverOfAnotherShardAbortsNothing) {
  delay_link(kOregon, kSingapore, 2s);
  const SendHandle transfer = start_transfer();
  get_node(kFrankfurt).crash_process();
  EXPECT_EQ(await_answer(transfer), "committed");
}

}  // namespace
}  // namespace tideline::sim
