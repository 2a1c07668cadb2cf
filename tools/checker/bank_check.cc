#include "checker/bank_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "checker/conventions.h"

namespace tideline::checker {
namespace {

// The sum of the amounts whose events precede a given event.
class PrefixSums {
 public:
  void add_amount(EventIndex event, int64_t amount) { sums_.emplace_back(event, amount); }

  void accumulate_amounts() {
    std::ranges::sort(sums_);
    for (size_t index = 1; index < sums_.size(); ++index) sums_[index].second += sums_[index - 1].second;
  }

  int64_t get_sum_before(EventIndex event) const {
    const auto end = std::ranges::lower_bound(sums_, event, {}, &std::pair<EventIndex, int64_t>::first);
    return end == sums_.begin() ? 0 : std::prev(end)->second;
  }

 private:
  std::vector<std::pair<EventIndex, int64_t>> sums_;
};

}  // namespace

void BankCheck::add_execution(const DecodedExecution& decoded) {
  if (!decoded.is_committed()) return add_rejection(decoded);
  int read_count = 0;
  __int128 total = 0;
  for (size_t index = 0; index < decoded.operations.size(); ++index) {
    const Operation& operation = decoded.operations[index];
    if (!is_bank_account(operation.partition) || operation.item != kBankItem) continue;
    Account& account = accounts_[operation.partition];
    if (operation.kind == OperationKind::kAdd)
      account.transfers.push_back({decoded.execution, operation.amount});
    if (operation.kind != OperationKind::kGet) continue;
    Entry entry;
    TIDELINE_CHECK(decode(decoded.entries[index], entry));
    account.observations.push_back({decoded.execution, entry.value.integer, entry.value.integer});
    total += entry.value.integer;
    ++read_count;
  }
  if (read_count == kBankAccountCount && total != 0) {
    report_.add_violation(Anomaly::kBankTotal, fmt::format("The accounts total {}; expected 0.", total),
                          std::array{decoded.execution.request});
  }
}

void BankCheck::add_rejection(const DecodedExecution& decoded) {
  const Operation& failed = decoded.operations[decoded.verdict.failed_operation];
  if (!is_bank_account(failed.partition)) return;
  if (!failed.has_min || decoded.verdict.reject_reason != RejectReason::kBelowMin) {
    return report_.add_violation(Anomaly::kCounterOutOfRange,
                                 "The operation cannot fail for the reported reason.",
                                 std::array{decoded.execution.request});
  }
  accounts_[failed.partition].observations.push_back(
      {decoded.execution, kMinBankBalance, failed.min - failed.amount - 1});
}

void BankCheck::check_balances() {
  for (const auto& [name, account] : accounts_) check_account(name, account);
}

void BankCheck::check_account(std::string_view name, const Account& account) {
  PrefixSums started_credits;
  PrefixSums started_debits;
  PrefixSums completed_credits;
  PrefixSums completed_debits;
  for (const auto& [execution, amount] : account.transfers) {
    (amount > 0 ? started_credits : started_debits).add_amount(execution.invocation, amount);
    (amount > 0 ? completed_credits : completed_debits).add_amount(execution.response, amount);
  }
  for (PrefixSums* sums : {&started_credits, &started_debits, &completed_credits, &completed_debits}) {
    sums->accumulate_amounts();
  }
  for (const auto& [execution, min, max] : account.observations) {
    const int64_t lowest = std::max(kMinBankBalance, completed_credits.get_sum_before(execution.invocation) +
                                                         started_debits.get_sum_before(execution.response));
    const int64_t highest = started_credits.get_sum_before(execution.response) +
                            completed_debits.get_sum_before(execution.invocation);
    if (std::max(min, lowest) <= std::min(max, highest)) continue;
    return report_.add_violation(
        Anomaly::kCounterOutOfRange,
        fmt::format(
            "T{} implies that {} was from {} to {}, but the committed adds and their bound allow {} to {}.",
            execution.request, name, min, max, lowest, highest),
        std::array{execution.request});
  }
}

}  // namespace tideline::checker
