// Checks the bank accounts, which have too many transactions for a search. A read of all accounts must total
// 0. Each read and rejection must fit the adds that completed before it, plus some of the concurrent ones.
#pragma once

#include <map>
#include <string_view>
#include <vector>

#include "checker/execution.h"
#include "checker/report.h"

namespace tideline::checker {

class BankCheck {
 public:
  explicit BankCheck(Report& report) : report_(report) {}

  // Takes the operations of `decoded` that concern bank accounts, at most one for each account.
  void add_execution(const DecodedExecution& decoded);
  void check_balances();

 private:
  struct Transfer {
    Execution execution;
    int64_t amount = 0;
  };
  // The execution saw a balance from `min` to `max`.
  struct Observation {
    Execution execution;
    int64_t min = 0;
    int64_t max = 0;
  };
  struct Account {
    std::vector<Transfer> transfers;
    std::vector<Observation> observations;
  };

  void add_rejection(const DecodedExecution& decoded);
  void check_account(std::string_view name, const Account& account);

  Report& report_;
  std::map<std::string_view, Account> accounts_;
};

}  // namespace tideline::checker
