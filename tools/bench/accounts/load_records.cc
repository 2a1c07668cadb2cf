#include "bench/accounts/load_records.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <numeric>

namespace tideline::bench {
namespace {

// A record is an empty value under this prefix, which has the format version, and "ID_COUNT/INDEX/COUNT".
constexpr std::string_view kRecordPrefix = "tideline-bench-load/1/";
constexpr uint32_t kMaxRecordCount = 10'000;
constexpr size_t kAccountsPerScanBatch = 500;
constexpr std::string_view kOverwriteHint =
    "use a cluster without live data, or pass --overwrite-accounts to let the benchmark change it";

class LoadRecords {
 public:
  explicit LoadRecords(const AccountSet& accounts)
      : accounts_(accounts),
        partition_(accounts.get_config().sites.at(0).prefixes.at(0) + "~benchmark"),
        client_(accounts.make_site_options(accounts.get_space().get_site(accounts.get_slice().index))) {}

  void read_records() {
    const std::string end = client::get_prefix_end(kRecordPrefix);
    const client::Result result = execute_transaction(client::Transaction().scan(
        partition_, {.start = kRecordPrefix, .end = end, .limit = kMaxRecordCount}));
    for (const client::Row& row : result.get_rows(0)) {
      const std::vector<std::string> fields = absl::StrSplit(row.item.substr(kRecordPrefix.size()), '/');
      Record record;
      if (fields.size() == 3 && absl::SimpleAtoi(fields[0], &record.id_count) &&
          absl::SimpleAtoi(fields[1], &record.slice.index) &&
          absl::SimpleAtoi(fields[2], &record.slice.count) && record.slice.index < record.slice.count) {
        records_.push_back(record);
      }
    }
  }

  void write_record() {
    const std::string item = fmt::format("{}{}/{}/{}", kRecordPrefix, accounts_.get_space().get_id_count(),
                                         accounts_.get_slice().index, accounts_.get_slice().count);
    (void)execute_transaction(client::Transaction().put(partition_, item, ""));
  }

  bool contains_account(AccountId account) const {
    return std::ranges::any_of(records_, [&](const Record& record) {
      return account < record.id_count && record.slice.contains_account(account);
    });
  }

  std::optional<AccountId> find_unrecorded_account() const {
    // A record that contains an id also contains the id `period` below it, so the last period decides.
    const uint64_t id_count = accounts_.get_space().get_id_count();
    uint64_t period = 1;
    for (const Record& record : records_) period = std::min(std::lcm(period, record.slice.count), id_count);
    for (AccountId account = id_count - period; account < id_count; ++account) {
      if (!contains_account(account)) return account;
    }
    return std::nullopt;
  }

 private:
  struct Record {
    AccountId id_count = 0;
    AccountSlice slice;
  };

  client::Result execute_transaction(const client::Transaction& transaction) {
    client::Result result = client_.execute(transaction);
    if (result.is_committed()) return result;
    throw std::runtime_error(fmt::format("accessing {} failed: {}", partition_, result.to_string()));
  }

  const AccountSet& accounts_;
  std::string partition_;
  client::Client client_;
  std::vector<Record> records_;
};

void check_unrecorded_accounts_empty(const AccountSet& accounts, const LoadRecords& records) {
  accounts.run_batches(
      {.description = "checking that the accounts are unused",
       .accounts_per_batch = kAccountsPerScanBatch,
       .is_selected = [&](AccountId account) { return !records.contains_account(account); },
       .add_operations =
           [](AccountId, std::string_view partition, client::Transaction& transaction) {
             transaction.check_range(partition, {.limit = 1}, {});
           },
       .describe_rejection =
           [&](std::span<const AccountId> batch, const client::Result& result) {
             return fmt::format(
                 "partition {} holds data that no completed benchmark load created; {}",
                 std::string_view(accounts.get_space().get_partition(batch[result.failed_operation])),
                 kOverwriteHint);
           }});
}

}  // namespace

void load_accounts(const AccountSet& accounts, OverwritePolicy policy) {
  const Workload& workload = accounts.get_workload();
  const std::vector<int64_t> balances = get_initial_balances(workload);
  const bool is_guarded = policy == OverwritePolicy::kRefuse;
  LoadRecords records(accounts);
  if (is_guarded) {
    records.read_records();
    check_unrecorded_accounts_empty(accounts, records);
  }
  const auto put_balances = [&](AccountId account, std::string_view partition,
                                client::Transaction& transaction) {
    // A user may have created the account since it was found empty.
    if (is_guarded && !records.contains_account(account)) {
      for (size_t index = 0; index < balances.size(); ++index)
        transaction.check_absent(partition, kBalanceItems[index]);
    }
    if (workload.has_byte_values()) {
      transaction.put(partition, kBalanceItems[0],
                      encode_byte_value(workload, account, workload.initial_balance));
      return;
    }
    for (size_t index = 0; index < balances.size(); ++index)
      transaction.put_integer(partition, kBalanceItems[index], balances[index]);
  };
  accounts.run_batches({.description = "loading the accounts",
                        .accounts_per_batch = accounts.get_balance_batch_size(),
                        .add_operations = put_balances,
                        .describe_rejection = [](std::span<const AccountId>, const client::Result&) {
                          return fmt::format("another client created an account meanwhile; {}",
                                             kOverwriteHint);
                        }});
  records.write_record();
}

void check_accounts_loaded(const AccountSet& accounts, OverwritePolicy policy) {
  if (policy == OverwritePolicy::kAllow) return;
  LoadRecords records(accounts);
  records.read_records();
  if (const std::optional<AccountId> account = records.find_unrecorded_account()) {
    throw std::runtime_error(
        fmt::format("account {} is not loaded by a benchmark; load the accounts first, or pass "
                    "--overwrite-accounts to let the benchmark change existing ones",
                    std::string_view(accounts.get_space().get_partition(*account))));
  }
}

}  // namespace tideline::bench
