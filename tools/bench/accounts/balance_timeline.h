// The first balance of one account after each commit of a run, in stamp order, which is the serial order.
#pragma once

#include <string>
#include <vector>

#include "bench/accounts/ledger.h"

namespace tideline::bench {

class BalanceTimeline {
 public:
  // A row of a running balance: its stamp and its integer.
  using RunningBalance = std::pair<std::string, int64_t>;

  // `changes` has one element for each history entry of the run, in any order.
  BalanceTimeline(std::vector<BalanceChange> changes, int64_t final_balance);

  // Returns how `read` differs from the commits up to its clock, or an empty string.
  // A statement may lack the entries below `history_horizon`.
  std::string find_read_error(const SnapshotRead& read, uint64_t history_horizon = 0) const;
  // Returns the rows that the commits must have stored, in ascending order.
  std::vector<RunningBalance> list_running_balances() const;

 private:
  std::vector<BalanceChange> changes_;
  // balances_[i] results from the first i changes.
  std::vector<int64_t> balances_;
};

}  // namespace tideline::bench
