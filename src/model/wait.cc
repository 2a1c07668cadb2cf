#include "model/wait.h"

#include <algorithm>

namespace tideline {

void WaitList::add_wait(Wait wait) {
  Wait* const entry = std::ranges::find_if(waits_, [&](const Wait& other) {
    return other.cause == wait.cause && other.shard == wait.shard && other.partition == wait.partition;
  });
  if (entry != waits_.end()) {
    wait.duration_us += entry->duration_us;
    wait.repeat_count += entry->repeat_count;
    waits_.erase(entry);
  }
  const Wait* const position =
      std::ranges::upper_bound(waits_, wait.duration_us, std::greater(), &Wait::duration_us);
  waits_.insert(position, std::move(wait));
  if (waits_.size() > kMaxWaitCount) waits_.pop_back();
}

void WaitList::add_remainder(Duration total_duration, Wait wait) {
  wait.duration_us = total_duration.count();
  for (const Wait& entry : waits_) wait.duration_us -= std::min(wait.duration_us, entry.duration_us);
  if (wait.duration_us > 0 || wait.repeat_count > 0) add_wait(std::move(wait));
}

const Wait* WaitList::find_wait(WaitCause cause) const {
  const Wait* const entry = std::ranges::find(waits_, cause, &Wait::cause);
  return entry == waits_.end() ? nullptr : entry;
}

}  // namespace tideline
