#include "server/frontend/read_pacer.h"

namespace tideline {
namespace {

// A group may use the reserve for this many reads, or for one while the size of results is unknown.
constexpr size_t kMaxReserveReadCount = 16;
// Beyond this many groups, one whose reads have all been aborted is forgotten.
constexpr size_t kMaxIdleGroupCount = 1024;

}  // namespace

ReadPacer::Decision ReadPacer::decide_read(ReadGroupId id) const {
  const auto entry = groups_.find(id);
  const Group group = entry == groups_.end() ? Group() : entry->second;
  const bool may_use_reserve = group.read_count < (has_result_ ? kMaxReserveReadCount : 1);
  if (window_.is_nearly_at_limit() && !may_use_reserve)
    return group.is_stalled ? Decision::kRefuse : Decision::kDefer;
  if (is_awaiting_memory_ && active_.retained_count + group.retained_count > 0) return Decision::kDefer;
  // The reads of a group that stalls only in its confirmations do have results.
  const size_t result_count =
      active_.read_count + (group.is_stalled && group.answered_count > 0 ? group.read_count : 0);
  return window_.has_result_capacity(result_count) ||
                 (may_use_reserve && window_.has_result_reserve(result_count))
             ? Decision::kStart
             : Decision::kDefer;
}

bool ReadPacer::is_pacing() const {
  return (is_awaiting_memory_ && active_.retained_count > 0) ||
         (window_.is_nearly_at_limit() && stalled_.read_count == 0) ||
         !window_.has_result_capacity(active_.read_count);
}

void ReadPacer::update_group(Group& group, const auto& update) {
  get_totals(group).read_count -= group.read_count;
  get_totals(group).retained_count -= group.retained_count;
  update();
  get_totals(group).read_count += group.read_count;
  get_totals(group).retained_count += group.retained_count;
}

void ReadPacer::add_read(ReadGroupId id, Time now) {
  Group& group = groups_.try_emplace(id, Group{.progress_time = now}).first->second;
  update_group(group, [&] { ++group.read_count; });
}

void ReadPacer::record_provisional_answer(ReadGroupId id, ReadState state, bool retains_results) {
  has_result_ = true;
  Group& group = groups_.at(id);
  update_group(group, [&] {
    group.answered_count += !state.has_answer;
    group.retained_count += retains_results && !state.has_retained_results;
  });
}

void ReadPacer::remove_read(ReadGroupId id, ReadState state, Cause cause, Time now) {
  const bool is_executed = cause == Cause::kNone || cause == Cause::kResultMemory;
  has_result_ |= is_executed;
  Group& group = groups_.at(id);
  update_group(group, [&] {
    --group.read_count;
    group.answered_count -= state.has_answer;
    group.retained_count -= state.has_retained_results;
    if (!is_executed) return;
    group.progress_time = now;
    group.is_stalled = false;
  });
  if (group.read_count == 0 && (is_executed || groups_.size() > kMaxIdleGroupCount)) groups_.erase(id);
  if (state.has_retained_results) {
    is_awaiting_memory_ = false;
  } else if (cause == Cause::kResultMemory) {
    is_awaiting_memory_ = active_.retained_count + stalled_.retained_count > 0;
  }
}

void ReadPacer::mark_stalled_groups(Time now) {
  for (auto& entry : groups_) {
    Group& group = entry.second;
    if (now - group.progress_time >= kStallTimeout) update_group(group, [&] { group.is_stalled = true; });
  }
}

}  // namespace tideline
