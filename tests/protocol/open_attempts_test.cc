#include "protocol/commit/open_attempts.h"

#include "protocol/test_executor.h"

namespace tideline {
namespace {

using std::chrono::milliseconds;

class OpenAttemptsTest : public testing::Test, protected TestExecutor {
 protected:
  Attempt open_attempt(uint16_t earlier_attempt_count = 0) {
    return {.id = attempts_.open_attempt("submit",
                                         {services.clock.now + milliseconds(1000), earlier_attempt_count})};
  }
  // Returns the delay of the retry after `abort`, or none if the gateway is told of the abort instead.
  std::optional<Duration> find_retry_delay(const Attempt& attempt, const PieceAbort& abort) {
    attempts_.report_abort(attempt, abort);
    const auto retries = attempts_.take_retries();
    EXPECT_EQ(retries.size() + worker.take_messages<Report>().size(), 1);
    if (retries.empty()) return std::nullopt;
    EXPECT_EQ(retries[0].fields.get_view(), "submit");
    return retries[0].start_time - services.clock.now;
  }

  LagMonitor lag_monitor_{replica};
  Admission admission_{services.admission, 0, store, executor, lag_monitor_};
  OpenAttempts attempts_{services.commit, 0, 1, admission_};
};

TEST_F(OpenAttemptsTest, LockConflictIsRetriedAfterItsEstimateOrABoundedBackoff) {
  EXPECT_EQ(find_retry_delay(open_attempt(), {Cause::kLockConflict, milliseconds(50)}), milliseconds(50));
  EXPECT_EQ(find_retry_delay(open_attempt(), {Cause::kLockConflict}), milliseconds(1));
  EXPECT_EQ(find_retry_delay(open_attempt(3), {Cause::kLockConflict}), milliseconds(8));
  EXPECT_EQ(find_retry_delay(open_attempt(100), {Cause::kLockConflict}), milliseconds(128));
}

TEST_F(OpenAttemptsTest, OtherCausesAndConflictsPastTheDeadlineAreReported) {
  EXPECT_EQ(find_retry_delay(open_attempt(), {Cause::kVoteTimeout}), std::nullopt);
  EXPECT_EQ(find_retry_delay(open_attempt(), {Cause::kLockConflict, milliseconds(1000)}), std::nullopt);
}

TEST_F(OpenAttemptsTest, AttemptOfAnEarlierTermIsNotMistakenForOneWithItsSequence) {
  const Attempt attempt = open_attempt();
  Attempt restored = attempt;
  --restored.id.origin_term;
  EXPECT_EQ(find_retry_delay(restored, {Cause::kLockConflict}), std::nullopt);
  EXPECT_EQ(find_retry_delay(attempt, {Cause::kLockConflict}), milliseconds(1));
}

TEST_F(OpenAttemptsTest, AttemptStaysOpenWhileManyLaterOnesEnd) {
  const Attempt slow_attempt = open_attempt();
  for (int count = 0; count < 100'000; ++count) attempts_.report_answer(open_attempt(), {}, {});
  EXPECT_EQ(worker.take_messages<Report>().size(), 100'000);
  EXPECT_EQ(find_retry_delay(slow_attempt, {Cause::kLockConflict}), milliseconds(1));
}

}  // namespace
}  // namespace tideline
