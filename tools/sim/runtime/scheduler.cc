#include "sim/runtime/scheduler.h"

#include <algorithm>
#include <utility>

namespace tideline::sim {

void Scheduler::schedule_task(TaskGroup group, Duration delay, Task task) {
  push_event({now_ + delay, next_sequence_++, group, std::move(task)});
}

void Scheduler::run_for(Duration duration) {
  const Time end = now_ + duration;
  while (!heap_.empty() && heap_.front().time <= end) {
    std::pop_heap(heap_.begin(), heap_.end(), std::greater<>());
    Event event = std::move(heap_.back());
    heap_.pop_back();
    now_ = std::max(now_, event.time);
    GroupState& state = get_state(event.group);
    if (state.is_cancelled) continue;
    if (state.is_suspended) {
      state.deferred_events.push_back(std::move(event));
    } else {
      event.task();
    }
  }
  now_ = end;
}

TaskGroup Scheduler::create_group() {
  groups_.emplace_back();
  return static_cast<TaskGroup>(groups_.size() - 1);
}

void Scheduler::set_suspended(TaskGroup group, bool is_suspended) {
  GroupState& state = get_state(group);
  state.is_suspended = is_suspended;
  if (is_suspended) return;
  for (Event& event : std::exchange(state.deferred_events, {})) push_event(std::move(event));
}

void Scheduler::cancel_group(TaskGroup group) { get_state(group) = {.is_cancelled = true}; }

void Scheduler::push_event(Event event) {
  heap_.push_back(std::move(event));
  std::push_heap(heap_.begin(), heap_.end(), std::greater<>());
}

}  // namespace tideline::sim
