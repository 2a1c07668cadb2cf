#include "archive/feed/log_search.h"

#include <algorithm>

namespace tideline::archive {
namespace {

constexpr size_t kPageSize = 64;
// In microseconds. The first estimate aims this far before the clock, so that its page includes the clock.
constexpr uint64_t kFirstMargin = 120'000'000;
// After this many estimates, the probes bisect, which bounds the search of an uneven log.
constexpr int kEstimateCount = 3;

EpochIndex estimate_index(const LogPoint& lower, const LogPoint& upper, uint64_t clock) {
  if (clock <= lower.clock || upper.clock <= lower.clock) return lower.index;
  const double fraction = static_cast<double>(std::min(clock, upper.clock) - lower.clock) /
                          static_cast<double>(upper.clock - lower.clock);
  return lower.index + static_cast<EpochIndex>(fraction * static_cast<double>(upper.index - lower.index - 1));
}

// Returns a page at or after `lower` that has the first object of `is_past`, or else the end of the list.
// `upper` is an estimate of a later point.
std::vector<LogName> find_page(uint64_t clock, LogPoint lower, LogPoint upper, const LogLister& list_logs,
                               const std::function<bool(const LogName&)>& is_past) {
  uint64_t margin = kFirstMargin;
  // Of the page that ends at `lower`. The next one probably covers as many.
  EpochIndex page_epoch_count = kPageSize;
  for (int probe_count = 0;; ++probe_count) {
    EpochIndex index = lower.index;
    // An estimate needs the clock of the oldest object.
    if (lower.index > 0 && lower.index + page_epoch_count < upper.index) {
      index = probe_count >= kEstimateCount ? lower.index + (upper.index - lower.index) / 2
                                            : estimate_index(lower, upper, clock - std::min(clock, margin));
    }
    std::vector<LogName> page = list_logs(index, kPageSize);
    const bool is_full = page.size() == kPageSize;
    if (is_full && page.back().resolved_clock > page.front().resolved_clock)
      margin = (page.back().resolved_clock - page.front().resolved_clock) / 2;
    if (index > lower.index && (page.empty() || is_past(page.front()))) {
      upper = {index, page.empty() ? clock : page.front().resolved_clock};
    } else if (is_full && std::ranges::none_of(page, is_past)) {
      page_epoch_count = page.back().last_index - page.front().last_index;
      lower = {std::max(page.back().last_index, index + 1), page.back().resolved_clock};
    } else {
      return page;
    }
  }
}

}  // namespace

std::optional<LogName> find_start_log(uint64_t clock, LogPoint end, std::span<const BaseName> bases,
                                      const LogLister& list_logs,
                                      const std::function<uint64_t(const LogName&)>& read_start_clock) {
  LogPoint lower;
  LogPoint upper = end;
  for (const BaseName& base : bases) {
    if (base.index < upper.index) (base.clock <= clock ? lower : upper) = {base.index, base.clock};
  }
  const auto is_past = [&](const LogName& log) {
    return log.resolved_clock > clock || log.last_index >= end.index;
  };
  while (true) {
    std::vector<LogName> logs = find_page(clock, lower, upper, list_logs, is_past);
    // The start of the first object that resolves a higher clock is usually early enough. Objects of several
    // archivers overlap, so one that starts before it may be listed after it.
    const auto past_log = std::ranges::find_if(logs, is_past);
    const EpochIndex max_first_index = past_log == logs.end() ? end.index : past_log->first_index;
    std::ranges::sort(logs, std::greater(), &LogName::first_index);
    const EpochIndex previous_end_index = end.index;
    for (const LogName& log : logs) {
      if (log.first_index > std::min(max_first_index, end.index)) continue;
      const uint64_t start_clock = read_start_clock(log);
      if (start_clock <= clock) return log;
      end = {log.first_index - 1, start_clock};
    }
    if (end.index == previous_end_index && lower.index == 0) return std::nullopt;
    lower = {};
    upper = end;
  }
}

}  // namespace tideline::archive
