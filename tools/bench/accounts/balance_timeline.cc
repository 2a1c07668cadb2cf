#include "bench/accounts/balance_timeline.h"

#include <fmt/format.h>

#include <algorithm>

namespace tideline::bench {
namespace {

uint64_t get_clock(const BalanceChange& change) { return get_stamp_clock(change.stamp); }

}  // namespace

BalanceTimeline::BalanceTimeline(std::vector<BalanceChange> changes, int64_t final_balance)
    : changes_(std::move(changes)), balances_(changes_.size() + 1, final_balance) {
  std::ranges::sort(changes_, {}, &BalanceChange::stamp);
  for (size_t count = changes_.size(); count > 0; --count)
    balances_[count - 1] = balances_[count] - changes_[count - 1].amount;
}

std::string BalanceTimeline::find_read_error(const SnapshotRead& read, uint64_t history_horizon) const {
  const size_t visible_count =
      std::ranges::upper_bound(changes_, read.clock, {}, get_clock) - changes_.begin();
  if (!read.is_statement) {
    if (read.balance == balances_[visible_count]) return "";
    return fmt::format("expected the balance {}, found {}", balances_[visible_count], read.balance);
  }
  std::vector<std::string> expected_stamps;
  for (size_t count = visible_count; count > 0 && expected_stamps.size() < kStatementEntryCount; --count)
    expected_stamps.push_back(changes_[count - 1].stamp);
  while (expected_stamps.size() > read.stamps.size() &&
         get_stamp_clock(expected_stamps.back()) < history_horizon)
    expected_stamps.pop_back();
  if (read.stamps == expected_stamps) return "";
  return fmt::format("the {} entries of the statement are not the newest {} up to that clock",
                     read.stamps.size(), expected_stamps.size());
}

std::vector<BalanceTimeline::RunningBalance> BalanceTimeline::list_running_balances() const {
  std::vector<RunningBalance> rows;
  for (size_t index = 0; index < changes_.size(); ++index) {
    if (changes_[index].has_running_balance) rows.emplace_back(changes_[index].stamp, balances_[index + 1]);
  }
  return rows;
}

}  // namespace tideline::bench
