// Where a request id is stored, and which retries it recognizes.
#include "scenarios/request_id_scenario.h"

namespace tideline::sim {
namespace {

class RequestId : public RequestIdScenario {
 protected:
  std::string read_wallets() { return read_values({virginia_wallet_, tokyo_wallet_}); }

  const Operation debit_ = make_debit(virginia_wallet_, 100);
  const Operation credit_ = make_add(tokyo_wallet_, 100);
};

TEST_F(RequestId, ChangedRetryGetsAConflictWithTheStoredOutcomeThroughEveryGateway) {
  const Operation get = make_get(oregon_wallet_);
  ASSERT_EQ(send_once(kVirginia, {"payment", 0, {credit_, debit_, get}}), "committed 100");
  // The payment has spent the funds, and the second check fails, so both would be rejected as new requests.
  for (const Operations& operations :
       {Operations{debit_, credit_}, Operations{make_check_equals(frankfurt_wallet_, 100), credit_, debit_},
        Operations{make_check_equals(frankfurt_wallet_, 0), debit_, credit_}}) {
    for (NodeId gateway = 0; gateway < kSiteCount; ++gateway) {
      EXPECT_EQ(send_once(gateway, {"payment", 0, operations}), "id_conflict");
      EXPECT_EQ(get_stored_answer(), "committed 100");
    }
  }
  for (NodeId gateway = 0; gateway < kSiteCount; ++gateway)
    EXPECT_EQ(send_once(gateway, {"payment", 0, {credit_, debit_, get}}), "committed 100 (duplicate)");
  EXPECT_EQ(read_wallets(), "0 200");
}

TEST_F(RequestId, FirstPartitionAndWrittenPartitionBothAnswerALookUp) {
  ASSERT_EQ(send_once(kTokyo, {"payment", 0, {credit_, debit_}}), "committed");
  for (const Key& key : {tokyo_wallet_, virginia_wallet_})
    EXPECT_EQ(send_once(kOregon, {.operations = {make_look_up(key, "payment")}}), "committed (duplicate)");
}

TEST_F(RequestId, RejectionAtTheOriginIsAlsoStoredInTheOtherWrittenPartition) {
  ASSERT_EQ(send_once(kFrankfurt, {"payment", 0, {make_check_equals(frankfurt_wallet_, 0), debit_, credit_}}),
            "rejected check_failed at 0");
  EXPECT_EQ(send_once(kVirginia, {"payment", 0, {debit_, credit_}}), "id_conflict");
  EXPECT_EQ(get_stored_answer(), "rejected check_failed at 0");
  EXPECT_EQ(read_wallets(), "100 100");
}

TEST_F(RequestId, IdPartitionRecognizesARetryThatDebitsAnotherAccount) {
  const std::string_view ledger = singapore_wallet_.partition;
  ASSERT_EQ(send_once(kVirginia, {"payment", 0, {debit_, credit_}, ledger}), "committed");
  EXPECT_EQ(send_once(kOregon, {"payment", 0, {make_debit(oregon_wallet_, 100), credit_}, ledger}),
            "id_conflict");
  // It is not part of the digest.
  EXPECT_EQ(send_once(kVirginia, {"payment", 0, {debit_, credit_}}), "committed (duplicate)");
  EXPECT_EQ(read_wallets(), "0 200");
}

TEST_F(RequestId, DiscardedRejectionLeavesTheIdFree) {
  for (const Key& checked_key : {virginia_wallet_, oregon_wallet_, tokyo_wallet_}) {
    EXPECT_EQ(
        send_once(kVirginia, {"payment", 0, {credit_, debit_, make_check_equals(checked_key, 5)}, {}, true}),
        "rejected check_failed at 2");
  }
  EXPECT_EQ(send_once(kVirginia, {"payment", 0, {debit_, make_check_equals(virginia_wallet_, 1)}, {}, true}),
            "rejected check_failed at 1");
  EXPECT_EQ(send_once(kVirginia, {"payment", 0, {debit_, credit_}, {}, true}), "committed");
  EXPECT_EQ(send_once(kTokyo, {"payment", 0, {make_check_equals(tokyo_wallet_, 0), debit_}, {}, true}),
            "id_conflict");
  EXPECT_EQ(read_wallets(), "0 200");
}

TEST_F(RequestId, OrderOfOperationsDoesNotChangeTheLatency) {
  const Operation debit = make_debit(virginia_wallet_, 1);
  ASSERT_EQ(send_once(kVirginia, {"debit-first", 0, {debit, credit_}}), "committed");
  const Duration latency = last_send_->final->latency;
  ASSERT_EQ(send_once(kVirginia, {"credit-first", 0, {credit_, debit}}), "committed");
  EXPECT_LT(last_send_->final->latency, latency + 10ms);
  EXPECT_LT(last_send_->provisional.value().latency, 10ms);
}

}  // namespace
}  // namespace tideline::sim
