// Clients fill slow links with large requests and results, without any fault.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class FullLink : public Scenario {
 protected:
  static constexpr size_t kValueBytes = 500'000;
  static constexpr int kSendCount = 6;

  void configure_cluster(ClusterSpec& spec) override { spec.has_relays = true; }
  void SetUp() override {
    Scenario::SetUp();
    ASSERT_EQ(execute_request(kVirginia, {make_put(document_, std::string(kValueBytes, 'x'))}), "committed");
    add_link_fault({.bytes_per_second = 1'000'000});
    initial_term_ = get_leader_status(kVirginia).term;
  }

  // Sends about three seconds of each link's capacity through each of `gateways`.
  void start_sends(std::initializer_list<NodeId> gateways, const Operations& operations) {
    for (const NodeId gateway : gateways) {
      for (int count = 0; count < kSendCount; ++count)
        sends_.push_back(submit_transaction(gateway, operations));
    }
  }

  void expect_commits_without_election() {
    for (const SendHandle& send : sends_)
      EXPECT_THAT(await_answer(send).substr(0, 40), StartsWith("committed"));
    EXPECT_EQ(get_leader_status(kVirginia).term, initial_term_);
  }

  const Key document_ = make_key(kVirginia, "document");
  std::vector<SendHandle> sends_;
  Term initial_term_ = 0;
};

TEST_F(FullLink, LargeResultsDeposeNoLeader) {
  start_sends({kOregon, kFrankfurt}, {make_get(document_)});
  expect_commits_without_election();
}

TEST_F(FullLink, LargeResultsDelayNoPayment) {
  start_sends({kOregon, kFrankfurt}, {make_get(document_)});
  run_for(200ms);
  const SendHandle payment = submit_transaction(kOregon, {make_add(virginia_wallet_, 1)});
  EXPECT_EQ(await_answer(payment), "committed");
  EXPECT_LT(get_max_latency({payment}), 300ms);
}

// Virginia's heartbeats travel on the same links as its requests to the other two leaders.
TEST_F(FullLink, LargeRequestsDeposeNoLeader) {
  for (const Site shard : {kOregon, kFrankfurt})
    start_sends({kVirginia}, {make_put(make_key(shard, "document"), std::string(kValueBytes, 'y'))});
  expect_commits_without_election();
}

TEST_F(FullLink, RelayedResultsDeposeNoLeader) {
  add_link_fault(
      {.senders = {kVirginia}, .receivers = {kTokyo, kSingapore}, .is_bidirectional = true, .loss_rate = 1});
  run_for(3s);
  start_sends({kTokyo, kSingapore}, {make_get(document_)});
  expect_commits_without_election();
}

}  // namespace
}  // namespace tideline::sim
