#include "model/horizons.h"

namespace tideline {

Horizon& Horizons::get_history_horizon(std::string_view prefix) {
  const auto entry = std::ranges::find(history, prefix, &HistoryHorizon::prefix);
  return (entry != history.end() ? *entry : history.emplace_back(HistoryHorizon{std::string(prefix)}))
      .horizon;
}

Horizon Horizons::find_history_horizon(std::string_view prefix) const {
  const auto entry = std::ranges::find(history, prefix, &HistoryHorizon::prefix);
  return entry != history.end() ? entry->horizon : Horizon();
}

void Horizons::merge_horizons(const Horizons& other) {
  const auto raise_horizon = [](Horizon& horizon, const Horizon& bound) {
    if (bound.clock > horizon.clock) horizon = bound;
  };
  clock = std::max(clock, other.clock);
  raise_horizon(request_ids, other.request_ids);
  raise_horizon(results, other.results);
  for (const auto& [prefix, horizon] : other.history) raise_horizon(get_history_horizon(prefix), horizon);
  purge = std::max(purge, other.purge);
  for (const std::string& prefix : other.history_scope.plain_prefixes) history_scope.add_plain_prefix(prefix);
}

bool Horizons::is_far_ahead_of(const Horizons& earlier) const {
  return purge != earlier.purge || request_ids.is_overdue(earlier.request_ids.clock) ||
         results.is_overdue(earlier.results.clock) ||
         std::ranges::any_of(history, [&](const HistoryHorizon& entry) {
           return entry.horizon.is_overdue(earlier.find_history_horizon(entry.prefix).clock);
         });
}

Horizons combine_shard_horizons(std::span<const Horizons> shards) {
  Horizons combined;
  for (const Horizons& shard : shards) combined.merge_horizons(shard);
  for (HistoryHorizon& entry : combined.history) {
    bool is_in_effect = true;
    for (const Horizons& shard : shards) {
      if (std::ranges::count(shard.history_scope.history_prefixes, entry.prefix) > 0) continue;
      // This shard may have plain items with the prefix, above its own horizon.
      is_in_effect = false;
      entry.horizon.clock = std::min(entry.horizon.clock, shard.find_history_horizon(entry.prefix).clock);
    }
    if (is_in_effect) combined.history_scope.history_prefixes.push_back(entry.prefix);
  }
  return combined;
}

}  // namespace tideline
