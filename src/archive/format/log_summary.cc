#include "archive/format/log_summary.h"

#include <algorithm>

namespace tideline::archive {
namespace {

// Replaces the objects of `logs` that end at or after `min_last_index` by a page. Returns false at the end of
// the list.
bool append_page(const LogLister& list_logs, EpochIndex min_last_index, std::vector<LogName>& logs) {
  std::vector<LogName> page = list_logs(min_last_index, kSummaryPageSize);
  // The next page would start at the same index.
  const bool needs_full_list = page.size() == kSummaryPageSize && page.back().last_index == min_last_index;
  if (needs_full_list) page = list_logs(min_last_index, SIZE_MAX);
  while (!logs.empty() && logs.back().last_index >= min_last_index) logs.pop_back();
  logs.insert(logs.end(), page.begin(), page.end());
  return !needs_full_list && page.size() == kSummaryPageSize;
}

}  // namespace

std::vector<LogName> merge_logs(std::vector<LogName> logs) {
  std::erase_if(logs, [](const LogName& log) { return log.is_unreadable; });
  std::ranges::sort(logs, {}, &LogName::first_index);
  std::vector<LogName> ranges;
  for (const LogName& log : logs) {
    if (ranges.empty() || log.first_index > ranges.back().last_index + 1) ranges.push_back(log);
    ranges.back().last_index = std::max(ranges.back().last_index, log.last_index);
    ranges.back().resolved_clock = std::max(ranges.back().resolved_clock, log.resolved_clock);
  }
  return ranges;
}

std::vector<EpochRange> make_epoch_ranges(const std::vector<LogName>& merged_logs) {
  std::vector<EpochRange> ranges;
  ranges.reserve(merged_logs.size());
  for (const LogName& log : merged_logs) ranges.push_back({log.first_index, log.last_index});
  return ranges;
}

LogSummary read_log_summary(const Archive& archive) {
  LogSummary summary;
  const std::optional<std::string> payload = archive.find_payload(kSummaryName);
  return payload && decode(*payload, summary) ? summary : LogSummary();
}

std::vector<EpochRange> list_epoch_ranges(const LogLister& list_logs) {
  std::vector<LogName> merged_logs;
  EpochIndex index = 0;
  for (bool has_more = true; has_more;) {
    std::vector<LogName> page;
    has_more = append_page(list_logs, index, page);
    if (has_more) index = page.back().last_index;
    page.insert(page.end(), merged_logs.begin(), merged_logs.end());
    merged_logs = merge_logs(std::move(page));
  }
  return make_epoch_ranges(merged_logs);
}

PartialLogList list_logs_partially(const LogLister& list_logs, const std::vector<EpochRange>& ranges,
                                   EpochIndex tail_index) {
  PartialLogList list;
  for (bool has_more = append_page(list_logs, 0, list.logs); has_more;) {
    const EpochIndex index = list.logs.back().last_index;
    const auto range = std::ranges::upper_bound(ranges, index, {}, &EpochRange::last_index);
    const bool is_summarized = range != ranges.end() && range->first_index <= index && index < tail_index;
    const EpochIndex next_index = is_summarized ? std::min(range->last_index, tail_index) : index;
    has_more = append_page(list_logs, next_index, list.logs);
    if (!is_summarized) continue;
    const bool has_next_epoch = std::ranges::any_of(list.logs, [&](const LogName& log) {
      return log.first_index <= next_index && next_index <= log.last_index;
    });
    // Something else has deleted objects, or changed their storage class.
    if (!has_next_epoch || std::ranges::any_of(list.logs, &LogName::is_unreadable))
      return {list_logs(0, SIZE_MAX)};
    list.skipped_ranges.push_back({index + 1, next_index});
  }
  return list;
}

std::vector<LogName> list_oldest_logs(const LogLister& list_logs, EpochIndex max_last_index) {
  std::vector<LogName> logs;
  for (EpochIndex index = 0; index <= max_last_index && append_page(list_logs, index, logs);)
    index = logs.back().last_index;
  while (!logs.empty() && logs.back().last_index > max_last_index) logs.pop_back();
  return logs;
}

}  // namespace tideline::archive
