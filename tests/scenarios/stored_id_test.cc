// A request id that is still stored answers a changed retry, whatever else would end that retry.
#include "scenarios/request_id_scenario.h"

namespace tideline::sim {
namespace {

constexpr Duration kRetention = 10s;

class StoredId : public RequestIdScenario {
 protected:
  uint64_t get_wall_clock(Duration offset = 0s) {
    return (get_node(kVirginia).get_clock().get_true_wall_clock() + offset).count();
  }
  void set_retention() {
    const RetentionPolicy policy{
        .version = 1, .start_clock = get_wall_clock(), .request_id_duration_us = kRetention.count()};
    cluster_->request_retention(kVirginia, {policy});
    run_for(kRetention);
  }
  Transaction make_payment(int64_t amount, uint64_t request_time) const {
    return {.request_id = "payment",
            .operations = make_transfer(virginia_wallet_, tokyo_wallet_, amount),
            .request_time = request_time};
  }
};

TEST_F(StoredId, OutranksADiscardedRejectionOnAnotherShard) {
  ASSERT_EQ(send_once(kOregon, {"payment", 0, make_transfer(oregon_wallet_, tokyo_wallet_, 10)}),
            "committed");
  EXPECT_EQ(send_once(kVirginia, {.request_id = "payment",
                                  .operations = make_transfer(virginia_wallet_, tokyo_wallet_, 500),
                                  .id_partition = virginia_wallet_.partition,
                                  .discards_rejection = true}),
            "id_conflict");
  EXPECT_EQ(get_stored_answer(), "committed");
}

TEST_F(StoredId, OutranksTheExpiryOfAChangedRetry) {
  set_retention();
  const uint64_t request_time = get_wall_clock(-kRetention / 2);
  ASSERT_EQ(send_once(kVirginia, make_payment(10, request_time)), "committed");
  run_for(kRetention / 2 + 1500ms);
  for (const NodeId gateway : {kVirginia, kTokyo}) {
    ASSERT_EQ(send_once(gateway, make_payment(20, request_time)), "id_conflict");
    EXPECT_EQ(get_stored_answer(), "committed");
  }
  run_for(kRetention);
  EXPECT_EQ(send_once(kVirginia, make_payment(20, request_time)), "expired");
}

// After a conflict, the caller would pay again under a new id.
TEST_F(StoredId, OfALaterRequestDoesNotAnswerAnExpiredResend) {
  set_retention();
  const Transaction payment = make_payment(10, get_wall_clock());
  ASSERT_EQ(send_once(kVirginia, payment), "committed");
  run_for(kRetention + 4s);
  ASSERT_EQ(send_once(kVirginia, make_payment(20, get_wall_clock())), "committed");
  EXPECT_EQ(send_once(kVirginia, payment), "expired");
  const RetentionPolicy longer_policy{
      .version = 2, .start_clock = get_wall_clock(), .request_id_duration_us = Duration(1h).count()};
  cluster_->request_retention(kVirginia, {longer_policy});
  run_for(3 * kRetention);
  EXPECT_EQ(send_once(kVirginia, payment), "expired");
}

}  // namespace
}  // namespace tideline::sim
