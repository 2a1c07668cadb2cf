#include "protocol/messages/commit.h"
#include "protocol/test_worker.h"

namespace tideline {
namespace {

constexpr size_t kMaxHeldCount = LeaderRouter::kMaxHeldCountAfterTimeout;

// The sends come from the gateway of node 2, and are for shard 1.
class LeaderRouterTest : public testing::Test {
 protected:
  void submit_sends(size_t count) {
    for (size_t index = 0; index < count; ++index)
      services_.router.send_to_leader(1, Submit{.send = {2, 0, next_id_++}});
    services_.router.release_messages();
  }

  void expire_sends() {
    worker_.advance_time(hold_timeout_);
    services_.router.release_messages();
  }

  TestWorker worker_;
  WorkerServices& services_ = worker_.services;
  const Duration hold_timeout_ = Timeouts(services_.options).message_hold;
  uint64_t next_id_ = 1;
};

TEST_F(LeaderRouterTest, HoldsFewSendsOnceAShardHasOutlastedTheHold) {
  submit_sends(2 * kMaxHeldCount);
  EXPECT_EQ(worker_.take_messages<Report>().size(), 0);
  expire_sends();
  EXPECT_EQ(worker_.take_messages<Report>().size(), 2 * kMaxHeldCount);

  submit_sends(kMaxHeldCount + 1);
  const auto reports = worker_.take_messages<Report>();
  ASSERT_EQ(reports.size(), 1);
  EXPECT_EQ(reports[0].second.answer.verdict.cause, Cause::kNoLeader);
  EXPECT_EQ(std::chrono::milliseconds(reports[0].second.answer.retry_after_ms), hold_timeout_);

  services_.cluster_view.record_leader(1, {.shard = 1, .term = 1}, services_.clock.now);
  services_.router.release_messages();
  EXPECT_EQ(worker_.take_messages<Submit>().size(), kMaxHeldCount);

  // The next outage starts with a full hold.
  worker_.advance_time(std::chrono::minutes(1));
  submit_sends(2 * kMaxHeldCount);
  EXPECT_EQ(worker_.take_messages<Report>().size() + worker_.take_messages<Submit>().size(), 0);
}

}  // namespace
}  // namespace tideline
