// The description of a benchmark's traffic. docs/performance/benchmarks.md describes the TOML format.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace tideline::bench {

enum class PaymentKind : uint8_t {
  kTransfer,
  kDeposit,
  kWithdrawal,
  kMove,
  kRead,
  kStatement,
  kInteractive,
  kCapture
};

constexpr uint32_t kMaxAccountCount = 2'000'000'000;
constexpr uint32_t kMaxRate = 100'000'000;
constexpr uint32_t kMaxMerchantCount = 100;
constexpr int64_t kMaxInitialBalance = 1'000'000'000'000;

constexpr size_t kHistoryEntryBytes = 50;

// An index into Workload::groups. The groups of the workload file follow these three.
using GroupIndex = uint32_t;
constexpr GroupIndex kOrdinaryGroup = 0;
constexpr GroupIndex kMerchantGroup = 1;
constexpr GroupIndex kFeeGroup = 2;

struct AccountGroup {
  std::string name;
  // A group of the workload file is the `count` most popular ordinary accounts at `sites` (empty: all sites).
  uint32_t count = 0;
  std::vector<std::string> sites;
};

struct TrafficClass {
  std::string name;
  PaymentKind kind = PaymentKind::kTransfer;
  // Exactly one is positive: a share of the rate, or transactions per second in all or for each account of
  // the group.
  double share = 0;
  double rate = 0;
  double rate_per_account = 0;
  // The group of the first account. The client is at that account's site, unless client_site names one.
  GroupIndex account_group = kOrdinaryGroup;
  std::string client_site;

  // Reads: how many accounts of the group one transaction reads.
  uint32_t account_count = 1;
  bool has_distinct_sites = false;

  // Classes with two accounts. Without cross_region_share, the payee is independent of the payer.
  GroupIndex payee_group = kOrdinaryGroup;
  bool has_local_payee = false;
  std::optional<double> cross_region_share;
  bool is_cross_shard = false;
  double fee_share = 0;
  bool reads_payee_balance = false;

  bool is_read() const { return kind == PaymentKind::kRead || kind == PaymentKind::kStatement; }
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
  // The defaults of --rate and --accounts.
  std::optional<uint32_t> default_rate;
  std::optional<uint32_t> default_account_count;
  // How many bytes at the end of each history entry are random.
  uint8_t history_random_bytes = 0;
  // If set, all reads and statements are local snapshot reads with this bound.
  std::optional<std::chrono::milliseconds> max_staleness;
  // The share of debits that only hold their amount. The last class is then that of their captures, each of
  // which arrives capture_delay after its hold has committed.
  double hold_share = 0;
  Duration capture_delay{0};

  double zipf_exponent = 0;
  // The popularity ranks move to other accounts at this interval. Zero means never.
  Duration hot_spot_period{0};
  // The report separates the transactions that touch one of this many most popular accounts.
  uint32_t hot_account_count = 0;
  uint32_t merchant_count = 0;
  int64_t initial_balance = 0;
  int64_t max_amount = 0;
  // The share of debits that ask for more than any account holds.
  double unfunded_share = 0;
  // If positive, each account stores this limit on the total of its debits.
  int64_t debit_limit = 0;
  // The share of funded debits that ask for more than debit_limit.
  double over_limit_share = 0;
  // A write also stores the resulting balance of each ordinary account in a stamped row.
  bool has_running_balances = false;
  // If positive, a balance is stored at the start of a byte value whose size is in this range.
  uint32_t min_value_bytes = 0;
  uint32_t max_value_bytes = 0;

  std::vector<AccountGroup> groups = {{"ordinary"}, {"merchant"}, {"fee"}};
  std::vector<TrafficClass> classes;

  bool has_byte_values() const { return max_value_bytes > 0; }
  bool has_snapshot_reads() const { return max_staleness.has_value(); }
  bool has_multi_account_reads() const {
    return std::ranges::any_of(classes,
                               [](const TrafficClass& traffic) { return traffic.account_count > 1; });
  }
};

// Returns the TOML text of each file in workloads/, by name.
const std::map<std::string, std::string>& get_builtin_workloads();

// Both throw ConfigError with the file, the line and the cause.
Workload parse_workload(const std::string& source, const std::string& name);
Workload read_workload(const std::string& name_or_file);

}  // namespace tideline::bench
