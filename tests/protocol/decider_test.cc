#include "protocol/commit/decider.h"

#include "protocol/test_executor.h"

namespace tideline {
namespace {

using Kind = Decision::Kind;

// Shard 0 decides an attempt that credits 5 to the item "a". Shard 1 is its origin, and shard 2 a
// participant.
class DeciderTest : public testing::Test, protected TestExecutor {
 protected:
  DeciderTest() { record_leaders(); }

  void record_leaders() {
    for (const int index : {0, 1, 2})
      services.cluster_view.record_leader(index, {index, 1}, services.clock.now);
  }
  static Vote make_vote(ShardId shard, Outcome outcome = Outcome::kCommitted) {
    return {.shard = shard,
            .verdict = {.outcome = outcome, .reject_reason = RejectReason::kBelowMin},
            .dependencies = make_dependencies({{shard, 1, 9}}),
            .is_prepared = true};
  }
  void send_piece(const Operation& operation = make_add("a", 5), bool discards_rejection = false) {
    const std::string operations = encode(uint16_t{1}, operation);
    const std::string fields = encode(
        DecideRequest{attempt_,
                      {operations, {.id = "id", .first_partition = "0/p", .digest_input = "operations"}},
                      discards_rejection,
                      make_vote(1)});
    DecideRequest request;
    ASSERT_TRUE(decode(fields, request) && decider_.handle_decide_request(request, fields));
    run_until_idle();
  }
  void send_vote(const Vote& vote) {
    decider_.handle_prepare_reply({attempt_, vote});
    run_until_idle();
  }
  // Checks that exactly `receivers` have been sent a decision, and returns the last.
  Decision expect_decisions(Kind kind, const std::vector<NodeId>& receivers) {
    std::vector<NodeId> actual_receivers;
    Decision last_decision;
    for (const auto& [receiver, decision] : worker.take_messages<Decision>()) {
      EXPECT_EQ(decision.kind, kind);
      actual_receivers.push_back(receiver);
      last_decision = decision;
    }
    EXPECT_EQ(actual_receivers, receivers);
    return last_decision;
  }
  void expect_no_decision() { EXPECT_TRUE(worker.take_messages<Decision>().empty()); }
  void expect_value(const std::string& value) {
    EXPECT_EQ(run_piece({make_get("a")}).summary, "passed 0:" + value);
  }

  Attempt attempt_{.id = {1, 1, 1},
                   .decider_term = 1,
                   .expiry_index = 2,
                   .vote_count = 2,
                   .start_timestamp = 100,
                   .send = {.node = 2}};
  LagMonitor lag_monitor_{replica};
  Admission admission_{services.admission, 0, store, executor, lag_monitor_};
  OpenAttempts open_attempts_{services.commit, 0, 1, admission_};
  RetainedCommits retained_commits_{services.commit, builder, admission_};
  Decider decider_{services.commit, builder, executor, admission_, open_attempts_, retained_commits_};
};

TEST_F(DeciderTest, CommitNeedsAllVotesAndFollowsTheirClocksAndPositions) {
  Vote vote = make_vote(2);
  vote.clock = services.clock.wall_clock + 1000;
  send_vote(vote);
  expect_no_decision();
  send_piece();
  const Decision decision = expect_decisions(Kind::kCommit, {1, 2});
  EXPECT_GT(decision.verdict.stamp.clock, vote.clock);
  EXPECT_EQ(format_positions(decision.dependencies), "0:1:1 1:1:9 2:1:9");
  const auto reports = worker.take_messages<Report>();
  ASSERT_EQ(reports.size(), 1);
  EXPECT_EQ(format_positions(reports[0].second.dependencies), "0:1:1 1:1:9 2:1:9");
  EXPECT_TRUE(decider_.is_idle());
  expect_value("5");
}

TEST_F(DeciderTest, CommitIsKeptUntilEveryAcknowledgementIsDurable) {
  send_piece();
  send_vote(make_vote(2));
  expect_decisions(Kind::kCommit, {1, 2});
  for (const ShardId shard : {1, 2})
    retained_commits_.handle_acknowledgement({{shard, 1, 10}, {attempt_.id}});
  services.tracker.record_watermark({1, 1, 10});
  run_until_idle();
  decider_.handle_query({attempt_, 2});
  expect_decisions(Kind::kCommit, {2});
  services.tracker.record_watermark({2, 1, 10});
  run_until_idle();
  EXPECT_EQ(retained_commits_.get_count(), 0);
}

TEST_F(DeciderTest, RejectionIsStoredUnderTheRequestIdUnlessItIsDiscarded) {
  for (const Kind expected_kind : {Kind::kNoWrites, Kind::kCommit, Kind::kStored}) {
    ++attempt_.id.sequence;
    send_piece(make_add("a", 5), /*discards_rejection=*/expected_kind == Kind::kNoWrites);
    send_vote(make_vote(2, expected_kind == Kind::kStored ? Outcome::kCommitted : Outcome::kRejected));
    EXPECT_EQ(expect_decisions(expected_kind, {1, 2}).verdict.outcome, Outcome::kRejected);
    expect_value("absent");
  }
}

TEST_F(DeciderTest, VoteToAbortFencesTheAttemptAndPassesOnItsRetryDelay) {
  send_vote({.shard = 2, .verdict = make_abort_answer(Cause::kLockConflict).verdict, .retry_delay_us = 900});
  send_piece();
  const Decision decision = expect_decisions(Kind::kAbort, {1});
  EXPECT_EQ(decision.verdict.cause, Cause::kLockConflict);
  EXPECT_EQ(decision.retry_delay_us, 900);
  expect_value("absent");
}

TEST_F(DeciderTest, QueryFencesAnAttemptThatHasNotArrived) {
  decider_.handle_query({attempt_, 2});
  expect_decisions(Kind::kPresumedAbort, {2});
  send_vote(make_vote(2));
  expect_decisions(Kind::kPresumedAbort, {2});
  send_piece();
  expect_decisions(Kind::kAbort, {1});
  expect_value("absent");
}

TEST_F(DeciderTest, QueryDoesNotEndAnAttemptInProgress) {
  send_piece();
  decider_.handle_query({attempt_, 1});
  expect_no_decision();
  send_vote(make_vote(2));
  expect_decisions(Kind::kCommit, {1, 2});
}

TEST_F(DeciderTest, QueryIsAnsweredAboutAnEarlierTermOnceItsCutIsFinalAndNeverAboutALaterOne) {
  for (const Term term : {0, 2}) {
    attempt_.decider_term = term;
    decider_.handle_query({attempt_, static_cast<ShardId>(term == 0 ? 1 : 2)});
  }
  decider_.run_timers();
  expect_no_decision();
  apply_epoch();
  decider_.run_timers();
  expect_decisions(Kind::kPresumedAbort, {1});
}

TEST_F(DeciderTest, AttemptOfAnotherTermNeverExecutes) {
  attempt_.vote_count = 1;
  attempt_.decider_term = 2;
  send_piece();
  expect_decisions(Kind::kAbort, {1});
  expect_value("absent");
}

TEST_F(DeciderTest, AttemptThatExpiresWhileItWaitsForALockNeverExecutes) {
  PieceState& holder = run_piece({make_get("a")}, {.takes_locks = true, .start_timestamp = 200});
  send_piece();
  send_vote(make_vote(2));
  apply_epoch();
  apply_epoch();
  expect_no_decision();
  abort_piece(holder);
  expect_decisions(Kind::kAbort, {1, 2});
  expect_value("absent");
}

TEST_F(DeciderTest, MissingVoteAbortsTheAttemptAtItsDeadline) {
  send_piece();
  services.clock.now = services.commit.get_attempt_deadline(1);
  record_leaders();
  decider_.run_timers();
  EXPECT_EQ(expect_decisions(Kind::kAbort, {1}).verdict.cause, Cause::kVoteTimeout);
  send_vote(make_vote(2));
  expect_decisions(Kind::kPresumedAbort, {2});
  expect_value("absent");
}

TEST_F(DeciderTest, HotReadModifyWriteWaitsForDurableVotesAndAbortsIfOneIsLost) {
  services.cluster_view.record_hot_partitions({0, {{hash_bytes("0/p"), kChainAccessRate}}});
  send_piece(make_operation(OperationKind::kAppend, "a", Value::make_bytes("x")));
  send_vote(make_vote(2));
  expect_no_decision();
  services.tracker.record_cut_table(2, {2, {{1, 8}}}, true);
  run_until_idle();
  EXPECT_EQ(expect_decisions(Kind::kAbort, {1, 2}).verdict.cause, Cause::kDependencyLost);
  expect_value("absent");
}

}  // namespace
}  // namespace tideline
