#include "archive/backup/task_retries.h"

#include <spdlog/spdlog.h>

#include <map>

#include "archive/maintenance/failure_reports.h"
#include "base/clock.h"
#include "config/units.h"

namespace tideline::archive {
namespace {

constexpr Duration kFirstRetryDelay = std::chrono::milliseconds(500);
constexpr Duration kWarningInterval = std::chrono::seconds(10);

// A value for each index of a loop. Thread-safe, since only the task of an index uses its value.
template <typename State>
class TaskStates {
 public:
  State& get_state(size_t index) {
    const std::lock_guard lock(mutex_);
    return states_[index];
  }

 private:
  std::mutex mutex_;
  std::map<size_t, State> states_;
};

struct ReportState {
  std::optional<Time> first_failure_time;
  // An earlier process may have left one.
  bool may_have_report = true;
};

}  // namespace

TaskLoop::Task add_retries(std::string activity, Duration max_delay, TaskLoop::Task task) {
  const auto next_warning_time = std::make_shared<std::atomic<Time>>();
  const auto delays = std::make_shared<TaskStates<Duration>>();
  return [=, activity = std::move(activity), task = std::move(task)](size_t index,
                                                                     const std::stop_token& stop_token) {
    Duration& delay = delays->get_state(index);
    const Duration previous_delay = std::exchange(delay, Duration(0));
    try {
      return task(index, stop_token);
    } catch (const std::runtime_error& error) {
      const Time now = read_monotonic_clock();
      Time due_time = *next_warning_time;
      if (!stop_token.stop_requested() && now >= due_time &&
          next_warning_time->compare_exchange_strong(due_time, now + kWarningInterval))
        spdlog::warn("cannot {}, and will retry: {}", activity, error.what());
      return delay = std::max(std::min(2 * previous_delay, max_delay), kFirstRetryDelay);
    }
  };
}

TaskLoop::Task add_failure_reports(Archive& archive, Duration timeout,
                                   std::function<std::string(size_t)> format_name, TaskLoop::Task task) {
  const auto states = std::make_shared<TaskStates<ReportState>>();
  return [&archive, timeout, states, format_name = std::move(format_name), task = std::move(task)](
             size_t index, const std::stop_token& stop_token) {
    ReportState& state = states->get_state(index);
    try {
      const Duration delay = task(index, stop_token);
      if (state.may_have_report) remove_failure_report(archive, format_name(index));
      state = {.may_have_report = false};
      return delay;
    } catch (const std::runtime_error& error) {
      const Time now = read_monotonic_clock();
      state.first_failure_time = state.first_failure_time.value_or(now);
      if (now - *state.first_failure_time < timeout || stop_token.stop_requested()) throw;
      state.may_have_report = true;
      try {
        const std::string name = format_name(index);
        write_failure_report(archive, name,
                             fmt::format("an archiver's task {} has been failing for over {}: {}", name,
                                         format_duration(timeout), error.what()));
      } catch (const std::runtime_error&) {
        // An archive that takes no object gets no log either, so its age raises the alert.
      }
      throw;
    }
  };
}

}  // namespace tideline::archive
