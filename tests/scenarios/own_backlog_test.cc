// On an idle cluster, the bytes of a transaction do not get that transaction refused.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class OwnBacklog : public Scenario {
 protected:
  static constexpr size_t kValueBytes = 600 << 10;

  void configure_cluster(ClusterSpec& spec) override { spec.options.max_unconfirmed_bytes = 256 << 10; }

  const std::string value_ = std::string(kValueBytes, 'x');
};

TEST_F(OwnBacklog, OriginThatDecidesCommitsALargeTransaction) {
  // Frequent reads make the origin the decider.
  await_answers(
      run_sends(200, 10ms, [&](int) { return submit_transaction(kVirginia, {make_get(virginia_wallet_)}); }));
  EXPECT_EQ(await_answer(submit_transaction(
                kVirginia, {make_put(virginia_wallet_, value_), make_add(tokyo_wallet_, 1)})),
            "committed");
}

TEST_F(OwnBacklog, DeciderCommitsALargeWriteAfterLargeVotes) {
  ASSERT_EQ(execute_request(kVirginia, {make_put(virginia_wallet_, value_)}), "committed");
  run_for(1s);
  const SendHandle send =
      submit_transaction(kVirginia, {make_get(virginia_wallet_), make_put(tokyo_wallet_, value_)});
  EXPECT_THAT(await_answer(send).substr(0, 32), StartsWith("committed"));
}

}  // namespace
}  // namespace tideline::sim
