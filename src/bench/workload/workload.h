// The description of a benchmark's traffic. docs/benchmarks.md describes the TOML format.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace tideline::bench {

enum class PaymentKind : uint8_t { kTransfer, kDeposit, kWithdrawal, kMove, kRead, kStatement, kInteractive };
enum class AccountGroup : uint8_t { kOrdinary, kMerchant, kFee };

constexpr uint32_t kMaxMerchantCount = 100;
constexpr int64_t kMaxInitialBalance = 1'000'000'000'000;

struct TrafficClass {
  std::string name;
  PaymentKind kind = PaymentKind::kTransfer;
  // Exactly one is positive: a share of the rate, or transactions per second for each account of the group.
  double share = 0;
  double rate_per_account = 0;
  // The group of the first account. The client is at that account's site.
  AccountGroup account_group = AccountGroup::kOrdinary;

  // Classes with two accounts. Without cross_region_share, the payee is independent of the payer.
  AccountGroup payee_group = AccountGroup::kOrdinary;
  std::optional<double> cross_region_share;
  bool is_cross_shard = false;
  double fee_share = 0;
  bool reads_payee_balance = false;

  bool has_payee() const { return kind == PaymentKind::kTransfer || kind == PaymentKind::kInteractive; }
};

struct Workload {
  std::string name;
  // The TOML text.
  std::string source;
  std::string description;
  bool has_random_request_ids = false;
  double resend_share = 0;
  // Below this rate, rate_per_account shrinks in proportion, so that the mix stays the same.
  double reference_rate = 1;

  double zipf_exponent = 0;
  // The popularity ranks move to other accounts at this interval. Zero means never.
  Duration hot_spot_period{0};
  uint32_t merchant_count = 0;
  int64_t initial_balance = 0;
  int64_t max_amount = 0;
  // The share of debits that ask for more than any account holds.
  double unfunded_share = 0;
  // If positive, a balance is stored at the start of a byte value whose size is in this range.
  uint32_t min_value_bytes = 0;
  uint32_t max_value_bytes = 0;

  std::vector<TrafficClass> classes;

  bool has_byte_values() const { return max_value_bytes > 0; }
};

// Returns the TOML text of each file in workloads/, by name.
const std::map<std::string, std::string>& get_builtin_workloads();

// Both throw ConfigError with the file, the line and the cause.
Workload parse_workload(const std::string& source, const std::string& name);
Workload read_workload(const std::string& name_or_file);

}  // namespace tideline::bench
