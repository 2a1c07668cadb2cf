// What a leader's evaluator needs to know about retention.
#pragma once

#include <functional>

#include "model/retention_settings.h"
#include "model/transaction.h"
#include "protocol/planted_bug.h"
#include "protocol/request_id/row_plan.h"
#include "protocol/retention/row_expiry.h"

namespace tideline {

// True if `operation` can create a plain item that a store cannot tell from history.
inline bool is_ambiguous_write(const Operation& operation) {
  return has_stamp_suffix(operation.item) && !operation.is_history &&
         (operation.kind == OperationKind::kPut || operation.kind == OperationKind::kAppend ||
          operation.kind == OperationKind::kAdd);
}

struct ExpiryCheck {
  // For a write. Returns true if the shard may have dropped a row of an earlier send. The caller has loaded
  // the rows before, because the store drops them only by horizons that this object has had.
  bool has_request_expired(const ShardRequestId& request) {
    const uint64_t time = get_request_time(request.id, request.declared_time);
    has_untimed_write |= time == 0;
    return horizons.request_ids.has_expired(time) && !is_planted(PlantedBug::ignore_request_time);
  }
  // False if a row with `stamp_clock` was certainly stored before `request` expired, so that it cannot have
  // replaced the request's own row. An earlier policy may have had any duration.
  bool may_follow_expiry(const ShardRequestId& request, uint64_t stamp_clock) const {
    const uint64_t time = get_request_time(request.id, request.declared_time);
    return policy == nullptr || (policy->version > 1 && time < policy->start_clock) ||
           stamp_clock - std::min(stamp_clock, time) >= policy->request_id_duration_us;
  }
  // Returns RequestRowHeader::future_time for the rows of `request`.
  uint64_t get_future_time(const ShardRequestId& request) const {
    const bool is_ahead = request.declared_time > min_stamp_clock + kMaxUnstoredLeadUs;
    return is_ahead && !is_planted(PlantedBug::forget_future_time) ? request.declared_time : 0;
  }
  // Replaces the results of a stored request with kExpiredResults, if they may not be returned or copied.
  void expire_results(RequestRowValue& row) const {
    const uint64_t clock = row.verdict.stamp.clock;
    if (has_live_results(row) &&
        (horizons.results.has_expired(clock) || (expire_overdue_results && expire_overdue_results(clock))))
      row.verdict.results = kExpiredResults;
  }
  // True for a put of history that would expire before the end of its current retention.
  bool would_lose_history(const Operation& operation) const {
    return operation.is_history && would_expire_early && would_expire_early(operation.item);
  }

  // Takes an item with a stamp suffix.
  std::function<bool(std::string_view)> would_expire_early;
  // Returns true if results with this stamp clock are past the deadline of an erasure, and then makes the
  // open epoch log that. After an outage, sends arrive before the heartbeat that advances the horizons.
  std::function<bool(uint64_t)> expire_overdue_results;
  // The leader's current one.
  const RetentionPolicy* policy = nullptr;
  // Those of the leader's sealed epochs.
  Horizons horizons;
  // No later stamp of a transaction with this shard is lower.
  uint64_t min_stamp_clock = 0;
  // RetentionKeeper clears these two.
  bool has_untimed_write = false;
  // Has the plain prefixes for which writes wait.
  HistoryScope requested_scope;
};

}  // namespace tideline
