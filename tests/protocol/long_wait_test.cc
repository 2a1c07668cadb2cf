// What the scheduler reports for the log of slow requests.
#include "protocol/test_executor.h"

namespace tideline {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::FieldsAre;

class LongWaitTest : public testing::Test, protected TestExecutor {
 protected:
  void run_for(Duration duration) {
    for (Duration elapsed{0}; elapsed < duration; elapsed += 10ms) {
      worker.advance_time(10ms);
      run_until_idle();
    }
  }
  static uint64_t sum_lock_waits(const PieceState& state) {
    uint64_t duration_us = 0;
    for (const Wait& wait : state.long_waits) {
      EXPECT_THAT(wait, FieldsAre(WaitCause::kLock, testing::_, 0, "0/p", 0));
      duration_us += wait.duration_us;
    }
    return duration_us;
  }
};

TEST_F(LongWaitTest, ReportsNoShortWait) {
  PieceState& holder = run_piece({make_put("a", 1)}, {.takes_locks = true});
  const PieceState& reader = run_piece({make_get("a")});
  run_for(100ms);
  commit_piece(holder);
  EXPECT_EQ(reader.summary, "passed 0:1");
  EXPECT_THAT(reader.long_waits, testing::IsEmpty());
}

TEST_F(LongWaitTest, ReportsALockUntilTheTimeoutAcrossReevaluations) {
  run_piece({make_put("a", 1)}, {.takes_locks = true});
  const PieceState& reader = run_piece({make_get("a")});
  run_for(services.options.lock_timeout);
  EXPECT_EQ(reader.abort_cause, Cause::kLockTimeout);
  const uint64_t timeout_us = services.options.lock_timeout.count();
  EXPECT_LE(sum_lock_waits(reader), timeout_us);
  EXPECT_GT(sum_lock_waits(reader), timeout_us - services.options.get_min_reported_wait().count());
}

TEST_F(LongWaitTest, ReportsADiskRead) {
  store.has_cache = false;
  const PieceState& reader = start_piece({make_get("a")});
  worker.advance_time(700ms);
  run_until_idle();
  EXPECT_THAT(reader.long_waits, ElementsAre(FieldsAre(WaitCause::kDiskRead, 700'000, 0, "0/p", 0)));
}

}  // namespace
}  // namespace tideline
