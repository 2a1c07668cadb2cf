// A request id takes effect once, and keeps its first outcome.
#include <future>

#include "system/system_fixture.h"

namespace tideline {
namespace {

using RequestIdTest = SystemTest;

TEST_F(RequestIdTest, TransferWithLostReplyIsAppliedOnce) {
  start_cluster();
  ASSERT_THAT(execute_at(kVirginia, make_deposit("virginia/alice", 100)), is_committed());
  const client::Transaction transfer =
      make_transfer("virginia/alice", "tokyo/bob", 30).get("tokyo/bob", "balance");
  // The client ignores the reply, and learns nothing from this send.
  get_client(kVirginia).submit(transfer, {}, {"transfer-1", kTimeout});
  wait_until("the transfer is confirmed", [&] { return read_balance(kTokyo, "tokyo/bob") == 30; });
  cluster_->kill_node(kVirginia, InFlightData::kDrop);

  auto concurrent_resend = std::async([&] { return execute_at(kSingapore, transfer, "transfer-1"); });
  std::vector<client::Result> results = {execute_at(kOregon, transfer, "transfer-1"),
                                         concurrent_resend.get()};
  cluster_->kill_nodes(cluster_->find_nodes("all"), InFlightData::kDrop);
  heal_cluster();
  results.push_back(execute_at(kFrankfurt, transfer, "transfer-1"));
  results.push_back(get_client(kTokyo).look_up("virginia/alice", "transfer-1", {.timeout = kTimeout}));

  for (const client::Result& result : results) {
    ASSERT_THAT(result, is_committed());
    EXPECT_EQ(result.stamp, results.front().stamp);
    EXPECT_EQ(result.get_value(2).integer, 30);
  }
  EXPECT_EQ(read_balance(kOregon, "virginia/alice"), 70);
  EXPECT_EQ(read_balance(kOregon, "tokyo/bob"), 30);
}

TEST_F(RequestIdTest, CutOffLeaderReportsNoFalseAbort) {
  start_cluster();
  // The followers receive the deposit, but the leader never hears their acknowledgements.
  cluster_->set_link_fault(cluster_->find_nodes("all"), {kVirginia}, {.is_cut = true},
                           LinkDirection::kOneWay);
  const client::Transaction deposit = make_deposit("virginia/alice", 5);
  const client::Result first = get_client(kVirginia).execute(deposit, {"deposit-1", kObservationTime, false});
  EXPECT_THAT(first, HasOutcome(client::Outcome::kUnknown));
  cluster_->isolate_nodes({kVirginia});
  wait_for_new_leader(find_shard("virginia/alice"), kVirginia);
  heal_cluster();

  const client::Result resend = execute_at(kTokyo, deposit, "deposit-1");
  EXPECT_THAT(resend, is_committed());
  EXPECT_FALSE(first.counts.abort_count == 1 && resend.is_duplicate && resend.counts.send_count == 1);
  EXPECT_EQ(read_balance(kVirginia, "virginia/alice"), 5);
}

TEST_F(RequestIdTest, RejectionIsPermanentAndChangedPayloadIsRefused) {
  start_cluster();
  const client::Transaction transfer = make_transfer("virginia/alice", "tokyo/bob", 30);
  EXPECT_THAT(execute_at(kVirginia, transfer, "rejected"), HasOutcome(client::Outcome::kRejected));
  ASSERT_THAT(execute_at(kVirginia, make_deposit("virginia/alice", 100)), is_committed());
  ASSERT_THAT(execute_at(kVirginia, transfer, "committed"), is_committed());
  cluster_->kill_node(kVirginia);

  const client::Result resend = execute_at(kTokyo, transfer, "rejected");
  EXPECT_THAT(resend, HasOutcome(client::Outcome::kRejected));
  EXPECT_EQ(resend.reject_reason, client::RejectReason::kBelowMin);
  EXPECT_THAT(execute_at(kTokyo, make_transfer("virginia/alice", "tokyo/bob", 31), "committed"),
              HasOutcome(client::Outcome::kIdConflict));
  EXPECT_EQ(read_balance(kTokyo, "virginia/alice"), 70);
  EXPECT_EQ(read_balance(kTokyo, "tokyo/bob"), 30);
  heal_cluster();
}

}  // namespace
}  // namespace tideline
