// Objects with which archivers tell `archive status` about tasks that keep failing, although the log arrives.
#pragma once

#include "archive/format/archive.h"

namespace tideline::archive {

// A report that has not been written again for this long is from an archiver that no longer has the task.
constexpr Duration kFailureReportLifetime = std::chrono::minutes(30);

// `task_name` identifies the report, and is a valid part of an object's name.
void write_failure_report(Archive& archive, const std::string& task_name, const std::string& description);
// Does nothing if there is no such report.
void remove_failure_report(Archive& archive, const std::string& task_name);
// Returns the descriptions of the reports that are current at `now`, which is since the Unix epoch.
std::vector<std::string> read_failure_reports(const Archive& archive, Duration now);

}  // namespace tideline::archive
