// Simulated time and the queue of future tasks. Tasks run in order of time, then in order of scheduling.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "base/time.h"

namespace tideline::sim {

using Task = std::function<void()>;

// Tasks that are suspended or cancelled together, such as those of one process.
enum class TaskGroup : uint32_t { kGlobal };

class Scheduler {
 public:
  Time get_time() const { return now_; }
  void schedule_task(Duration delay, Task task) { schedule_task(TaskGroup::kGlobal, delay, std::move(task)); }
  void schedule_task(TaskGroup group, Duration delay, Task task);
  // Runs every task that is due within `duration`, and advances the time by it.
  void run_for(Duration duration);

  TaskGroup create_group();
  // The due tasks of a suspended group run, in order, once it is no longer suspended.
  void set_suspended(TaskGroup group, bool is_suspended);
  // No task of `group` runs again.
  void cancel_group(TaskGroup group);

 private:
  struct Event {
    Time time;
    uint64_t sequence = 0;
    TaskGroup group = TaskGroup::kGlobal;
    Task task;

    bool operator>(const Event& other) const {
      return time != other.time ? time > other.time : sequence > other.sequence;
    }
  };
  struct GroupState {
    bool is_suspended = false;
    bool is_cancelled = false;
    std::vector<Event> deferred_events;
  };

  void push_event(Event event);
  GroupState& get_state(TaskGroup group) { return groups_[static_cast<size_t>(group)]; }

  Time now_;
  uint64_t next_sequence_ = 0;
  std::vector<Event> heap_;
  std::vector<GroupState> groups_{1};
};

}  // namespace tideline::sim
