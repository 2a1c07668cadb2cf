// What a generator was told, in the form that the audit compares with the cluster.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "bench/run_plan.h"
#include "bench/workload/payment.h"
#include "tideline/result.h"

namespace tideline::bench {

// Chooses the accounts whose history and request ids are audited, so that they cover about 20,000
// transactions. The merchant and fee accounts are in it unless their histories would be too long to read.
class AuditSample {
 public:
  // `accounts` must outlive this object.
  AuditSample(const RunPlan& plan, const AccountSpace& accounts);

  bool contains_account(AccountId account) const {
    if (!accounts_.is_ordinary(account)) return has_hot_accounts_;
    // Multiplicative hashing spreads consecutive ids evenly.
    return (account + salt_) * 0x9E3779B97F4A7C15 <= max_hash_;
  }

 private:
  const AccountSpace& accounts_;
  uint64_t salt_;
  uint64_t max_hash_;
  bool has_hot_accounts_;
};

struct ExpectedEntry {
  AccountId account = 0;
  std::string stamp;
  std::string value;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 mistakes the generated comparison with 0.
  auto operator<=>(const ExpectedEntry&) const = default;
  TIDELINE_FIELDS(account, stamp, value)
};

struct ExpectedRequest {
  AccountId account = 0;
  std::string request_id;
  bool is_committed = false;
  // The accounts that may store the id, of which at least one does. In an interactive transaction, the client
  // library decides which.
  std::vector<AccountId> id_accounts;
  // In microseconds since the Unix epoch. The id does not expire before the retention has passed from then.
  uint64_t time = 0;

  TIDELINE_FIELDS(account, request_id, is_committed, id_accounts, time)
};

// What one commit added to the first balance of an account.
struct BalanceChange {
  AccountId account = 0;
  std::string stamp;
  int64_t amount = 0;
  bool has_running_balance = false;

  TIDELINE_FIELDS(account, stamp, amount, has_running_balance)
};

// What a snapshot read at `clock` returned for one account.
struct SnapshotRead {
  AccountId account = 0;
  uint64_t clock = 0;
  bool is_statement = false;
  int64_t balance = 0;
  // A statement: the stamps of its entries that belong to this run, newest first.
  std::vector<std::string> stamps;

  TIDELINE_FIELDS(account, clock, is_statement, balance, stamps)
};

// A hold that has committed and is not captured, or a debit that exceeded its limit.
struct AccountAmount {
  AccountId account = 0;
  int64_t amount = 0;
  // The item of a hold.
  std::string item;

  // NOLINTNEXTLINE(modernize-use-nullptr): as above.
  auto operator<=>(const AccountAmount&) const = default;
  TIDELINE_FIELDS(account, amount, item)
};

// A list of messages that keeps only the first few.
struct ErrorList {
  uint64_t count = 0;
  std::vector<std::string> messages;

  void add_message(std::string message);
  void merge_from(const ErrorList& other);
  TIDELINE_FIELDS(count, messages)
};

struct Ledger {
  // Every leg of every confirmed write, in about 6 bytes each. The legs of a rejection have the amount 0.
  std::vector<std::string> leg_chunks;
  // For the accounts of the AuditSample.
  std::vector<ExpectedEntry> entries;
  std::vector<ExpectedRequest> requests;
  // Only if the workload has running balances or snapshot reads.
  std::vector<BalanceChange> changes;
  std::vector<SnapshotRead> snapshot_reads;
  std::vector<AccountAmount> open_holds;
  // For all accounts: the debits that the limit rejected although they are not above it by themselves.
  std::vector<AccountAmount> limit_rejections;
  // Answers that were wrong in themselves, and outcomes that stayed unknown.
  ErrorList errors;

  // Throws std::runtime_error if leg_chunks is malformed.
  void visit_legs(absl::FunctionRef<void(const Leg&)> visit) const;

  TIDELINE_FIELDS(leg_chunks, entries, requests, changes, snapshot_reads, open_holds, limit_rejections,
                  errors)
};

class LedgerBuilder {
 public:
  // `workload` and `accounts` must outlive this object.
  LedgerBuilder(const RunPlan& plan, const Workload& workload, const AccountSpace& accounts)
      : workload_(workload), accounts_(accounts), run_id_(plan.get_run_id()), sample_(plan, accounts) {}

  // `result` commits or rejects `payment`, which is a write.
  void record_payment(const Payment& payment, const client::Result& result);
  // `result` has one element for each account of `read`, from the snapshot at `clock`.
  void record_snapshot_read(const Payment& read, const client::Result& result, uint64_t clock);
  void add_error(std::string message) { ledger_.errors.add_message(std::move(message)); }
  Ledger take_ledger();

 private:
  void append_leg(AccountId account, uint8_t balance_index, int64_t amount);
  // `leg` has a history entry, and its account is in the sample.
  void record_sampled_commit(const Payment& payment, const Leg& leg, const std::string& stamp);

  const Workload& workload_;
  const AccountSpace& accounts_;
  uint64_t run_id_;
  AuditSample sample_;
  // Of the sample's accounts, by Hold::request_id.
  absl::flat_hash_map<RequestId, Hold> open_holds_;
  Ledger ledger_;
};

// Returns the stamp in the item of a stamped row.
std::string get_stamp(std::string_view item);
uint64_t get_stamp_clock(std::string_view stamp);

}  // namespace tideline::bench
