// What an archiver does when one of its tasks throws.
#pragma once

#include "archive/format/archive.h"
#include "archive/tasks.h"

namespace tideline::archive {

// Returns a task that retries `task` after an exception, with a delay that doubles up to `max_delay`. Its
// indexes together log one failure every few seconds, as "cannot `activity`".
TaskLoop::Task add_retries(std::string activity, Duration max_delay, TaskLoop::Task task);

// Returns a task that writes a failure report to `archive` once `task` has been throwing for `timeout`, and
// removes it at the next success. `format_name` returns the name of the report of an index.
TaskLoop::Task add_failure_reports(Archive& archive, Duration timeout,
                                   std::function<std::string(size_t)> format_name, TaskLoop::Task task);

}  // namespace tideline::archive
