#include "protocol/commit/retained_commits.h"

#include "protocol/commit/acknowledgement_queue.h"
#include "protocol/test_executor.h"

namespace tideline {
namespace {

using testing::ElementsAre;

constexpr AttemptId kFirstAttempt{1, 1, 7};
constexpr AttemptId kSecondAttempt{1, 1, 8};

class RetainedCommitsTest : public testing::Test, protected TestExecutor {
 protected:
  RetainedCommitsTest() { announce_leaders(); }

  void announce_leaders() {
    for (const int shard : {1, 2})
      services.cluster_view.record_leader(NodeId(shard), {.shard = ShardId(shard), .term = 1},
                                          services.clock.now);
  }
  void advance_time(Duration duration) {
    worker.advance_time(duration);
    announce_leaders();
  }
  void make_durable(const Position& position) {
    services.tracker.record_watermark(position);
    services.tracker.notify_waiters(services.clock.now);
  }
  // Returns the receivers of the decisions that are resent after a long time.
  std::vector<int> take_resend_receivers() {
    advance_time(std::chrono::seconds(5));
    commits_.run_timers();
    std::vector<int> receivers;
    for (const auto& message : worker.take_messages<Decision>()) receivers.push_back(message.first);
    return receivers;
  }

  LagMonitor lag_monitor_{replica};
  Admission admission_{services.admission, 0, store, executor, lag_monitor_};
  RetainedCommits commits_{services.commit, builder, admission_};
};

TEST_F(RetainedCommitsTest, CommitStaysUntilEveryAcknowledgementIsDurable) {
  commits_.open_commit({.attempt = kFirstAttempt, .participants = {1}});
  commits_.open_commit({.attempt = kSecondAttempt, .participants = {1, 2}});
  // A repeated acknowledgement does not count for another participant.
  for (int repetition = 0; repetition < 2; ++repetition)
    commits_.handle_acknowledgement({{1, 1, 5}, {kFirstAttempt, kSecondAttempt}});
  EXPECT_EQ(commits_.get_count(), 2);
  EXPECT_THAT(take_resend_receivers(), ElementsAre(2));

  make_durable({1, 1, 5});
  EXPECT_EQ(commits_.get_count(), 1);
  make_durable({2, 1, 9});
  commits_.handle_acknowledgement({{2, 1, 9}, {kSecondAttempt}});
  EXPECT_EQ(commits_.get_count(), 0);
}

TEST_F(RetainedCommitsTest, CommitIsResentIfItsAcknowledgementIsLost) {
  commits_.open_commit({.attempt = kFirstAttempt, .participants = {1}});
  commits_.handle_acknowledgement({{1, 1, 5}, {kFirstAttempt}});
  services.tracker.record_cut_table(1, {.term = 2, .cuts = {{1, 4}}}, true);
  services.tracker.notify_waiters(services.clock.now);
  EXPECT_EQ(commits_.get_count(), 1);
  EXPECT_THAT(take_resend_receivers(), ElementsAre(1));
}

TEST_F(RetainedCommitsTest, ParticipantSendsOneAcknowledgementPerDeciderWithItsLastPosition) {
  AcknowledgementQueue queue(services.commit);
  queue.add_decision({.attempt = kFirstAttempt, .decider = 1}, {0, 1, 3});
  queue.add_decision({.attempt = {2, 1, 1}, .decider = 2}, {0, 1, 3});
  queue.add_decision({.attempt = kSecondAttempt, .decider = 1}, {0, 1, 4});
  for (int interval = 0; interval < 3; ++interval) {
    advance_time(services.options.heartbeat_interval);
    queue.run_timers();
  }
  const auto messages = worker.take_messages<Acknowledgement>();
  ASSERT_EQ(messages.size(), 2);
  EXPECT_THAT(messages[0].second.attempts, ElementsAre(kFirstAttempt, kSecondAttempt));
  EXPECT_EQ(messages[0].second.position.index, 4);
}

}  // namespace
}  // namespace tideline
