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
const std::map<std::string, AccountGroup> kGroupNames = {{"ordinary", AccountGroup::kOrdinary},
                                                         {"merchant", AccountGroup::kMerchant},
                                                         {"fee", AccountGroup::kFee}};

void read_accounts(const TableReader& root, Workload& workload) {
  const TableReader table =
      root.get_table("accounts", {"zipf", "hot_spot_period", "merchant_count", "initial_balance",
                                  "max_amount", "unfunded_share", "min_value_bytes", "max_value_bytes"});
  workload.zipf_exponent = table.get_number("zipf", 0, 2, 0);
  workload.hot_spot_period = table.get_duration("hot_spot_period", std::chrono::milliseconds(1),
                                                std::chrono::hours(24), Duration(0));
  workload.merchant_count = table.get_integer("merchant_count", 0, kMaxMerchantCount, 0);
  workload.initial_balance = table.get_integer("initial_balance", 0, kMaxInitialBalance, 1'000'000'000);
  workload.max_amount = table.get_integer("max_amount", 1, 1'000'000, 1000);
  workload.unfunded_share = table.get_number("unfunded_share", 0, 1, 0);
  if (!table.has_key("min_value_bytes") && !table.has_key("max_value_bytes")) return;
  workload.min_value_bytes = table.get_byte_count("min_value_bytes", sizeof(int64_t), kMaxValueBytes);
  workload.max_value_bytes =
      table.get_byte_count("max_value_bytes", workload.min_value_bytes, kMaxValueBytes);
}

AccountGroup read_group(const TableReader& table, std::string_view key, const Workload& workload) {
  const AccountGroup group = table.get_choice(key, kGroupNames, AccountGroup::kOrdinary);
  if (group == AccountGroup::kMerchant && workload.merchant_count == 0) {
    table.report_error(key, "\"merchant\" requires a positive accounts.merchant_count");
  }
  return group;
}

void reject_keys(const TableReader& table, const TableReader::Names& keys, std::string_view cause) {
  for (const std::string& key : keys) {
    if (table.has_key(key)) table.report_error(key, cause);
  }
}

void read_payee(const TableReader& table, const Workload& workload, TrafficClass& traffic) {
  if (!traffic.has_payee()) {
    reject_keys(table, {"payee", "cross_region_share", "cross_shard"},
                "applies only to the kinds \"transfer\" and \"interactive\"");
  }
  if (traffic.kind != PaymentKind::kTransfer) {
    reject_keys(table, {"fee_share", "read_payee_balance"}, "applies only to the kind \"transfer\"");
  }
  traffic.payee_group = read_group(table, "payee", workload);
  if (traffic.payee_group != AccountGroup::kOrdinary) {
    reject_keys(table, {"cross_region_share"}, "applies only to an \"ordinary\" payee");
    if (traffic.account_group != AccountGroup::kOrdinary) {
      table.report_error("payee", "one of account and payee must be \"ordinary\"");
    }
  }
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
  const bool is_read = traffic.kind == PaymentKind::kRead || traffic.kind == PaymentKind::kStatement;
  if (!is_read && needs_byte_values != workload.has_byte_values()) {
    table.report_error(
        "kind", needs_byte_values ? "\"interactive\" requires accounts.min_value_bytes and max_value_bytes"
                                  : "this kind adds to integers, so accounts.max_value_bytes must be absent");
  }
  traffic.account_group = read_group(table, "account", workload);
  if (table.has_key("share") == table.has_key("rate_per_account")) {
    table.report_error("share", "a class needs exactly one of share and rate_per_account");
  }
  traffic.share = table.get_number("share", 1e-9, 1, 0);
  traffic.rate_per_account = table.get_number("rate_per_account", 1e-9, 1e7, 0);
  if (traffic.account_group == AccountGroup::kOrdinary) {
    reject_keys(table, {"rate_per_account"}, "requires account = \"merchant\" or \"fee\"");
  }
  read_payee(table, workload, traffic);
  return traffic;
}

void read_classes(const TableReader& root, Workload& workload) {
  std::set<std::string> names;
  double share_sum = 0;
  for (const TableReader& table :
       root.get_tables("classes", {"name", "kind", "share", "rate_per_account", "account", "payee",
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
}

}  // namespace

Workload parse_workload(const std::string& source, const std::string& name) {
  const toml::table document = parse_toml_text(source, name);
  const TableReader root(
      document, {"description", "request_ids", "resend_share", "reference_rate", "accounts", "classes"});
  Workload workload{.name = name, .source = source, .description = root.get_string("description", "")};
  workload.has_random_request_ids =
      root.get_choice<bool>("request_ids", {{"uuidv7", false}, {"random", true}}, false);
  workload.resend_share = root.get_number("resend_share", 0, 1, 0);
  workload.reference_rate = root.get_number("reference_rate", 1, 1e9, 1);
  read_accounts(root, workload);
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
