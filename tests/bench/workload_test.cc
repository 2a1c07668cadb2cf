#include <fmt/format.h>

#include <set>

#include "base/hash.h"
#include "bench/test_support.h"
#include "bench/workload/account_groups.h"
#include "bench/workload/traffic_source.h"

namespace tideline::bench {
namespace {

constexpr char kReadClass[] = "[[classes]]\nkind = \"read\"\nshare = 1\n";

TEST(WorkloadFile, AllBuiltinsParse) {
  std::vector<std::string> names;
  for (const auto& builtin : get_builtin_workloads()) names.push_back(read_workload(builtin.first).name);
  EXPECT_THAT(names, testing::ElementsAre("chain", "fees", "hot-group", "hot-pair", "interactive", "limits",
                                          "local-reads", "merchant", "opaque", "payments", "reports",
                                          "transfers", "zipf", "zipf-local-reads"));
}

TEST(WorkloadFile, ByteOrderMarkAndCarriageReturnsAreAccepted) {
  const Workload workload =
      parse_workload("\xEF\xBB\xBF[[classes]]\r\nkind = \"move\"\r\nshare = 1\r\n", "file");
  EXPECT_EQ(workload.classes.at(0).kind, PaymentKind::kMove);
}

TEST(WorkloadFile, MistakesAreNamed) {
  const std::string read_class = kReadClass;
  const std::vector<std::pair<std::string, std::string>> mistakes = {
      {"", "add up to 0"},
      {read_class + "shar = 1", "file:4"},
      {read_class + read_class, "another class has the name \"read\""},
      {read_class + "rate_per_account = 1", "exactly one of share, rate and rate_per_account"},
      {read_class + "fee_share = 0.1", "only to the kind \"transfer\""},
      {read_class + "account = \"merchant\"", "merchant_count"},
      {read_class + "account_count = 2", "other than \"ordinary\""},
      {read_class + "account = \"hot\"", "hot"},
      {"[[groups]]\nname = \"fee\"\ncount = 1\n" + read_class, "another group"},
      {"[[groups]]\nname = \"one\"\ncount = 1\n[[classes]]\nkind = \"transfer\"\nshare = 1\naccount = "
       "\"one\"\npayee = \"one\"",
       "at least 2"},
      {"[accounts]\nhistory_random_bytes = 43\n" + read_class, "42"},
      {"max_staleness = \"1s\"\n" + read_class, "requires reads = \"local\""},
      {"capture_delay = \"1s\"\n" + read_class, "requires a positive hold_share"},
      {"hold_share = 0.1\n" + read_class + "name = \"capture\"", "another class"},
      {"hold_share = 0.1\n[accounts]\nmin_value_bytes = 8\n" + read_class, "requires integer balances"},
      {"[accounts]\nover_limit_share = 0.1\n" + read_class, "requires accounts.debit_limit"},
      {"[accounts]\nzipf = nan\n" + read_class, "zipf"},
      {"[accounts]\nmin_value_bytes = 100\n" + read_class, "max_value_bytes"},
      {"[[classes]]\nkind = \"interactive\"\nshare = 1", "min_value_bytes"},
      {"[[classes]]\nkind = \"read\"\nshare = 0.5", "add up to 0.5"},
  };
  for (const auto& mistake : mistakes) {
    EXPECT_THAT([&] { parse_workload(mistake.first, "file"); }, throws_with(mistake.second)) << mistake.first;
  }
  EXPECT_THAT([] { read_workload("paymnts"); }, throws_with("payments"));
}

TEST(WorkloadFile, GroupsAndClassesMustFitTheCluster) {
  const AccountSpace accounts(make_test_config(), 10);
  const std::string text = std::string(kReadClass) + "account = \"hot\"\n{}\n[[groups]]\nname = \"hot\"\n{}";
  const auto check_workload = [&](const char* class_keys, const char* group_keys) {
    return [=, &accounts] {
      check_workload_fits(parse_workload(fmt::format(fmt::runtime(text), class_keys, group_keys), "file"),
                          accounts);
    };
  };
  EXPECT_NO_THROW(check_workload("account_count = 10", "count = 10")());
  EXPECT_THAT(check_workload("", "count = 3\nsites = [\"tokyo\"]"), throws_with("raise --accounts"));
  EXPECT_THAT(check_workload("", "count = 1\nsites = [\"mars\"]"), throws_with("mars"));
  EXPECT_THAT(check_workload("client_site = \"mars\"", "count = 1"), throws_with("mars"));
  EXPECT_THAT(check_workload("account_count = 4", "count = 3"), throws_with("only 3 accounts"));
  EXPECT_THAT(check_workload("account_count = 6\ndistinct_sites = true", "count = 9"),
              throws_with("only 5 sites"));
}

TEST(ZipfSampler, MatchesTheExactDistribution) {
  constexpr uint32_t kCount = 1'000'000;
  constexpr int kDrawCount = 500'000;
  ZipfSampler sampler(kCount, 0.99);
  Random random;
  std::vector<int> counts(kCount);
  for (int draw = 0; draw < kDrawCount; ++draw) ++counts.at(sampler.draw_index(random));
  double expected_share = 0;
  double actual_share = 0;
  for (uint32_t index = 0; index < kCount; ++index) {
    expected_share += std::pow(index + 1, -0.99) / sampler.get_total_weight();
    actual_share += static_cast<double>(counts[index]) / kDrawCount;
    ASSERT_NEAR(actual_share, expected_share, 0.003) << index;
  }
}

// Draws the traffic of all sites.
std::vector<Payment> draw_traffic(const Workload& workload, const AccountSpace& accounts, double rate,
                                  uint64_t run_id = 0, Duration unix_time = Duration(0),
                                  double duration_s = 1) {
  std::vector<Payment> payments;
  for (SiteId site = 0; site < accounts.get_site_count(); ++site) {
    TrafficSource source(workload, accounts, {site, rate, /*seed=*/7, site, run_id});
    for (double time = 0; (time += source.draw_interval(source.get_site_rate())) < duration_s;) {
      source.draw_payment(unix_time, payments.emplace_back());
      EXPECT_EQ(accounts.get_site(payments.back().account), site);
    }
  }
  return payments;
}

TEST(Traffic, PaymentsHaveTheSpecifiedMix) {
  constexpr double kRate = 250'000;
  const Workload workload = read_workload("payments");
  const AccountSpace accounts(make_test_config(), 40'000'000);
  std::map<std::string, double> counts;
  for (const Payment& payment : draw_traffic(workload, accounts, kRate)) {
    ++counts["all"];
    ++counts[workload.classes[payment.class_index].name];
    if (payment.legs.empty()) continue;
    ++counts["writes"];
    counts["resent"] += payment.is_resent;
    counts["debits"] += payment.legs[0].amount < 0;
    counts["unfunded"] += -payment.legs[0].amount > workload.initial_balance;
    if (payment.kind != PaymentKind::kTransfer) continue;
    counts["cross-shard"] +=
        accounts.find_shard(payment.account) != accounts.find_shard(payment.legs[1].account);
    counts["cross-region"] +=
        accounts.get_site(payment.account) != accounts.get_site(payment.legs[1].account);
    counts["fee"] += payment.legs.size() == 3;
    counts["first merchant"] += payment.legs[1].account == accounts.get_merchant(0);
  }
  EXPECT_NEAR(counts["all"], kRate, 2500);
  EXPECT_NEAR(counts["cross-shard"] / kRate, 0.33, 0.005);
  EXPECT_NEAR(counts["cross-region"] / counts["cross-shard"], 0.8, 0.01);
  EXPECT_NEAR(counts["fee"] / counts["cross-shard"], 0.1, 0.005);
  EXPECT_NEAR((counts["deposit"] + counts["withdrawal"] + counts["move"]) / kRate, 0.47, 0.006);
  EXPECT_NEAR(counts["read"] / kRate, 0.18, 0.005);
  EXPECT_NEAR(counts["statement"] / kRate, 0.02, 0.002);
  EXPECT_NEAR(counts["unfunded"] / counts["debits"], 0.05, 0.003);
  EXPECT_NEAR(counts["resent"] / counts["writes"], 0.01, 0.002);
  EXPECT_NEAR(counts["first merchant"], 5000, 300);
  EXPECT_NEAR(counts["refund"], 500, 90);
  EXPECT_NEAR(counts["merchant-read"], 100, 40);
}

// Results of `payments` are compared between releases, so a seed must always give the same transactions.
TEST(Traffic, PaymentsOfASeedNeverChange) {
  const Workload workload = read_workload("payments");
  const AccountSpace accounts(make_test_config(), 40'000'000);
  const PaymentEncoder encoder(workload, accounts, /*run_id=*/3);
  uint64_t digest = 0;
  client::Transaction transaction;
  for (const Payment& payment : draw_traffic(workload, accounts, 150'000, /*run_id=*/3)) {
    encoder.build_transaction(payment, transaction);
    digest = hash_bytes(transaction.get_encoded_operations(), digest + payment.is_resent);
    digest = hash_bytes(payment.get_request_id(), digest);
  }
  EXPECT_EQ(digest, 14963827661878497093U);
}

TEST(Traffic, ATenthOfTheDebitsOfLimitsAreHoldsWhoseCapturesHaveTheCredits) {
  const Workload workload = read_workload("limits");
  const AccountSpace accounts(make_test_config(), 1'000'000);
  double debit_count = 0;
  double hold_count = 0;
  double over_limit_count = 0;
  for (const Payment& payment : draw_traffic(workload, accounts, 100'000)) {
    if (!payment.has_debit()) continue;
    ++debit_count;
    const int64_t amount = -payment.legs[0].amount;
    over_limit_count += amount > workload.debit_limit && amount <= workload.initial_balance ? 1 : 0;
    if (payment.capture == nullptr) continue;
    ++hold_count;
    const Payment& capture = *payment.capture;
    ASSERT_EQ(payment.legs.size(), 1);
    ASSERT_EQ(workload.classes[capture.class_index].name, "capture");
    ASSERT_EQ(capture.hold->request_id, payment.request_id);
    ASSERT_NE(capture.request_id, payment.request_id);
    int64_t credit = 0;
    for (const Leg& leg : capture.legs) credit += leg.amount;
    ASSERT_EQ(credit, payment.kind == PaymentKind::kWithdrawal ? 0 : amount);
  }
  EXPECT_NEAR(hold_count / debit_count, 0.1, 0.005);
  EXPECT_NEAR(over_limit_count / debit_count, 0.0095, 0.002);
}

TEST(Traffic, HotAccountsAreTheMostPopularOnes) {
  const Workload workload =
      parse_workload(std::string("[accounts]\nzipf = 1.5\nhot_count = 7\n") + kReadClass, "file");
  const AccountSpace accounts(make_test_config(), 1003);
  std::map<AccountId, int> read_counts;
  std::set<AccountId> hot_accounts;
  for (const Payment& payment : draw_traffic(workload, accounts, 100'000)) {
    ++read_counts[payment.account];
    if (payment.touches_hot_account) hot_accounts.insert(payment.account);
  }
  ASSERT_EQ(hot_accounts.size(), 7);
  for (const auto& [account, count] : read_counts) {
    for (const AccountId hot_account : hot_accounts)
      EXPECT_TRUE(hot_accounts.contains(account) || count < read_counts[hot_account]);
  }
}

std::set<AccountId> list_read_accounts(const Payment& payment) {
  std::set<AccountId> read_accounts(payment.other_read_accounts.begin(), payment.other_read_accounts.end());
  read_accounts.insert(payment.account);
  return read_accounts;
}

TEST(Traffic, ReportsReadTheMerchantsAndTheMostPopularAccounts) {
  const Workload workload = read_workload("reports");
  const AccountSpace accounts(make_test_config(), 10'000);
  const std::vector<Payment> payments = draw_traffic(workload, accounts, 1000, 0, {}, /*duration_s=*/400);
  std::map<std::string, int> counts;
  std::map<std::string, std::set<AccountId>> read_accounts;
  std::map<AccountId, int> deposit_counts;
  for (const Payment& payment : payments) {
    const TrafficClass& traffic = workload.classes[payment.class_index];
    ++counts[traffic.name];
    if (traffic.kind == PaymentKind::kDeposit) ++deposit_counts[payment.account];
    if (traffic.account_count == 1) continue;
    ASSERT_EQ(list_read_accounts(payment).size(), traffic.account_count);
    read_accounts[traffic.name].merge(list_read_accounts(payment));
    if (!traffic.has_distinct_sites) continue;
    ASSERT_NE(accounts.get_site(payment.account), accounts.get_site(payment.other_read_accounts[0]));
  }
  EXPECT_NEAR(counts["all-merchants-read"], 400, 70);
  EXPECT_NEAR(counts["two-merchants-read"], 2000, 160);
  EXPECT_NEAR(counts["popular-read"], 400, 70);
  std::set<AccountId> covered_accounts = read_accounts["popular-read"];
  ASSERT_EQ(covered_accounts.size(), 40);
  int popular_deposit_count = 0;
  for (const AccountId account : covered_accounts) popular_deposit_count += deposit_counts[account];
  EXPECT_NEAR(static_cast<double>(popular_deposit_count) / counts["deposit"],
              ZipfSampler(40, 0.6).get_total_weight() / ZipfSampler(10'000, 0.6).get_total_weight(), 0.004);
  covered_accounts.merge(read_accounts["all-merchants-read"]);
  ASSERT_EQ(covered_accounts.size(), 50);
  for (const Payment& payment : payments) {
    bool is_covered = covered_accounts.contains(payment.account);
    for (const Leg& leg : payment.legs) is_covered |= covered_accounts.contains(leg.account);
    ASSERT_EQ(payment.touches_covered_account, is_covered);
  }
}

TEST(Traffic, HotGroupTransfersStayAmongTheAccountsThatAreRead) {
  const AccountSpace accounts(make_test_config(), 1000);
  std::set<AccountId> touched_accounts;
  int read_count = 0;
  for (const Payment& payment :
       draw_traffic(read_workload("hot-group"), accounts, 500, 0, {}, /*duration_s=*/200)) {
    touched_accounts.merge(list_read_accounts(payment));
    read_count += payment.other_read_accounts.size() == 24 ? 1 : 0;
    if (payment.legs.empty()) continue;
    ASSERT_NE(payment.legs[0].account, payment.legs[1].account);
    touched_accounts.insert(payment.legs[1].account);
  }
  EXPECT_EQ(touched_accounts.size(), 25);
  EXPECT_NEAR(read_count, 100, 35);
}

TEST(Traffic, HotPairCreditsAreLocal) {
  const AccountSpace accounts(make_test_config(), 1000);
  std::map<AccountId, int> credit_counts;
  for (const Payment& payment :
       draw_traffic(read_workload("hot-pair"), accounts, 2005, 0, {}, /*duration_s=*/10)) {
    if (payment.legs.empty()) continue;
    ASSERT_NE(payment.account, payment.legs[1].account);
    ASSERT_EQ(accounts.get_site(payment.account), accounts.get_site(payment.legs[1].account));
    ++credit_counts[payment.legs[1].account];
  }
  ASSERT_EQ(credit_counts.size(), 2);
  for (const auto& [account, count] : credit_counts) {
    EXPECT_THAT(accounts.get_site(account), testing::AnyOf(kVirginia, kTokyo));
    EXPECT_NEAR(count, 10'000, 350);
  }
}

TEST(Traffic, AClassWithAClientSiteComesOnlyFromThere) {
  const Workload workload = parse_workload(std::string(kReadClass) +
                                               "account = \"hot\"\nclient_site = \"oregon\"\n"
                                               "[[groups]]\nname = \"hot\"\ncount = 2\nsites = [\"tokyo\"]",
                                           "file");
  const AccountSpace accounts(make_test_config(), 1000);
  EXPECT_EQ(TrafficSource(workload, accounts, {.site = kTokyo, .total_rate = 100}).get_site_rate(), 0);
  TrafficSource source(workload, accounts, {.site = kOregon, .total_rate = 100});
  EXPECT_EQ(source.get_site_rate(), 100);
  Payment payment;
  source.draw_payment({}, payment);
  EXPECT_EQ(accounts.get_site(payment.account), kTokyo);
}

TEST(Traffic, OpaqueHistoryEntriesHave42RandomBytes) {
  const AccountSpace accounts(make_test_config(), 1000);
  std::array<std::set<char>, kHistoryEntryBytes> byte_values;
  for (const Payment& payment : draw_traffic(read_workload("opaque"), accounts, 10'000)) {
    for (const Leg& leg : payment.legs) {
      const HistoryEntry entry = make_history_entry(/*run_id=*/1, payment, leg);
      for (size_t offset = 0; offset < entry.size(); ++offset) byte_values[offset].insert(entry[offset]);
    }
  }
  for (size_t offset = 0; offset < byte_values.size(); ++offset)
    EXPECT_EQ(byte_values[offset].size(), offset < 8 ? 1 : 256) << offset;
}

TEST(Traffic, FixedRatesShrinkBelowTheReferenceRate) {
  const AccountSpace accounts(make_test_config(), 1000);
  const auto is_from_merchant = [&](const Payment& payment) {
    return !accounts.is_ordinary(payment.account);
  };
  EXPECT_NEAR(
      std::ranges::count_if(draw_traffic(read_workload("payments"), accounts, 25'000), is_from_merchant), 150,
      45);
}

TEST(Traffic, TransfersConserveMoneyAndNeverPayThePayer) {
  const AccountSpace accounts(make_test_config(), 10);
  for (const char* name : {"fees", "zipf", "interactive"}) {
    for (const Payment& payment : draw_traffic(read_workload(name), accounts, 5000)) {
      if (payment.shards.size() < 2) continue;
      int64_t sum = 0;
      for (const Leg& leg : payment.legs) sum += leg.amount;
      ASSERT_EQ(sum, 0);
      ASSERT_NE(payment.legs[0].account, payment.legs[1].account);
    }
  }
}

TEST(Traffic, OneSeedRepeatsTheAccountsWithNewRequestIds) {
  const Workload workload = read_workload("transfers");
  const AccountSpace accounts(make_test_config(), 1000);
  const std::vector<Payment> first = draw_traffic(workload, accounts, 100, /*run_id=*/1);
  const std::vector<Payment> second =
      draw_traffic(workload, accounts, 100, /*run_id=*/2, std::chrono::milliseconds(0x010203040506));
  ASSERT_EQ(first.size(), second.size());
  for (size_t index = 0; index < first.size(); ++index) {
    EXPECT_EQ(first[index].account, second[index].account);
    EXPECT_NE(first[index].get_request_id().substr(8), second[index].get_request_id().substr(8));
    EXPECT_TRUE(second[index].get_request_id().starts_with("\1\2\3\4\5\6"));
    EXPECT_EQ(second[index].request_id[6] >> 4, 7);
  }
}

TEST(Traffic, HotSpotsMoveEachPeriod) {
  const Workload workload =
      parse_workload(std::string("[accounts]\nzipf = 2\nhot_spot_period = \"1s\"\n") + kReadClass, "file");
  const AccountSpace accounts(make_test_config(), 1'000'000);
  const auto find_hottest_account = [&](int unix_ms) {
    std::map<AccountId, int> counts;
    for (const Payment& payment :
         draw_traffic(workload, accounts, 1000, 0, std::chrono::milliseconds(unix_ms)))
      ++counts[payment.account];
    return std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })->first;
  };
  EXPECT_EQ(find_hottest_account(0), find_hottest_account(999));
  EXPECT_NE(find_hottest_account(0), find_hottest_account(1000));
}

}  // namespace
}  // namespace tideline::bench
