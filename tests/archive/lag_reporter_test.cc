#include "archive/backup/lag_reporter.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "archive/maintenance/failure_reports.h"
#include "base/clock.h"
#include "support/temporary_directory.h"

namespace tideline::archive {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using namespace std::chrono_literals;

class LagReporterTest : public testing::Test {
 protected:
  static uint64_t get_clock(Duration offset) { return (read_wall_clock() + offset).count(); }
  std::vector<std::string> read_reports() const { return read_failure_reports(archive, read_wall_clock()); }

  TemporaryDirectory directory;
  Archive archive{{directory.get_path()}, "cluster", {.shards = {{}}}};
  LagReporter reporter{archive, 0, 50s};
};

TEST_F(LagReporterTest, ReportsALagOnlyWhileTheClockHidesIt) {
  reporter.record_upload(get_clock(-1h), 1h);
  reporter.record_upload(get_clock(24h), 50s);
  EXPECT_THAT(read_reports(), IsEmpty());
  reporter.record_upload(get_clock(24h), 51s);
  EXPECT_THAT(read_reports(), ElementsAre(HasSubstr("shard 0 reaches the archive more than 50s late")));
  reporter.record_upload(get_clock(24h), 1s);
  EXPECT_THAT(read_reports(), IsEmpty());
}

TEST_F(LagReporterTest, RemovesTheReportOfAnotherArchiver) {
  LagReporter(archive, 0, 50s).record_upload(get_clock(24h), 1h);
  reporter.record_upload(get_clock(24h), 1s);
  EXPECT_THAT(read_reports(), IsEmpty());
}

}  // namespace
}  // namespace tideline::archive
