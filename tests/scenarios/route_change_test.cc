// Messages are lost between two nodes although neither fails, so no leader changes.
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

// Virginia and Singapore have no copies of each other's shards.
class RouteChange : public Scenario {
 protected:
  void configure_cluster(ClusterSpec& spec) override { spec.has_relays = true; }
  LinkFaultId cut_link() {
    return add_link_fault(
        {.senders = {kVirginia}, .receivers = {kSingapore}, .is_bidirectional = true, .loss_rate = 1});
  }
  // Sends to Singapore's shard alone, and to both shards with each of them as the decider.
  std::vector<SendHandle> run_mixed_sends(Duration duration) {
    return run_sends(static_cast<int>(duration / 20ms), 20ms, [&](int index) {
      const std::string name = fmt::format("account-{}", index);
      Operations operations{make_add(make_key(kSingapore, name), 1)};
      if (index % 3 == 1) operations.push_back(make_add(make_key(kVirginia, name), -1));
      if (index % 3 == 2) operations.push_back(make_put(virginia_wallet_.with_item(name), 1));
      return submit_transaction(kVirginia, operations);
    });
  }
  void expect_answers_within(const std::vector<SendHandle>& sends, Duration max_latency) {
    EXPECT_THAT(await_answers(sends), testing::Contains("unknown"));
    EXPECT_LT(get_max_latency(sends).count(), max_latency.count());
  }
};

TEST_F(RouteChange, RelayEndsTheSendsThatPrecedeIt) {
  schedule_task(500ms, [&] { cut_link(); });
  expect_answers_within(run_mixed_sends(3s), 2500ms);
}

TEST_F(RouteChange, NewSessionEndsTheSendsOfThePreviousOne) {
  schedule_task(500ms, [&] {
    schedule_task(100ms, [&, fault = cut_link()] {
      remove_link_fault(fault);
      for (const auto& [node, peer] : {std::pair{kVirginia, kSingapore}, {kSingapore, kVirginia}})
        get_node(node).get_process()->post_input(
            0, [peer = peer](Worker& worker) { worker.record_new_session(peer); });
    });
  });
  expect_answers_within(run_mixed_sends(2s), 1500ms);
}

}  // namespace
}  // namespace tideline::sim
