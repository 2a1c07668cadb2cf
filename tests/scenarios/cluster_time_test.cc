// The expression NodeKind::kNow, and tokens on nodes that do not know the time.
#include "model/expression.h"
#include "scenarios/request_id_scenario.h"
#include "scenarios/snapshot_reads.h"

namespace tideline::sim {
namespace {

class ClusterTime : public SnapshotReads {
 protected:
  // Returns a check that passes until `lifetime` from now.
  Operation make_expiry_check(Duration lifetime) {
    const Duration expiry = get_node(kTokyo).get_clock().get_true_wall_clock() + lifetime;
    const Expression condition{ExpressionRole::kCondition,
                               {{NodeKind::kNow}, {NodeKind::kConstant, expiry.count()}, {NodeKind::kLess}}};
    return {.kind = OperationKind::kCheckCondition,
            .partition = tokyo_wallet_.partition,
            .expressions = intern_string(encode(condition))};
  }
  // Returns the cause of an abort, or else the answer.
  std::string await_outcome(const SendHandle& send) {
    const std::string answer = await_answer(send);
    return answer.starts_with("aborted") ? std::string(get_name(send->final->answer.verdict.cause)) : answer;
  }
  std::string send_once(const Operations& operations, NodeId gateway = kTokyo) {
    return await_outcome(submit_transaction(gateway, operations));
  }
  // Leaves only `nodes` running, each in a new process.
  void restart_without_other_sites(const std::vector<NodeId>& nodes) {
    for (NodeId node = 0; node < kSiteCount; ++node) get_node(node).crash_process();
    run_for(2s);
    for (const NodeId node : nodes) get_node(node).start_process();
    run_for(10s);
  }
  // Makes the next processes of `nodes` start without the time, as they do after a reboot.
  void restart_without_saved_time(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) {
      get_node(node).crash_process();
      get_node(node).forget_clock_offset();
    }
    restart_without_other_sites(nodes);
  }
};

TEST_F(ClusterTime, ExpiryThatAReadHasSeenSurvivesAFailoverAndSlowerClocks) {
  const Operation check = make_expiry_check(1min);
  EXPECT_EQ(execute_request(kTokyo, {check}), "committed");
  set_wall_clock_offsets(2min);
  EXPECT_THAT(execute_request(kTokyo, {check}), StartsWith("rejected"));
  isolate_node(kTokyo);
  set_wall_clock_offsets(0h);
  wait_for_new_leader(kTokyo, kTokyo);
  run_for(1s);
  const Operations operations{make_put(oregon_wallet_, 2), check};
  EXPECT_THAT(send_once(operations, kOregon), HasSubstr("time_unknown"));
  run_for(2min);
  EXPECT_THAT(execute_request(kOregon, operations), StartsWith("rejected"));
}

TEST_F(ClusterTime, ShardClockThatAJumpLeftAheadExpiresNothingEarly) {
  set_wall_clock_offsets(1min);
  set_wall_clock_offsets(0h);
  EXPECT_THAT(send_once({make_expiry_check(10s)}), HasSubstr("time_unknown"));
  EXPECT_EQ(send_once({make_put(tokyo_wallet_, 1)}), "committed");
  run_for(1min);
  EXPECT_EQ(send_once({make_expiry_check(10s)}), "committed");
}

// Known issue 427.
TEST_F(ClusterTime, ExpectedFailureIfAResendReadsTheTimeOnAShardWithoutItsId) {
  const Transaction transaction =
      make_scoped_request("id", {make_expiry_check(1h), make_put(tokyo_wallet_, 1)}, oregon_wallet_);
  const auto send_request = [&] { return await_outcome(cluster_->submit_transaction(kTokyo, transaction)); };
  EXPECT_EQ(send_request(), "committed");
  set_wall_clock_offsets(1min);
  set_wall_clock_offsets(0h);
  EXPECT_THAT(send_request(), HasSubstr("time_unknown"));
  run_for(1min);
  EXPECT_THAT(send_request(), HasSubstr("duplicate"));
}

TEST_F(ClusterTime, RestartedProcessesKeepTheTimeWithoutAMajorityOfSites) {
  restart_without_other_sites({kTokyo, kSingapore});
  const Operation check = make_expiry_check(2s);
  EXPECT_EQ(send_once({check}), "committed");
  run_for(3s);
  EXPECT_THAT(send_once({check}), StartsWith("rejected"));
}

TEST_F(ClusterTime, RestartedProcessesKeepTheTimeBesideASlowClock) {
  get_node(kSingapore).get_clock().set_wall_clock_offset(-1h);
  restart_without_other_sites({kTokyo, kSingapore, kOregon});
  const Operation check = make_expiry_check(2s);
  EXPECT_EQ(send_once({check}), "committed");
  run_for(3s);
  EXPECT_THAT(send_once({check}), StartsWith("rejected"));
}

TEST_F(ClusterTime, UnknownTimeAbortsOnlyWhatReadsIt) {
  restart_without_saved_time({kTokyo, kSingapore});
  EXPECT_THAT(send_once({make_expiry_check(-5s)}), HasSubstr("time_unknown"));
  EXPECT_THAT(send_once({make_add(singapore_wallet_, 1), make_expiry_check(-5s)}, kSingapore),
              HasSubstr("time_unknown"));
  EXPECT_EQ(send_once(make_transfer(tokyo_wallet_, singapore_wallet_, 1)), "committed");
  get_node(kOregon).start_process();
  run_for(3s);
  EXPECT_THAT(send_once({make_expiry_check(-5s)}), StartsWith("rejected"));
}

TEST_F(ClusterTime, SlowClockInABareMajorityLeavesTheTimeUnknown) {
  get_node(kSingapore).get_clock().set_wall_clock_offset(-1h);
  restart_without_saved_time({kTokyo, kSingapore, kOregon});
  EXPECT_THAT(send_once({make_expiry_check(-5s)}), HasSubstr("time_unknown"));
}

TEST_F(ClusterTime, UnknownTimeAcceptsOnlyTokensThatTwoSitesClocksHaveReached) {
  restart_without_saved_time({kTokyo, kSingapore});
  get_node(kTokyo).get_clock().set_wall_clock_offset(1h);
  run_for(1s);
  const auto write_with_token = [&](Duration token_lead) {
    const Duration token = get_node(kTokyo).get_clock().get_true_wall_clock() + token_lead;
    return await_outcome(
        cluster_->submit_transaction(kTokyo, {.request_id = fmt::format("id{}", token_lead.count()),
                                              .operations = {make_put(tokyo_wallet_, 1)},
                                              .token_clock = static_cast<uint64_t>(token.count())}));
  };
  EXPECT_EQ(write_with_token(-1s), "committed");
  EXPECT_THAT(write_with_token(1min), HasSubstr("token_timeout"));
}

}  // namespace
}  // namespace tideline::sim
