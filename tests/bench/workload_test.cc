#include "bench/test_support.h"
#include "bench/workload/traffic_source.h"

namespace tideline::bench {
namespace {

constexpr char kReadClass[] = "[[classes]]\nkind = \"read\"\nshare = 1\n";

TEST(WorkloadFile, AllSevenBuiltinsParse) {
  std::vector<std::string> names;
  for (const auto& builtin : get_builtin_workloads()) names.push_back(read_workload(builtin.first).name);
  EXPECT_THAT(names, testing::ElementsAre("chain", "fees", "interactive", "merchant", "payments", "transfers",
                                          "zipf"));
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
      {read_class + "rate_per_account = 1", "exactly one of share and rate_per_account"},
      {read_class + "fee_share = 0.1", "only to the kind \"transfer\""},
      {read_class + "account = \"merchant\"", "merchant_count"},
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

// Draws one second of traffic from all sites.
std::vector<Payment> draw_traffic(const Workload& workload, const AccountSpace& accounts, double rate,
                                  uint64_t run_id = 0, Duration unix_time = Duration(0)) {
  std::vector<Payment> payments;
  for (SiteId site = 0; site < accounts.get_site_count(); ++site) {
    TrafficSource source(workload, accounts, {site, rate, /*seed=*/7, site, run_id});
    for (double time = 0; (time += source.draw_interval(source.get_site_rate())) < 1;) {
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
