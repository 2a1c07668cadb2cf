#include <gtest/gtest.h>

#include "protocol/commit/send_waits.h"
#include "server/monitoring/slow_request_log.h"

namespace tideline {
namespace {

using namespace std::chrono_literals;

class SendExplainerTest : public testing::Test {
 protected:
  void report_wait(Wait wait) { add_reported_wait(waits_, std::move(wait)); }
  // The send starts on shard 1, is decided after 900 ms, and then waits 100 ms for shard 2.
  std::string explain_send() const {
    return format_waits(explainer_.explain_send({1, start_, start_ + 900ms, start_ + 1s, 2}, *waits_));
  }

  const Time start_ = Time() + 1h;
  SendExplainer explainer_;
  std::unique_ptr<WaitList> waits_ = std::make_unique<WaitList>();
};

TEST_F(SendExplainerTest, AddsUpWaitsAndListsTheLongestFirst) {
  report_wait({WaitCause::kLock, 200'000, 3, "a"});
  report_wait({WaitCause::kDiskRead, 300'000, 3, "b, \n"});
  report_wait({WaitCause::kLock, 350'000, 3, "a"});
  EXPECT_EQ(explain_send(),
            "lock 550ms shard 3 partition a, disk_read 300ms shard 3 partition b%2C%20%0A, "
            "replication 100ms shard 2, other 50ms");
}

TEST_F(SendExplainerTest, LaterReportOfRetriesReplacesTheEarlier) {
  report_wait({WaitCause::kRetry, 400'000, 1, "", 2});
  report_wait({WaitCause::kRetry, 900'000, 1, "", 3});
  EXPECT_EQ(explain_send(), "retry 900ms shard 1 count 3, replication 100ms shard 2");
}

TEST_F(SendExplainerTest, BlamesOnlyAnElectionThatTheSendHasMet) {
  explainer_.record_new_term(1, start_ - 1ms);
  explainer_.record_new_term(4, start_ + 1ms);
  EXPECT_EQ(explain_send(), "other 900ms, replication 100ms shard 2");
  explainer_.record_new_term(1, start_ + 1ms);
  EXPECT_EQ(explain_send(), "election 900ms shard 1, replication 100ms shard 2");
  report_wait({.cause = WaitCause::kElection, .shard = 4});
  EXPECT_EQ(explain_send(), "election 900ms shard 4, replication 100ms shard 2");
}

TEST(WaitList, KeepsTheLongestWaits) {
  WaitList waits;
  for (uint16_t index = 1; index <= 100; ++index) waits.add_wait({WaitCause::kLock, index, index});
  ASSERT_EQ(waits.end() - waits.begin(), WaitList::kMaxWaitCount);
  EXPECT_EQ(waits.begin()->duration_us, 100);
}

TEST(SlowRequestLog, AdmitsABurstAndThenOneLinePerInterval) {
  SlowRequestLog log;
  int line_count = 0;
  const Time start = Time() + 1h;
  for (Time now = start; now <= start + 5 * SlowRequestLog::kLineInterval; now += 1ms)
    line_count += log.admit_line(now) ? 1 : 0;
  EXPECT_EQ(line_count, SlowRequestLog::kBurstLineCount + 5);
}

}  // namespace
}  // namespace tideline
