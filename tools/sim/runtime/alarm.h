#pragma once

#include <utility>

#include "sim/runtime/scheduler.h"

namespace tideline::sim {

// Runs one task at the earliest of the times that were requested since it last ran.
class Alarm {
 public:
  Alarm(Scheduler& scheduler, TaskGroup group, Task task)
      : scheduler_(scheduler), group_(group), task_(std::move(task)) {}
  Alarm(const Alarm&) = delete;
  Alarm& operator=(const Alarm&) = delete;

  void request_after(Duration delay) {
    const Time time = scheduler_.get_time() + delay;
    if (time >= due_time_) return;
    due_time_ = time;
    scheduler_.schedule_task(group_, delay, [this, time] {
      if (time != due_time_) return;
      due_time_ = Time::max();
      task_();
    });
  }

 private:
  Scheduler& scheduler_;
  TaskGroup group_;
  Task task_;
  Time due_time_ = Time::max();
};

}  // namespace tideline::sim
