#include "storage/store/purge_schedule.h"

#include <algorithm>
#include <utility>

namespace tideline {

std::optional<PurgeRequest> PurgeSchedule::find_request(const GarbageSummary& garbage, size_t run_count,
                                                        TimePoint now) const {
  if (requested_scope_ > purged_scope_) {
    if (active_scope_ <= purged_scope_) return PurgeRequest{.is_exhaustive = true};
    if (outcome_.required_bytes && now < backoff_end_time_) return std::nullopt;
    return PurgeRequest{outcome_.next_key.value_or(""), true, outcome_.required_bytes.value_or(0)};
  }
  if (garbage.total_bytes == 0 || now < backoff_end_time_) return std::nullopt;
  PurgeRequest request{outcome_.next_key.value_or(""), are_scans_slowed_by_tombstones(garbage)};
  if (outcome_.next_key || (outcome_.has_removed_rows && outcome_.has_kept_tombstones)) return request;
  // The rows of a single run replace no others.
  const bool may_have_garbage = run_count > 1 && (garbage.is_disk_low || now >= periodic_time_);
  if (!may_have_garbage && !is_full_compaction_due(garbage)) return std::nullopt;
  // The last pass may have spared tables with few dead rows.
  const bool needs_exhaustive_pass = request.is_exhaustive && !outcome_.required_bytes;
  if (has_changed_ || needs_exhaustive_pass) return request;
  if (!outcome_.required_bytes) return std::nullopt;
  request.required_bytes = *outcome_.required_bytes;
  return request;
}

void PurgeSchedule::record_start() {
  if (requested_scope_ > purged_scope_ && active_scope_ <= purged_scope_) {
    active_scope_ = requested_scope_;
    is_second_pass_ = false;
  } else if (outcome_.next_key) {
    return;
  }
  has_changed_ = false;
  outcome_ = {};
}

void PurgeSchedule::record_end(const PurgeOutcome& outcome, TimePoint start_time, TimePoint now) {
  outcome_.has_removed_rows |= outcome.has_removed_rows;
  outcome_.has_kept_tombstones |= outcome.has_kept_tombstones;
  if (outcome.required_bytes)
    outcome_.required_bytes = std::min(*outcome.required_bytes, outcome_.required_bytes.value_or(UINT64_MAX));
  outcome_.next_key = outcome.next_key;
  if (outcome.next_key) return;
  periodic_time_ = now + kPeriod;
  if (!outcome_.required_bytes && (!outcome_.has_kept_tombstones || std::exchange(is_second_pass_, true)))
    purged_scope_ = active_scope_;
  if (!outcome_.has_removed_rows) backoff_end_time_ = now + kBackoffFactor * (now - start_time);
}

}  // namespace tideline
