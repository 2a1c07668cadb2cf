// What a generator was told, in the form that the audit compares with the cluster.
#pragma once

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
  // The accounts one of which stores the id. In an interactive transaction, the client library chooses it.
  std::vector<AccountId> id_accounts;

  TIDELINE_FIELDS(account, request_id, is_committed, id_accounts)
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
  // Answers that were wrong in themselves, and outcomes that stayed unknown.
  ErrorList errors;

  // `result` is the final result of `payment`, which is a write.
  void record_payment(const Payment& payment, const client::Result& result, const AuditSample& sample,
                      uint64_t run_id);
  // Throws std::runtime_error if leg_chunks is malformed.
  void visit_legs(absl::FunctionRef<void(const Leg&)> visit) const;

  TIDELINE_FIELDS(leg_chunks, entries, requests, errors)
};

}  // namespace tideline::bench
