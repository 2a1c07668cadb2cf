// Compares the cluster with the generators' ledgers, through the public API.
#pragma once

#include <vector>

#include "bench/accounts/account_set.h"
#include "bench/accounts/balance_timeline.h"
#include "bench/accounts/expiry_bounds.h"
#include "bench/accounts/ledger.h"

namespace tideline::bench {

struct AuditReport {
  // The accounts whose balances were read, and the sums of those balances modulo 2^64.
  uint64_t account_count = 0;
  uint64_t expected_total = 0;
  uint64_t actual_total = 0;
  // The history entries and the request ids that were compared.
  uint64_t entry_count = 0;
  uint64_t request_count = 0;
  // Likewise the rows of running balances, the open holds, the accounts of snapshot reads and the debits that
  // an account's total took past its limit.
  uint64_t running_balance_count = 0;
  uint64_t open_hold_count = 0;
  uint64_t snapshot_read_count = 0;
  uint64_t limit_rejection_count = 0;
  ErrorList errors;

  bool has_passed() const { return errors.count == 0; }
  void merge_from(const AuditReport& other);
  TIDELINE_FIELDS(account_count, expected_total, actual_total, entry_count, request_count,
                  running_balance_count, open_hold_count, snapshot_read_count, limit_rejection_count, errors)
};

// Tracks the expected balances of one AccountSet over any number of consecutive runs. Its methods throw
// std::runtime_error if they cannot read the cluster.
class Auditor {
 public:
  // Expects the balances that load_accounts sets. `accounts` must outlive this object.
  explicit Auditor(const AccountSet& accounts);

  // Expects the balances that the cluster holds now. Throws if an account is not loaded.
  void read_initial_balances();
  // Adds the ledger of an earlier run, which affects only the expected balances.
  void add_earlier_ledger(const Ledger& ledger);
  // Adds the ledger of one generator of the run that is to be audited.
  void add_ledger(const Ledger& ledger);
  // Audits the ledgers that were added since the last call.
  AuditReport audit_run(const RunPlan& plan);

 private:
  using BalanceVisitor = std::function<void(AccountId, size_t balance_index, std::optional<int64_t>)>;
  using Timelines = absl::flat_hash_map<AccountId, BalanceTimeline>;

  int64_t& get_balance(AccountId account, size_t balance_index) {
    return balances_[get_index(account) * balance_count_ + balance_index];
  }
  size_t get_index(AccountId account) const { return account / accounts_.get_slice().count; }
  void apply_legs(const Ledger& ledger, bool marks_touched);
  void read_balances(std::function<bool(AccountId)> is_selected, const BalanceVisitor& visit) const;
  std::string describe_account(AccountId account) const;
  void check_balances();
  void check_limit_rejections();
  // Maps each touched account of the sample to `item`.
  absl::flat_hash_map<AccountId, std::string> map_sampled_accounts(const RunPlan& plan,
                                                                   std::string_view item) const;
  // Reports each element that only one of the two lists has.
  template <typename Element>
  void compare_lists(std::vector<Element> expected, std::vector<Element> stored,
                     const auto& describe_element);
  void check_histories(const RunPlan& plan);
  void check_holds(const RunPlan& plan);
  Timelines build_timelines();
  void check_snapshot_reads(const Timelines& timelines);
  void check_running_balances(const Timelines& timelines);
  // Returns the stored outcomes of each of records_.requests.
  std::vector<std::vector<client::Outcome>> look_up_requests() const;
  void check_requests();

  const AccountSet& accounts_;
  size_t balance_count_;
  // See get_balance.
  std::vector<int64_t> balances_;
  // Indexed by get_index.
  std::vector<bool> is_touched_;
  // What the added ledgers hold about this slice, without their legs.
  Ledger records_;
  AuditReport report_;
  ExpiryBounds expiry_;
};

}  // namespace tideline::bench
