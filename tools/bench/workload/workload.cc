#include "bench/workload/workload.h"

#include <fmt/format.h>

#include <cmath>
#include <filesystem>
#include <set>

#include "config/files.h"
#include "config/table_reader.h"
#include "model/limits.h"

namespace tideline::bench {
namespace {

const std::map<std::string, PaymentKind> kKindNames = {
    {"transfer", PaymentKind::kTransfer},
    {"deposit", PaymentKind::kDeposit},
    {"withdrawal", PaymentKind::kWithdrawal},
    {"move", PaymentKind::kMove},
    {"read", PaymentKind::kRead},
    {"statement", PaymentKind::kStatement},
    {"interactive", PaymentKind::kInteractive},
};
constexpr char kCaptureClassName[] = "capture";
constexpr char kIntegerRequirement[] =
    "requires integer balances, so accounts.max_value_bytes must be absent";
constexpr uint32_t kMaxGroupAccountCount = 10'000;
// The other bytes of a history entry identify the run.
constexpr size_t kMaxHistoryRandomBytes = kHistoryEntryBytes - sizeof(uint64_t);

void reject_keys(const TableReader& table, const TableReader::Names& keys, std::string_view cause) {
  for (const std::string& key : keys) {
    if (table.has_key(key)) table.report_error(key, cause);
  }
}

void read_accounts(const TableReader& root, Workload& workload) {
  const TableReader table = root.get_table(
      "accounts", {"count", "zipf", "hot_spot_period", "history_random_bytes", "merchant_count",
                   "initial_balance", "max_amount", "unfunded_share", "min_value_bytes", "max_value_bytes",
                   "hot_count", "debit_limit", "over_limit_share", "running_balances"});
  if (table.has_key("count"))
    workload.default_account_count = table.get_integer("count", 1, kMaxAccountCount);
  workload.history_random_bytes = table.get_integer("history_random_bytes", 0, kMaxHistoryRandomBytes, 0);
  workload.zipf_exponent = table.get_number("zipf", 0, 2, 0);
  workload.hot_spot_period = table.get_duration("hot_spot_period", std::chrono::milliseconds(1),
                                                std::chrono::hours(24), Duration(0));
  workload.merchant_count = table.get_integer("merchant_count", 0, kMaxMerchantCount, 0);
  workload.initial_balance = table.get_integer("initial_balance", 0, kMaxInitialBalance, 1'000'000'000);
  workload.max_amount = table.get_integer("max_amount", 1, 1'000'000, 1000);
  workload.unfunded_share = table.get_number("unfunded_share", 0, 1, 0);
  workload.hot_account_count = table.get_integer("hot_count", 1, kMaxAccountCount, 0);
  workload.debit_limit = table.get_integer("debit_limit", 1, kMaxInitialBalance, 0);
  if (workload.debit_limit == 0) reject_keys(table, {"over_limit_share"}, "requires accounts.debit_limit");
  workload.over_limit_share = table.get_number("over_limit_share", 0, 1, 0);
  workload.has_running_balances = table.get_boolean("running_balances", false);
  if (!table.has_key("min_value_bytes") && !table.has_key("max_value_bytes")) return;
  reject_keys(table, {"debit_limit", "running_balances"}, kIntegerRequirement);
  reject_keys(root, {"hold_share"}, kIntegerRequirement);
  workload.min_value_bytes = table.get_byte_count("min_value_bytes", sizeof(int64_t), kMaxValueBytes);
  workload.max_value_bytes =
      table.get_byte_count("max_value_bytes", workload.min_value_bytes, kMaxValueBytes);
}

void read_groups(const TableReader& root, Workload& workload) {
  for (const TableReader& table : root.get_tables("groups", {"name", "count", "sites"})) {
    AccountGroup group{.name = table.get_string("name"),
                       .count = static_cast<uint32_t>(table.get_integer("count", 1, kMaxGroupAccountCount)),
                       .sites = table.get_strings("sites", TableReader::Names())};
    if (std::ranges::count(workload.groups, group.name, &AccountGroup::name) > 0)
      table.report_error("name", fmt::format("another group has the name \"{}\"", group.name));
    if (std::set(group.sites.begin(), group.sites.end()).size() < group.sites.size())
      table.report_error("sites", "a site is repeated");
    workload.groups.push_back(std::move(group));
  }
}

GroupIndex read_group_index(const TableReader& table, std::string_view key, const Workload& workload) {
  if (!table.has_key(key)) return kOrdinaryGroup;
  TableReader::Names names;
  for (const AccountGroup& group : workload.groups) names.push_back(group.name);
  const GroupIndex group = table.get_name_index(key, names);
  if (group == kMerchantGroup && workload.merchant_count == 0) {
    table.report_error(key, "\"merchant\" requires a positive accounts.merchant_count");
  }
  return group;
}

void read_payee(const TableReader& table, const Workload& workload, TrafficClass& traffic) {
  if (!traffic.has_payee()) {
    reject_keys(table, {"payee", "local_payee", "cross_region_share", "cross_shard"},
                "applies only to the kinds \"transfer\" and \"interactive\"");
  }
  if (traffic.kind != PaymentKind::kTransfer) {
    reject_keys(table, {"fee_share", "read_payee_balance"}, "applies only to the kind \"transfer\"");
  }
  traffic.payee_group = read_group_index(table, "payee", workload);
  if (traffic.payee_group != kOrdinaryGroup) {
    reject_keys(table, {"cross_region_share"}, "applies only to an \"ordinary\" payee");
    if (traffic.account_group != kOrdinaryGroup && workload.groups[traffic.payee_group].count < 2) {
      table.report_error("payee",
                         "one of account and payee must be \"ordinary\", unless payee is one of the "
                         "[[groups]] with a count of at least 2");
    }
  }
  if (traffic.payee_group == kOrdinaryGroup || traffic.account_group != kOrdinaryGroup ||
      !traffic.client_site.empty()) {
    reject_keys(table, {"local_payee"},
                "requires an \"ordinary\" account, a payee of another group, and no client_site");
  }
  traffic.has_local_payee = table.get_boolean("local_payee", false);
  if (table.has_key("cross_region_share")) {
    traffic.cross_region_share = table.get_number("cross_region_share", 0, 1);
  }
  traffic.is_cross_shard = table.get_boolean("cross_shard", false);
  traffic.fee_share = table.get_number("fee_share", 0, 1, 0);
  traffic.reads_payee_balance = table.get_boolean("read_payee_balance", false);
}

TrafficClass read_class(const TableReader& table, const Workload& workload) {
  TrafficClass traffic;
  traffic.kind = table.get_choice("kind", kKindNames);
  traffic.name = table.get_string("name", table.get_string("kind"));
  const bool needs_byte_values = traffic.kind == PaymentKind::kInteractive;
  if (!traffic.is_read() && needs_byte_values != workload.has_byte_values()) {
    table.report_error(
        "kind", needs_byte_values ? "\"interactive\" requires accounts.min_value_bytes and max_value_bytes"
                                  : "this kind adds to integers, so accounts.max_value_bytes must be absent");
  }
  traffic.account_group = read_group_index(table, "account", workload);
  traffic.client_site = table.get_string("client_site", "");
  if (table.has_key("share") + table.has_key("rate") + table.has_key("rate_per_account") != 1) {
    table.report_error("share", "a class needs exactly one of share, rate and rate_per_account");
  }
  traffic.share = table.get_number("share", 1e-9, 1, 0);
  traffic.rate = table.get_number("rate", 1e-9, kMaxRate, 0);
  traffic.rate_per_account = table.get_number("rate_per_account", 1e-9, 1e7, 0);
  if (traffic.account_group == kOrdinaryGroup) {
    reject_keys(table, {"rate_per_account", "account_count", "distinct_sites"},
                "requires an account other than \"ordinary\"");
  }
  if (traffic.kind != PaymentKind::kRead) {
    reject_keys(table, {"account_count", "distinct_sites"}, "applies only to the kind \"read\"");
  }
  traffic.account_count = table.get_integer("account_count", 1, kMaxGroupAccountCount, 1);
  traffic.has_distinct_sites = table.get_boolean("distinct_sites", false);
  read_payee(table, workload, traffic);
  return traffic;
}

void read_classes(const TableReader& root, Workload& workload) {
  std::set<std::string> names;
  if (workload.hold_share > 0) names.insert(kCaptureClassName);
  double share_sum = 0;
  for (const TableReader& table :
       root.get_tables("classes", {"name", "kind", "share", "rate", "rate_per_account", "account",
                                   "client_site", "account_count", "distinct_sites", "payee", "local_payee",
                                   "cross_region_share", "cross_shard", "fee_share", "read_payee_balance"})) {
    const TrafficClass& traffic = workload.classes.emplace_back(read_class(table, workload));
    if (!names.insert(traffic.name).second) {
      table.report_error("name", fmt::format("another class has the name \"{}\"", traffic.name));
    }
    share_sum += traffic.share;
  }
  if (std::abs(share_sum - 1) > 1e-3) {
    root.report_error("classes", fmt::format("the shares must add up to 1, but add up to {:g}", share_sum));
  }
  if (workload.hold_share > 0) workload.classes.push_back({kCaptureClassName, PaymentKind::kCapture});
}

void read_request_options(const TableReader& root, Workload& workload) {
  using std::chrono::milliseconds;
  workload.resend_share = root.get_number("resend_share", 0, 1, 0);
  workload.hold_share = root.get_number("hold_share", 0, 1, 0);
  if (workload.hold_share == 0) reject_keys(root, {"capture_delay"}, "requires a positive hold_share");
  workload.capture_delay =
      root.get_duration("capture_delay", milliseconds(0), std::chrono::minutes(1), std::chrono::seconds(1));
  if (root.get_choice<bool>("reads", {{"strict", false}, {"local", true}}, false)) {
    workload.max_staleness = std::chrono::floor<milliseconds>(root.get_duration(
        "max_staleness", milliseconds(1), std::chrono::minutes(1), std::chrono::seconds(2)));
  } else {
    reject_keys(root, {"max_staleness"}, "requires reads = \"local\"");
  }
}

}  // namespace

Workload parse_workload(const std::string& source, const std::string& name) {
  const toml::table document = parse_toml_text(source, name);
  const TableReader root(
      document, {"description", "request_ids", "resend_share", "rate", "reference_rate", "hold_share",
                 "capture_delay", "reads", "max_staleness", "accounts", "groups", "classes"});
  Workload workload{.name = name, .source = source, .description = root.get_string("description", "")};
  workload.has_random_request_ids =
      root.get_choice<bool>("request_ids", {{"uuidv7", false}, {"random", true}}, false);
  read_request_options(root, workload);
  workload.reference_rate = root.get_number("reference_rate", 1, 1e9, 1);
  if (root.has_key("rate")) workload.default_rate = root.get_integer("rate", 1, kMaxRate);
  read_accounts(root, workload);
  read_groups(root, workload);
  read_classes(root, workload);
  return workload;
}

Workload read_workload(const std::string& name_or_file) {
  const auto& builtins = get_builtin_workloads();
  if (builtins.contains(name_or_file)) return parse_workload(builtins.at(name_or_file), name_or_file);
  if (std::filesystem::exists(name_or_file)) return parse_workload(read_file(name_or_file), name_or_file);
  std::vector<std::string> names;
  for (const auto& builtin : builtins) names.push_back(builtin.first);
  throw ConfigError(describe_unknown_name("workload or workload file", name_or_file, names));
}

}  // namespace tideline::bench
