#include "archive/feed/log_search.h"

#include <gtest/gtest.h>

#include <random>

#include "archive/synthetic_log.h"

namespace tideline::archive {
namespace {

class LogSearchTest : public testing::Test, protected SyntheticLog {
 protected:
  // The logged clock is ahead of the resolved one.
  static constexpr uint64_t kResolveDelay = 300'000;

  std::optional<EpochIndex> find_first_index(uint64_t cursor) {
    request_count = 0;
    const auto log = find_start_log(cursor, {last_index + 1, clock + kObjectPeriod}, bases, make_lister(),
                                    [this](const LogName& name) {
                                      ++request_count;
                                      return get_start_clock(name);
                                    });
    return log ? std::optional(log->first_index) : std::nullopt;
  }

  // Compares the search with a scan at random cursors. Returns the highest number of requests.
  size_t check_random_cursors() {
    std::mt19937_64 random(1);
    size_t max_request_count = 0;
    for (int number = 0; number < 300; ++number) {
      const uint64_t cursor = kFirstClock + random() % (clock - kFirstClock + kObjectPeriod);
      std::optional<EpochIndex> expected_index;
      for (const LogName& log : logs) {
        if (get_start_clock(log) <= cursor) expected_index = log.first_index;
      }
      EXPECT_EQ(find_first_index(cursor), expected_index) << cursor;
      max_request_count = std::max(max_request_count, request_count);
    }
    return max_request_count;
  }

  std::function<uint64_t(const LogName&)> get_start_clock = [](const LogName& log) {
    return log.resolved_clock - kObjectPeriod + kResolveDelay;
  };
};

TEST_F(LogSearchTest, NeedsAsFewRequestsForAWeekAsForAnHour) {
  append_objects(kObjectsPerHour, 500);
  EXPECT_LE(check_random_cursors(), 4);
  append_objects(kObjectsPerWeek, 500);
  EXPECT_LE(check_random_cursors(), 4);
}

TEST_F(LogSearchTest, BoundsTheRequestsIfTheRateOfEpochsVaries) {
  for (int number = 0; logs.size() < kObjectsPerWeek; ++number)
    append_objects(997, number % 3 == 0 ? 5000 : 5);
  EXPECT_LE(check_random_cursors(), 20);
}

TEST_F(LogSearchTest, FindsTheObjectsAroundGapsWithoutBases) {
  for (int number = 0; number < 20; ++number) {
    append_gap(300, 50);
    append_objects(700, 50);
  }
  check_random_cursors();
  bases.clear();
  check_random_cursors();
}

TEST_F(LogSearchTest, FindsTheLastObjectOfAStaleArchive) {
  append_objects(kObjectsPerWeek, 50);
  append_gap(kObjectsPerWeek, 50);
  EXPECT_LE(check_random_cursors(), 20);
}

TEST_F(LogSearchTest, GoesBackWhileAnOpenTransactionHeldTheResolvedClock) {
  append_objects(2000, 10);
  for (size_t index = 500; index < 1500; ++index) logs[index].resolved_clock = logs[499].resolved_clock;
  get_start_clock = [](const LogName& log) { return kFirstClock + log.first_index / 10 * kObjectPeriod; };
  check_random_cursors();
}

TEST_F(LogSearchTest, FindsAnObjectThatStartsFirstAndEndsLater) {
  logs = {{0, 2, 10, 100}, {0, 150, 170, 1700}, {0, 100, 200, 2000}};
  last_index = 200;
  get_start_clock = [](const LogName& log) { return 10 * (log.first_index - 1); };
  EXPECT_EQ(find_first_index(1200), 100);
  EXPECT_EQ(find_first_index(5), std::nullopt);
  logs.clear();
  EXPECT_EQ(find_first_index(1200), std::nullopt);
}

}  // namespace
}  // namespace tideline::archive
