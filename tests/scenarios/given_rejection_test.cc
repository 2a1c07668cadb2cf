// A send with Transaction::reject_reason stores that rejection, whatever its operations would do.
#include "scenarios/request_id_scenario.h"

namespace tideline::sim {
namespace {

class GivenRejection : public RequestIdScenario {
 protected:
  const Operations payment_ = make_transfer(virginia_wallet_, tokyo_wallet_, 10);
};

TEST_F(GivenRejection, IsStoredInEveryPartitionThroughEveryGateway) {
  const Key order = make_key(kFrankfurt, "order");
  for (int index = 0; index < 2 * kSiteCount; ++index) {
    const std::string id = fmt::format("payment-{}", index);
    const bool has_id_partition = index >= kSiteCount;
    const Transaction payment{id, 0, payment_, has_id_partition ? order.partition : std::string_view()};
    Transaction rejection = payment;
    rejection.reject_reason = RejectReason::kAboveMax;
    rejection.failed_operation = 1;
    const std::string expected = format_answer({.is_final = true,
                                                .verdict = {.outcome = Outcome::kRejected,
                                                            .reject_reason = RejectReason::kAboveMax,
                                                            .failed_operation = 1}});
    EXPECT_EQ(send_once(index % kSiteCount, rejection), expected);
    EXPECT_EQ(send_once(kOregon, payment), expected + " (duplicate)");
    for (const Key& key : {virginia_wallet_, has_id_partition ? order : tokyo_wallet_})
      EXPECT_EQ(send_once(kOregon, {.operations = {make_look_up(key, id)}}), expected + " (duplicate)");
  }
  EXPECT_EQ(read_values({virginia_wallet_, tokyo_wallet_}), "100 100");
}

TEST_F(GivenRejection, YieldsToAStoredOutcome) {
  ASSERT_EQ(send_once(kVirginia, {"payment", 0, payment_}), "committed");
  for (NodeId gateway = 0; gateway < kSiteCount; ++gateway) {
    Transaction rejection{
        .request_id = "payment", .operations = payment_, .reject_reason = RejectReason::kBelowMin};
    EXPECT_EQ(send_once(gateway, rejection), "committed (duplicate)");
    rejection.operations = make_transfer(oregon_wallet_, tokyo_wallet_, 10);
    EXPECT_EQ(send_once(gateway, rejection), "id_conflict");
  }
}

}  // namespace
}  // namespace tideline::sim
