#include "archive/format/log_summary.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "archive/format/catalog.h"
#include "archive/synthetic_log.h"

namespace tideline::archive {
namespace {

using testing::SizeIs;

class LogSummaryTest : public testing::Test, protected SyntheticLog {
 protected:
  void update_summary() { ranges_ = Catalog{.shards = {{bases, logs}}}.make_log_summary()[0]; }

  // Compares the catalog of a partial list with that of all objects. Returns the number of requests.
  size_t check_catalog() {
    request_count = 0;
    const PartialLogList list = list_logs_partially(make_lister(), ranges_, bases.back().index);
    const Catalog catalog{.shards = {{bases, list.logs, list.skipped_ranges}}};
    const Catalog expected_catalog{.shards = {{bases, logs}}};
    EXPECT_EQ(catalog.list_restorable_intervals(), expected_catalog.list_restorable_intervals());
    EXPECT_EQ(encode(catalog.make_log_summary()), encode(expected_catalog.make_log_summary()));
    return request_count;
  }

 private:
  std::vector<EpochRange> ranges_;
};

TEST_F(LogSummaryTest, ListsOnlyTheFirstPageAndTheLogAfterTheLastBase) {
  append_objects(kObjectsPerWeek + kObjectsPerHour, 10);
  EXPECT_GT(check_catalog(), 120);
  update_summary();
  EXPECT_EQ(check_catalog(), 2);
  // A prune of an earlier release leaves the summary as it is.
  logs.erase(logs.begin(), logs.begin() + 5000);
  append_objects(6 * kObjectsPerHour, 10);
  EXPECT_LE(check_catalog(), 6);
}

TEST_F(LogSummaryTest, ListsTheEpochRangesOfAWeekInPages) {
  append_objects(kObjectsPerWeek, 10);
  for (const size_t index : {0, 999, 1000, 50'000}) logs[index].is_unreadable = true;
  const std::vector<EpochRange> ranges = list_epoch_ranges(make_lister());
  EXPECT_THAT(ranges, SizeIs(3));
  EXPECT_EQ(encode(ranges), encode(make_epoch_ranges(merge_logs(logs))));
  EXPECT_EQ(request_count, 122);
}

TEST_F(LogSummaryTest, ListFromAnOlderBaseShowsAnOfflineObjectThatTheSummaryHides) {
  append_objects(kObjectsPerWeek, 10);
  const std::vector<EpochRange> ranges = list_epoch_ranges(make_lister());
  const BaseName base = bases[bases.size() - 2];
  LogName& offline_log = *std::ranges::upper_bound(logs, base.index + 100, {}, &LogName::last_index);
  offline_log.is_unreadable = true;
  const PartialLogList list = list_logs_partially(make_lister(), ranges, bases.back().index);
  ShardCatalog catalog(bases, list.logs, list.skipped_ranges);
  ASSERT_EQ(catalog.find_resolved_clock(base), clock);
  catalog.replace_logs(base.index, make_lister()(base.index, SIZE_MAX));
  EXPECT_EQ(catalog.find_resolved_clock(base), offline_log.resolved_clock - kObjectPeriod);
  EXPECT_EQ(catalog.find_resolved_clock(bases.back()), clock);
  EXPECT_EQ(catalog.skipped_ranges.back().last_index, base.index);
}

TEST_F(LogSummaryTest, FindsOldRepairedAndNewGaps) {
  append_objects(kObjectsPerWeek, 10);
  const LogName repaired_log = logs[30'000];
  logs.erase(logs.begin() + 70'000);
  logs.erase(logs.begin() + 30'000);
  update_summary();
  EXPECT_LE(check_catalog(), 8);
  logs.insert(logs.begin() + 30'000, repaired_log);
  logs.erase(logs.end() - 10);
  logs.erase(logs.begin() + 10);
  EXPECT_LE(check_catalog(), 8);
}

TEST_F(LogSummaryTest, ListsEverythingIfTheArchiveContradictsTheSummary) {
  append_objects(kObjectsPerWeek, 10);
  update_summary();
  for (size_t index = 0; index < 20'000; ++index) logs[index].is_unreadable = true;
  check_catalog();
  for (LogName& log : logs) log.is_unreadable = false;
  logs.resize(50'000);
  check_catalog();
}

TEST_F(LogSummaryTest, ListsTheOldestObjectsInProportionToTheirNumber) {
  append_objects(kObjectsPerWeek, 10);
  // Two objects end at the same epoch, on different pages.
  logs.insert(logs.begin() + kSummaryPageSize, logs[kSummaryPageSize - 1]);
  ++logs[kSummaryPageSize].first_index;
  EXPECT_THAT(list_oldest_logs(make_lister(), logs[4319].last_index), SizeIs(4320));
  EXPECT_EQ(request_count, 5);
}

}  // namespace
}  // namespace tideline::archive
