// Which data of a shard has expired (docs/internals/retention.md). Clocks are in microseconds since the Unix
// epoch, and none of them ever decreases.
#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "base/codec.h"
#include "model/history_scope.h"
#include "model/stamped_item.h"

namespace tideline {

struct Horizon {
  // Data with a lower clock has expired. 0 means that none has.
  uint64_t clock = 0;
  // A store may keep expired data for this many microseconds, so that it can remove whole files.
  uint64_t grace_period_us = 0;

  bool has_expired(uint64_t data_clock) const { return data_clock < clock; }
  bool is_overdue(uint64_t data_clock) const {
    return has_expired(data_clock) && clock - data_clock > grace_period_us;
  }
  bool operator==(const Horizon&) const = default;
  TIDELINE_FIELDS(clock, grace_period_us)
};

// For the stamped items that start with `prefix`.
struct HistoryHorizon {
  std::string prefix;
  Horizon horizon;

  bool operator==(const HistoryHorizon&) const = default;
  TIDELINE_FIELDS(prefix, horizon)
};

// What a purge removes from the files of a replica, besides all else that has expired when it starts.
struct PurgeScope {
  // The rows that were deleted or replaced up to this clock.
  uint64_t write_clock = 0;
  // The stored results below this clock.
  uint64_t result_clock = 0;

  // The values of a partition that was deleted before the result are gone.
  uint64_t get_erasure_clock() const { return std::min(write_clock, result_clock); }
  auto operator<=>(const PurgeScope&) const = default;
  TIDELINE_FIELDS(write_clock, result_clock)
};

struct Horizons {
  // The shard's clock at which they take effect. It identifies them, and is 0 for a shard without retention.
  uint64_t clock = 0;
  Horizon request_ids;
  Horizon results;
  // A prefix stays after its retention is revoked, because some of its expired rows may remain.
  std::vector<HistoryHorizon> history;
  // The last purge that the replicas were told to run.
  PurgeScope purge;
  HistoryScope history_scope;

  bool has_item_expired(std::string_view item) const {
    if (history.empty() || !has_stamp_suffix(item)) return false;
    return std::ranges::any_of(history, [&](const HistoryHorizon& entry) {
      return entry.horizon.has_expired(load_stamp_clock(item)) && has_history_prefix(item, entry.prefix);
    });
  }
  // Adds `prefix` if it is new.
  Horizon& get_history_horizon(std::string_view prefix);
  // Returns the default for an unknown `prefix`.
  Horizon find_history_horizon(std::string_view prefix) const;
  // Makes everything expire that has in `other`, and adds its plain prefixes.
  void merge_horizons(const Horizons& other);
  // True if some data has become overdue since `earlier` whose expiry that did not know, or for a new purge.
  bool is_far_ahead_of(const Horizons& earlier) const;

  bool operator==(const Horizons&) const = default;
  TIDELINE_FIELDS(clock, request_ids, results, history, purge, history_scope)
};

// Returns the horizons for a new shard that gets the unexpired rows of all `shards`.
Horizons combine_shard_horizons(std::span<const Horizons> shards);

}  // namespace tideline
