// A transaction that keeps reading with intends_to_write delays each writer by about two round trips at most.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class IntentRenewal : public Scenario {};

TEST_F(IntentRenewal, DoesNotStarveLocalOrRemoteWriters) {
  const Transaction read{.age = 1, .operations = {make_get(tokyo_wallet_)}, .intends_to_write = true};
  std::vector<SendHandle> writes;
  run_sends(160, 50ms, [&](int index) {
    if (index == 10) writes.push_back(submit_transaction(kTokyo, {make_add(tokyo_wallet_, 1)}));
    if (index == 40)
      writes.push_back(submit_transaction(kOregon, make_transfer(oregon_wallet_, tokyo_wallet_, 1)));
    return cluster_->submit_transaction(kTokyo, read);
  });
  EXPECT_THAT(await_answers(writes), Each("committed"));
  EXPECT_LT(get_max_latency(writes), 1500ms);
}

}  // namespace
}  // namespace tideline::sim
