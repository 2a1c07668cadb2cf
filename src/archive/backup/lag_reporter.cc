#include "archive/backup/lag_reporter.h"

#include <fmt/format.h>

#include "archive/maintenance/failure_reports.h"
#include "archive/maintenance/instant_age.h"
#include "base/clock.h"
#include "config/units.h"

namespace tideline::archive {

void LagReporter::record_upload(uint64_t clock, Duration lag) {
  const bool is_clock_ahead = is_in_future(Duration(clock), read_wall_clock());
  const bool needs_report = is_clock_ahead && lag > max_lag_;
  const Time now = read_monotonic_clock();
  // A report expires, and that of an archiver which has stopped must be removed.
  if (needs_report == has_report_ && (!is_clock_ahead || now < next_request_time_)) return;
  const std::string task_name = fmt::format("log-{:04}", int{shard_});
  if (needs_report) {
    write_failure_report(archive_, task_name,
                         fmt::format("the log of shard {} reaches the archive more than {} late", shard_,
                                     format_duration(max_lag_)));
  } else {
    remove_failure_report(archive_, task_name);
  }
  has_report_ = needs_report;
  next_request_time_ = now + max_lag_;
}

}  // namespace tideline::archive
