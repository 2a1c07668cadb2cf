// A full disk does not keep a resend from its stored outcome.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class FullDiskResend : public Scenario {};

TEST_F(FullDiskResend, OriginWithoutTheIdAsksTheShardThatStoresIt) {
  // With this id_partition, the payee's shard stores nothing, as in earlier releases.
  const Transaction payment{"stored", 0, make_transfer(virginia_wallet_, tokyo_wallet_, 1),
                            virginia_wallet_.partition};
  const Transaction new_payment{"new", 0, payment.operations};
  ASSERT_EQ(await_answer(cluster_->submit_transaction(kVirginia, payment)), "committed");
  for (const DiskSpace space : {DiskSpace::kLow, DiskSpace::kExhausted}) {
    cluster_->set_disk_space(kFrankfurt, space);
    run_for(500ms);
    for (NodeId gateway = 0; gateway < kSiteCount; ++gateway) {
      EXPECT_EQ(await_answer(cluster_->submit_transaction(gateway, payment)), "committed (duplicate)");
      const SendHandle refused = cluster_->submit_transaction(gateway, new_payment);
      EXPECT_THAT(await_answer(refused), StartsWith("aborted overloaded"));
      EXPECT_EQ(refused->final->answer.verdict.cause, Cause::kDiskFull);
      EXPECT_EQ(get_provisional_answer(refused), "none");
    }
  }
  cluster_->set_disk_space(kFrankfurt, DiskSpace::kSufficient);
  run_for(500ms);
  EXPECT_EQ(await_answer(cluster_->submit_transaction(kTokyo, new_payment)), "committed");
  EXPECT_EQ(read_values({virginia_wallet_, tokyo_wallet_}), "98 102");
}

}  // namespace
}  // namespace tideline::sim
