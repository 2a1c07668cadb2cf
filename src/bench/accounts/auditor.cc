#include "bench/accounts/auditor.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace tideline::bench {
namespace {

constexpr size_t kOperationIndexBytes = 2;
constexpr size_t kMaxPendingLookUps = 10'000;

// Most histories fit in a short first page, so many accounts share a transaction. The rest get long pages.
struct PageSize {
  uint32_t row_count;
  size_t accounts_per_batch;
};
constexpr PageSize kFirstPage = {100, 100};
constexpr PageSize kLaterPage = {10'000, 4};

struct HistoryCursor {
  std::string start{kHistoryPrefix};
  bool is_finished = false;
};

std::string get_stamp(const std::string& item) {
  const std::string suffix = item.substr(kHistoryPrefix.size());
  return suffix.substr(0, suffix.size() - kOperationIndexBytes);
}

}  // namespace

void AuditReport::merge_from(const AuditReport& other) {
  account_count += other.account_count;
  expected_total += other.expected_total;
  actual_total += other.actual_total;
  entry_count += other.entry_count;
  request_count += other.request_count;
  errors.merge_from(other.errors);
}

Auditor::Auditor(const AccountSet& accounts) : accounts_(accounts) {
  const int64_t balance = accounts.get_workload().initial_balance;
  balances_.assign(get_index(accounts.get_space().get_id_count()) + 1, {balance, balance});
  is_touched_.resize(balances_.size());
}

std::string Auditor::describe_account(AccountId account) const {
  return std::string(accounts_.get_space().get_partition(account));
}

void Auditor::read_balances(std::function<bool(AccountId)> is_selected, const BalanceVisitor& visit) const {
  const size_t balance_count = accounts_.get_balance_count();
  const auto add_gets = [&](AccountId, std::string_view partition, client::Transaction& transaction) {
    for (size_t index = 0; index < balance_count; ++index) transaction.get(partition, kBalanceItems[index]);
  };
  const auto visit_values = [&](std::span<const AccountId> batch, const client::Result& result) {
    for (size_t index = 0; index < batch.size() * balance_count; ++index) {
      visit(batch[index / balance_count], index % balance_count,
            decode_balance(accounts_.get_workload(), result.reads.at(index).value));
    }
  };
  accounts_.run_batches({"reading the balances", accounts_.get_balance_batch_size(), std::move(is_selected),
                         add_gets, visit_values});
}

void Auditor::read_initial_balances() {
  std::optional<AccountId> missing_account;
  read_balances({}, [&](AccountId account, size_t balance_index, std::optional<int64_t> balance) {
    if (!balance) missing_account = account;
    balances_[get_index(account)][balance_index] = balance.value_or(0);
  });
  if (missing_account) {
    throw std::runtime_error(fmt::format("account {} is not loaded for workload {}; run without --skip-load",
                                         describe_account(*missing_account), accounts_.get_workload().name));
  }
}

void Auditor::apply_legs(const Ledger& ledger, bool marks_touched) {
  ledger.visit_legs([&](const Leg& leg) {
    if (!accounts_.get_slice().contains_account(leg.account)) return;
    if (leg.account >= accounts_.get_space().get_id_count()) {
      throw std::runtime_error(
          fmt::format("a ledger names {}, which is beyond --accounts", describe_account(leg.account)));
    }
    balances_[get_index(leg.account)][leg.balance_index] += leg.amount;
    if (marks_touched) is_touched_[get_index(leg.account)] = true;
  });
}

void Auditor::add_earlier_ledger(const Ledger& ledger) { apply_legs(ledger, /*marks_touched=*/false); }

void Auditor::add_ledger(const Ledger& ledger) {
  apply_legs(ledger, /*marks_touched=*/true);
  const auto is_in_slice = [&](const auto& record) {
    return accounts_.get_slice().contains_account(record.account);
  };
  std::ranges::copy_if(ledger.entries, std::back_inserter(entries_), is_in_slice);
  std::ranges::copy_if(ledger.requests, std::back_inserter(requests_), is_in_slice);
  if (accounts_.get_slice().index == 0) report_.errors.merge_from(ledger.errors);
}

void Auditor::check_balances() {
  const auto is_touched = [&](AccountId account) -> bool { return is_touched_[get_index(account)]; };
  read_balances(is_touched, [&](AccountId account, size_t balance_index, std::optional<int64_t> actual) {
    const int64_t expected = balances_[get_index(account)][balance_index];
    report_.account_count += balance_index == 0 ? 1 : 0;
    report_.expected_total += expected;
    report_.actual_total += actual.value_or(0);
    if (actual == expected && expected >= 0) return;
    report_.errors.add_message(fmt::format(
        "{} of {}: expected {}{}, found {}", kBalanceItems[balance_index], describe_account(account),
        expected, expected < 0 ? " (an overdraft)" : "", actual ? std::to_string(*actual) : "no balance"));
  });
}

std::vector<ExpectedEntry> Auditor::read_histories(const RunPlan& plan) const {
  const AuditSample sample(plan, accounts_.get_space());
  const AccountSlice& slice = accounts_.get_slice();
  absl::flat_hash_map<AccountId, HistoryCursor> cursors;
  for (uint64_t account = slice.index; account < accounts_.get_space().get_id_count();
       account += slice.count) {
    if (is_touched_[get_index(account)] && sample.contains_account(account)) cursors.try_emplace(account);
  }
  const uint64_t run_id = plan.get_run_id();
  std::vector<ExpectedEntry> entries;
  for (PageSize page = kFirstPage; !cursors.empty(); page = kLaterPage) {
    const auto add_scan = [&](AccountId account, std::string_view partition,
                              client::Transaction& transaction) {
      transaction.scan(partition,
                       {.start = cursors.at(account).start, .end = kHistoryEnd, .limit = page.row_count});
    };
    const auto collect_rows = [&](std::span<const AccountId> batch, const client::Result& result) {
      for (size_t index = 0; index < batch.size(); ++index) {
        const std::vector<client::Row>& rows = result.get_rows(index);
        for (const client::Row& row : rows) {
          if (is_entry_of_run(row.value.bytes, run_id))
            entries.push_back({batch[index], get_stamp(row.item), row.value.bytes});
        }
        cursors.at(batch[index]) = {rows.empty() ? "" : rows.back().item + '\0',
                                    rows.size() < page.row_count};
      }
    };
    accounts_.run_batches({"reading the histories", page.accounts_per_batch,
                           [&](AccountId account) { return cursors.contains(account); }, add_scan,
                           collect_rows});
    absl::erase_if(cursors, [](const auto& cursor) { return cursor.second.is_finished; });
  }
  return entries;
}

void Auditor::check_histories(const RunPlan& plan) {
  std::vector<ExpectedEntry> stored_entries = read_histories(plan);
  std::ranges::sort(stored_entries);
  std::ranges::sort(entries_);
  const auto report_difference = [&](const auto& entries, const auto& other_entries,
                                     std::string_view problem) {
    std::vector<ExpectedEntry> difference;
    std::ranges::set_difference(entries, other_entries, std::back_inserter(difference));
    for (const ExpectedEntry& entry : difference) {
      report_.errors.add_message(fmt::format("history of {}: the entry with stamp {} is {}",
                                             describe_account(entry.account),
                                             absl::BytesToHexString(entry.stamp), problem));
    }
  };
  report_difference(entries_, stored_entries, "missing");
  report_difference(stored_entries, entries_, "unexpected");
  report_.entry_count = entries_.size();
}

std::vector<std::vector<client::Outcome>> Auditor::look_up_requests() const {
  const AccountSpace& space = accounts_.get_space();
  std::vector<std::vector<client::Outcome>> outcomes(requests_.size());
  accounts_.run_at_sites(kMaxPendingLookUps, [&](SiteId site, client::Client& client,
                                                 PendingCounter& pending) {
    for (size_t index = 0; index < requests_.size(); ++index) {
      const ExpectedRequest& request = requests_[index];
      if (space.get_site(request.account) != site) continue;
      const auto store_outcome = [&, index](const client::Result& result) {
        if (result.outcome != client::Outcome::kUnknown) outcomes[index].push_back(result.outcome);
        pending.remove_request();
      };
      for (const AccountId account : request.id_accounts) {
        pending.add_request();
        client.submit_look_up(space.get_partition(account), request.request_id, {.on_final = store_outcome});
      }
    }
  });
  return outcomes;
}

void Auditor::check_requests() {
  const std::vector<std::vector<client::Outcome>> outcomes = look_up_requests();
  for (size_t index = 0; index < requests_.size(); ++index) {
    const ExpectedRequest& request = requests_[index];
    const client::Outcome expected =
        request.is_committed ? client::Outcome::kCommitted : client::Outcome::kRejected;
    if (outcomes[index] == std::vector{expected}) continue;
    report_.errors.add_message(fmt::format("request id {} of {}: expected one outcome, {}; found {}{}{}",
                                           absl::BytesToHexString(request.request_id),
                                           describe_account(request.account), to_string(expected),
                                           outcomes[index].size(), outcomes[index].empty() ? "" : ", ",
                                           outcomes[index].empty() ? "" : to_string(outcomes[index][0])));
  }
  report_.request_count = requests_.size();
}

AuditReport Auditor::audit_run(const RunPlan& plan) {
  check_balances();
  check_histories(plan);
  check_requests();
  is_touched_.assign(is_touched_.size(), false);
  entries_.clear();
  requests_.clear();
  return std::exchange(report_, {});
}

}  // namespace tideline::bench
