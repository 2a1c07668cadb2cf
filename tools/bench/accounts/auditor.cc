#include "bench/accounts/auditor.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace tideline::bench {
namespace {

constexpr size_t kMaxPendingLookUps = 10'000;

}  // namespace

void AuditReport::merge_from(const AuditReport& other) {
  account_count += other.account_count;
  expected_total += other.expected_total;
  actual_total += other.actual_total;
  entry_count += other.entry_count;
  request_count += other.request_count;
  running_balance_count += other.running_balance_count;
  open_hold_count += other.open_hold_count;
  snapshot_read_count += other.snapshot_read_count;
  limit_rejection_count += other.limit_rejection_count;
  errors.merge_from(other.errors);
}

Auditor::Auditor(const AccountSet& accounts) : accounts_(accounts) {
  const std::vector<int64_t> initial_balances = get_initial_balances(accounts.get_workload());
  balance_count_ = initial_balances.size();
  is_touched_.resize(get_index(accounts.get_space().get_id_count()) + 1);
  balances_.resize(is_touched_.size() * balance_count_);
  for (auto balance = balances_.begin(); balance != balances_.end();)
    balance = std::ranges::copy(initial_balances, balance).out;
}

std::string Auditor::describe_account(AccountId account) const {
  return std::string(accounts_.get_space().get_partition(account));
}

void Auditor::read_balances(std::function<bool(AccountId)> is_selected, const BalanceVisitor& visit) const {
  const auto add_gets = [&](AccountId, std::string_view partition, client::Transaction& transaction) {
    for (size_t index = 0; index < balance_count_; ++index) transaction.get(partition, kBalanceItems[index]);
  };
  const auto visit_values = [&](std::span<const AccountId> batch, const client::Result& result) {
    for (size_t index = 0; index < batch.size() * balance_count_; ++index) {
      visit(batch[index / balance_count_], index % balance_count_,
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
    get_balance(account, balance_index) = balance.value_or(0);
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
    // An earlier run may have had a workload with more items.
    if (leg.balance_index < balance_count_) get_balance(leg.account, leg.balance_index) += leg.amount;
    if (marks_touched) is_touched_[get_index(leg.account)] = true;
  });
}

void Auditor::add_earlier_ledger(const Ledger& ledger) { apply_legs(ledger, /*marks_touched=*/false); }

void Auditor::add_ledger(const Ledger& ledger) {
  apply_legs(ledger, /*marks_touched=*/true);
  const auto is_in_slice = [&](const auto& record) {
    return accounts_.get_slice().contains_account(record.account);
  };
  const auto copy_records = [&](auto list) {
    std::ranges::copy_if(ledger.*list, std::back_inserter(records_.*list), is_in_slice);
  };
  copy_records(&Ledger::entries);
  copy_records(&Ledger::requests);
  copy_records(&Ledger::changes);
  copy_records(&Ledger::snapshot_reads);
  copy_records(&Ledger::open_holds);
  copy_records(&Ledger::limit_rejections);
  if (accounts_.get_slice().index == 0) report_.errors.merge_from(ledger.errors);
}

void Auditor::check_balances() {
  const auto is_touched = [&](AccountId account) -> bool { return is_touched_[get_index(account)]; };
  read_balances(is_touched, [&](AccountId account, size_t balance_index, std::optional<int64_t> actual) {
    const int64_t expected = get_balance(account, balance_index);
    report_.account_count += balance_index == 0 ? 1 : 0;
    if (balance_index < kSpentIndex) {
      report_.expected_total += expected;
      report_.actual_total += actual.value_or(0);
    } else if (balance_index == kSpentIndex && expected > get_balance(account, kLimitIndex)) {
      report_.errors.add_message(fmt::format("the debits of {} total {}, which exceeds its limit of {}",
                                             describe_account(account), expected,
                                             get_balance(account, kLimitIndex)));
    }
    if (actual == expected && expected >= 0) return;
    report_.errors.add_message(fmt::format(
        "{} of {}: expected {}{}, found {}", kBalanceItems[balance_index], describe_account(account),
        expected, expected < 0 ? " (an overdraft)" : "", actual ? std::to_string(*actual) : "no balance"));
  });
}

// The total of an account's debits only grows, so a debit that fits after all of them fitted when it ran.
void Auditor::check_limit_rejections() {
  for (const AccountAmount& debit : records_.limit_rejections) {
    const int64_t remainder =
        get_balance(debit.account, kLimitIndex) - get_balance(debit.account, kSpentIndex);
    if (debit.amount > remainder) continue;
    report_.errors.add_message(fmt::format("a debit of {} from {} was rejected, but {} of its limit remains",
                                           debit.amount, describe_account(debit.account), remainder));
  }
  report_.limit_rejection_count = records_.limit_rejections.size();
}

absl::flat_hash_map<AccountId, std::string> Auditor::map_sampled_accounts(const RunPlan& plan,
                                                                          std::string_view item) const {
  const AuditSample sample(plan, accounts_.get_space());
  const AccountSlice& slice = accounts_.get_slice();
  absl::flat_hash_map<AccountId, std::string> items;
  for (uint64_t account = slice.index; account < accounts_.get_space().get_id_count();
       account += slice.count) {
    if (is_touched_[get_index(account)] && sample.contains_account(account)) items.try_emplace(account, item);
  }
  return items;
}

template <typename Element>
void Auditor::compare_lists(std::vector<Element> expected, std::vector<Element> stored,
                            const auto& describe_element) {
  std::ranges::sort(expected);
  std::ranges::sort(stored);
  const auto report_difference = [&](const auto& list, const auto& other_list, std::string_view problem) {
    std::vector<Element> difference;
    std::ranges::set_difference(list, other_list, std::back_inserter(difference));
    for (const Element& element : difference)
      report_.errors.add_message(fmt::format("{} is {}", describe_element(element), problem));
  };
  report_difference(expected, stored, "missing");
  report_difference(stored, expected, "unexpected");
}

void Auditor::check_histories(const RunPlan& plan) {
  const uint64_t run_id = plan.get_run_id();
  std::vector<ExpectedEntry> stored_entries;
  accounts_.scan_rows("reading the histories", kHistoryPrefix, map_sampled_accounts(plan, kHistoryPrefix),
                      [&](AccountId account, const client::Row& row) {
                        if (is_entry_of_run(row.value.bytes, run_id))
                          stored_entries.push_back({account, get_stamp(row.item), row.value.bytes});
                      });
  const auto may_have_expired =
      [horizon = expiry_.get_history_horizon(kHistoryPrefix)](const ExpectedEntry& entry) {
        return get_stamp_clock(entry.stamp) < horizon;
      };
  std::erase_if(records_.entries, may_have_expired);
  std::erase_if(stored_entries, may_have_expired);
  report_.entry_count = records_.entries.size();
  compare_lists(std::move(records_.entries), std::move(stored_entries), [&](const ExpectedEntry& entry) {
    return fmt::format("history of {}: the entry with stamp {}", describe_account(entry.account),
                       absl::BytesToHexString(entry.stamp));
  });
}

void Auditor::check_holds(const RunPlan& plan) {
  const std::string prefix = make_hold_prefix(plan.get_run_id());
  std::vector<AccountAmount> stored_holds;
  accounts_.scan_rows("reading the holds", prefix, map_sampled_accounts(plan, prefix),
                      [&](AccountId account, const client::Row& row) {
                        stored_holds.push_back({account, row.value.integer, row.item});
                      });
  report_.open_hold_count = records_.open_holds.size();
  compare_lists(std::move(records_.open_holds), std::move(stored_holds), [&](const AccountAmount& hold) {
    return fmt::format("holds of {}: the one of {} with request id {}", describe_account(hold.account),
                       hold.amount, absl::BytesToHexString(hold.item.substr(prefix.size())));
  });
}

Auditor::Timelines Auditor::build_timelines() {
  absl::flat_hash_map<AccountId, std::vector<BalanceChange>> changes;
  for (BalanceChange& change : records_.changes) changes[change.account].push_back(std::move(change));
  for (const SnapshotRead& read : records_.snapshot_reads) changes.try_emplace(read.account);
  Timelines timelines;
  for (auto& [account, list] : changes)
    timelines.try_emplace(account, std::move(list), get_balance(account, 0));
  return timelines;
}

void Auditor::check_snapshot_reads(const Timelines& timelines) {
  for (const SnapshotRead& read : records_.snapshot_reads) {
    const std::string error =
        timelines.at(read.account)
            .find_read_error(read, expiry_.get_history_horizon(kHistoryPrefix, read.clock));
    if (error.empty()) continue;
    report_.errors.add_message(fmt::format("snapshot read of {} at clock {}: {}",
                                           describe_account(read.account), read.clock, error));
  }
  report_.snapshot_read_count = records_.snapshot_reads.size();
}

void Auditor::check_running_balances(const Timelines& timelines) {
  using Row = std::pair<AccountId, BalanceTimeline::RunningBalance>;
  std::vector<Row> expected_rows;
  // The rows before an account's first expected one belong to earlier runs.
  absl::flat_hash_map<AccountId, std::string> start_items;
  for (const auto& [account, timeline] : timelines) {
    for (const auto& row : timeline.list_running_balances()) {
      start_items.try_emplace(account, std::string(kRunningBalancePrefix) + row.first);
      expected_rows.emplace_back(account, row);
    }
  }
  std::vector<Row> stored_rows;
  accounts_.scan_rows("reading the running balances", kRunningBalancePrefix, std::move(start_items),
                      [&](AccountId account, const client::Row& row) {
                        stored_rows.push_back({account, {get_stamp(row.item), row.value.integer}});
                      });
  const auto may_have_expired = [horizon = expiry_.get_history_horizon(kRunningBalancePrefix)](
                                    const Row& row) { return get_stamp_clock(row.second.first) < horizon; };
  std::erase_if(expected_rows, may_have_expired);
  std::erase_if(stored_rows, may_have_expired);
  report_.running_balance_count = expected_rows.size();
  compare_lists(std::move(expected_rows), std::move(stored_rows), [&](const Row& row) {
    return fmt::format("running balances of {}: {} with stamp {}", describe_account(row.first),
                       row.second.second, absl::BytesToHexString(row.second.first));
  });
}

std::vector<std::vector<client::Outcome>> Auditor::look_up_requests() const {
  const AccountSpace& space = accounts_.get_space();
  std::vector<std::vector<client::Outcome>> outcomes(records_.requests.size());
  accounts_.run_at_sites(kMaxPendingLookUps, [&](SiteId site, client::Client& client,
                                                 PendingCounter& pending) {
    for (size_t index = 0; index < records_.requests.size(); ++index) {
      const ExpectedRequest& request = records_.requests[index];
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
  std::erase_if(records_.requests, [horizon = expiry_.get_request_id_horizon()](
                                       const ExpectedRequest& request) { return request.time < horizon; });
  const std::vector<std::vector<client::Outcome>> outcomes = look_up_requests();
  const uint64_t horizon = expiry_.get_request_id_horizon();
  for (size_t index = 0; index < records_.requests.size(); ++index) {
    const ExpectedRequest& request = records_.requests[index];
    if (outcomes[index].empty() && request.time < horizon) continue;
    ++report_.request_count;
    const client::Outcome expected =
        request.is_committed ? client::Outcome::kCommitted : client::Outcome::kRejected;
    const auto other =
        std::ranges::find_if(outcomes[index], [&](client::Outcome found) { return found != expected; });
    if (!outcomes[index].empty() && other == outcomes[index].end()) continue;
    report_.errors.add_message(fmt::format("request id {} of {}: expected the outcome {}, found {}",
                                           absl::BytesToHexString(request.request_id),
                                           describe_account(request.account), to_string(expected),
                                           outcomes[index].empty() ? "none" : to_string(*other)));
  }
}

AuditReport Auditor::audit_run(const RunPlan& plan) {
  expiry_ = ExpiryBounds::fetch_bounds(accounts_.get_config());
  // Histories and request ids may expire while the balances are read.
  check_histories(plan);
  check_requests();
  check_balances();
  check_limit_rejections();
  if (accounts_.get_workload().hold_share > 0) check_holds(plan);
  const Timelines timelines = build_timelines();
  check_snapshot_reads(timelines);
  check_running_balances(timelines);
  is_touched_.assign(is_touched_.size(), false);
  records_ = {};
  return std::exchange(report_, {});
}

}  // namespace tideline::bench
