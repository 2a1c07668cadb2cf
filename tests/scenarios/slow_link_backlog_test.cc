// A backlog that takes longer than any timeout to cross a slow link still gets across.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class SlowLinkBacklog : public Scenario {
 protected:
  // Epochs are compressed, so the bytes are random.
  std::string draw_value() {
    std::string value(1'000'000, 0);
    for (char& byte : value) byte = static_cast<char>(environment_.random.draw_bits());
    return value;
  }
  SendHandle submit_large_put(int index = 0) {
    const Key key = make_key(kVirginia, fmt::format("document-{}", index));
    return submit_transaction(kVirginia, {make_put(key, draw_value())});
  }
  void limit_links_of_virginia(uint64_t bytes_per_second) {
    add_link_fault({.senders = {kVirginia}, .bytes_per_second = bytes_per_second});
  }
};

TEST_F(SlowLinkBacklog, LeaderWithOneFollowerWaitsForALargeEpoch) {
  get_node(kFrankfurt).crash_process();
  limit_links_of_virginia(40'000);
  const Term term = get_leader_status(kVirginia).term;
  submit_large_put();
  run_for(45s);
  EXPECT_EQ(get_status(kVirginia, kVirginia).term, term);
  EXPECT_EQ(await_answer(submit_transaction(kVirginia, {make_add(virginia_wallet_, 1)})), "committed");
}

TEST_F(SlowLinkBacklog, LeadersAllowMoreTimeAfterEachStepDown) {
  add_link_fault({.lane = Lane::kReplication, .bytes_per_second = 40'000});
  // The client resends, so the epoch returns even if a leader without it is elected.
  const Operations operations{make_put(virginia_wallet_.with_item("document"), draw_value())};
  std::string answer;
  for (int send_count = 0; send_count < 40 && !answer.starts_with("committed"); ++send_count)
    answer = await_answer(submit_transaction(kVirginia, operations, "document"));
  EXPECT_THAT(answer, StartsWith("committed"));
}

TEST_F(SlowLinkBacklog, LeaderWhoseFollowersDoBetterNeverWaitsLonger) {
  add_link_fault({.senders = {kVirginia}, .lane = Lane::kReplication, .loss_rate = 1});
  for (int term_count = 0; term_count < 3; ++term_count) {
    wait_until([&] { return cluster_->find_leader(kVirginia) == kVirginia; }, 2min);
    wait_until([&] { return cluster_->find_leader(kVirginia) != kVirginia; }, 20s);
    wait_for_new_leader(kVirginia, kVirginia);
  }
}

TEST_F(SlowLinkBacklog, CatchUpInANewTermDeposesNoLeader) {
  get_node(kOregon).crash_process();
  for (int index = 0; index < 12; ++index) ASSERT_EQ(await_answer(submit_large_put(index)), "committed");
  run_for(1s);
  get_node(kFrankfurt).crash_process();
  get_node(kVirginia).crash_process();
  limit_links_of_virginia(500'000);
  get_node(kVirginia).start_process();
  get_node(kOregon).start_process();
  wait_until([&] { return cluster_->find_leader(kVirginia) == kVirginia; });
  const Term term = get_leader_status(kVirginia).term;
  run_for(40s);
  EXPECT_EQ(get_status(kVirginia, kVirginia).term, term);
  EXPECT_EQ(await_answer(submit_transaction(kVirginia, {make_add(virginia_wallet_, 1)})), "committed");
}

// The parameters are the number of small epochs that precede the large one, and an extra delay of the link in
// milliseconds, which shifts the acknowledgements against the heartbeats.
class SlowCatchUp : public SlowLinkBacklog, public testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  void configure_cluster(ClusterSpec& spec) override { spec.disk.truncation_rate = 0; }
};

TEST_P(SlowCatchUp, LaterEpochsDoNotKeepOvertakingTheLastMissedOne) {
  get_node(kOregon).crash_process();
  const auto [small_epoch_count, delay_ms] = GetParam();
  run_for(small_epoch_count * 100ms);
  ASSERT_EQ(await_answer(submit_large_put()), "committed");
  run_for(1s);
  add_link_fault(
      {.senders = {kVirginia}, .receivers = {kOregon}, .delay = delay_ms * 1ms, .bytes_per_second = 200'000});
  int copy_count = 0;
  cluster_->get_observers().on_frame = [&](NodeId /*sender*/, NodeId receiver, std::string_view frame,
                                           std::string_view /*packet*/) {
    copy_count += receiver == kOregon && frame.size() >= 1'000'000;
  };
  get_node(kOregon).start_process();
  run_for(40s);
  cluster_->get_observers().on_frame = nullptr;
  EXPECT_THAT(copy_count, testing::AnyOf(1, 2));
  EXPECT_GE(get_status(kOregon, kVirginia).last_index + 5, get_leader_status(kVirginia).last_index);
}

INSTANTIATE_TEST_SUITE_P(Timings, SlowCatchUp,
                         testing::Combine(testing::Values(0, 20), testing::Values(0, 60)));

}  // namespace
}  // namespace tideline::sim
