#include "sim/cluster/staleness_monitor.h"

#include <algorithm>

#include "model/limits.h"
#include "sim/runtime/environment.h"

namespace tideline::sim {

void StalenessMonitor::start_send(uint64_t id, const Transaction& transaction, Time now) {
  const ReadOptions& options = transaction.read_options;
  const std::chrono::milliseconds max_staleness(options.max_staleness_ms == 0 ? kDefaultMaxStalenessMs
                                                                              : options.max_staleness_ms);
  PendingSend& send = pending_sends_[id];
  for (const Operation& operation : transaction.operations) {
    if (options.mode == ReadMode::kLocal)
      send.min_clock =
          std::max(send.min_clock, find_confirmed_clock(operation.partition, now - max_staleness));
    // An operation with expressions may be skipped by its guard.
    if (operation.is_write() && operation.expressions.empty())
      send.written_partitions.emplace_back(operation.partition);
  }
}

void StalenessMonitor::finish_send(uint64_t id, const Answer& answer, Time now) {
  const PendingSend send = std::move(pending_sends_.extract(id).mapped());
  require_condition(answer.clock == 0 || answer.clock >= send.min_clock,
                    "local read {} has the clock {}, but max_staleness requires the write with the clock {}",
                    id, answer.clock, send.min_clock);
  if (answer.verdict.outcome != Outcome::kCommitted) return;
  for (const std::string& partition : send.written_partitions) {
    const uint64_t clock = std::max(find_confirmed_clock(partition, now), answer.verdict.stamp.clock);
    confirmed_clocks_[partition][now] = clock;
  }
}

uint64_t StalenessMonitor::find_confirmed_clock(std::string_view partition, Time time) const {
  const auto clocks = confirmed_clocks_.find(partition);
  if (clocks == confirmed_clocks_.end()) return 0;
  const auto later = clocks->second.upper_bound(time);
  return later == clocks->second.begin() ? 0 : std::prev(later)->second;
}

}  // namespace tideline::sim
