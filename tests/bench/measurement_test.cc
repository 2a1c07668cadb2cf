#include "bench/capacity_search.h"
#include "bench/generator/floor_table.h"
#include "bench/generator/generator_process.h"
#include "bench/generator/recorder.h"
#include "bench/output_file.h"
#include "bench/report/plot.h"
#include "bench/result_file.h"
#include "bench/test_support.h"
#include "config/files.h"

namespace tideline::bench {
namespace {

using namespace std::chrono_literals;

TEST(Histogram, QuantilesAreUpperBoundsWithinItsPrecision) {
  for (int64_t microseconds = 1; microseconds < 100'000'000; microseconds += microseconds / 7 + 1) {
    Histogram histogram;
    histogram.record_value(Duration(microseconds));
    const double value_ms = static_cast<double>(microseconds) / 1000;
    EXPECT_GE(histogram.get_quantile_ms(0.5), value_ms);
    EXPECT_LT(histogram.get_quantile_ms(0.5), value_ms * 65 / 64);
  }
}

TEST(Histogram, InfiniteValuesSurviveAMerge) {
  Histogram finite;
  Histogram merged;
  EXPECT_TRUE(std::isnan(merged.get_quantile_ms(0.5)));
  for (int count = 0; count < 98; ++count) finite.record_value(100us);
  for (int count = 0; count < 2; ++count) merged.record_value(Histogram::kInfinite);
  merged.merge_from(finite);
  EXPECT_EQ(merged.get_quantile_ms(0.98), 0.1);
  EXPECT_TRUE(std::isinf(merged.get_quantile_ms(0.99)));
}

TEST(FloorTable, FollowsTheLeaderAndTheLiveFollowers) {
  const ClusterConfig config = make_test_config();
  const AccountSpace accounts(config, 1000);
  const ShardId home = accounts.find_shard(accounts.get_ordinary(kVirginia, 0));
  const ShardId remote = accounts.find_shard(accounts.get_ordinary(kTokyo, 0));
  const NodeId virginia = config.get_site_nodes(kVirginia)[0];
  FloorTable floors(config, kVirginia);
  EXPECT_EQ(floors.get_floor(std::array{home}), 70ms);
  // virginia, tokyo, oregon, virginia: (150 + 100 + 70) / 2.
  EXPECT_EQ(floors.get_floor(std::array{home, remote}), 160ms);
  floors.set_leader(home, virginia, config.get_site_nodes(kOregon));
  EXPECT_EQ(floors.get_floor(std::array{home}), 90ms);
  // virginia, oregon, frankfurt, virginia: (70 + 145 + 90) / 2.
  floors.set_leader(home, config.get_site_nodes(kOregon)[0], std::array{virginia});
  EXPECT_EQ(floors.get_floor(std::array{home}), 152500us);
}

TEST(FloorTable, ASnapshotReadNeedsOnlyTheNearestCopyOfEachShard) {
  const ClusterConfig config = make_test_config();
  const AccountSpace accounts(config, 1000);
  const FloorTable floors(config, kVirginia);
  const ShardId oregon_shard = accounts.find_shard(accounts.get_fee_account(kOregon));
  const ShardId tokyo_shard = accounts.find_shard(accounts.get_fee_account(kTokyo));
  // Oregon's shards have a copy in Virginia, and Tokyo's one in Oregon.
  EXPECT_EQ(floors.get_snapshot_floor(std::array{oregon_shard}), 0ms);
  EXPECT_EQ(floors.get_snapshot_floor(std::array{oregon_shard, tokyo_shard}), 70ms);
}

TEST(FloorTable, AClientWithoutALocalNodeUsesTheBestOtherGateway) {
  const ClusterConfig config = make_test_config();
  const AccountSpace accounts(config, 1000);
  const std::array shards = {accounts.find_shard(accounts.get_ordinary(kVirginia, 0))};
  FloorTable floors(config, kVirginia);
  floors.set_leader(shards[0], config.get_site_nodes(kOregon)[0], config.get_site_nodes(kVirginia));
  floors.set_local_gateway(false);
  // The round trip to oregon, and that between oregon and frankfurt.
  EXPECT_EQ(floors.get_floor(shards), 70ms + 145ms);
  floors.set_local_gateway(true);
  EXPECT_EQ(floors.get_floor(shards), 152500us);
}

// A run of 25 s in which shard 0 is faulty from 5 s to 15 s.
class FaultSummary : public testing::Test {
 protected:
  static RunPlan make_plan() {
    RunPlan plan = make_test_plan("transfers");
    plan.fault.kind = FaultKind::kLeaderCrash;
    plan.duration_ms = get_default_duration_ms(plan.fault);
    return plan;
  }

  void record_read(ShardId shard, Duration arrival_time, Duration latency, uint32_t rollback_count = 0,
                   Ending ending = Ending::kCommitted) {
    recorder.record_observation({.shards = {shard}}, {.arrival_time = arrival_time,
                                                      .end_time = arrival_time + latency,
                                                      .floor = 70ms,
                                                      .ending = ending,
                                                      .counts = {.rollback_count = rollback_count}});
  }

  Json summarize_records() {
    return summarize_run(
        config, {.plan = plan, .measurements = recorder.take_measurements(), .injection_delay = 15ms});
  }

  ClusterConfig config = make_test_config();
  RunPlan plan = make_plan();
  AccountSpace accounts{config, 1000};
  Recorder recorder{plan, plan.make_workload(), accounts, kVirginia};
};

TEST_F(FaultSummary, TimesRefusalsApartFromAdmittedTransactions) {
  record_read(1, 6s, 80ms);
  recorder.record_observation(
      {.shards = {1}},
      {.arrival_time = 6s, .end_time = 6003ms, .ending = Ending::kAbandoned, .is_refused = true});
  const Json summary = summarize_records();
  EXPECT_EQ(summary["excess_ms"]["p99"], "infinite");
  EXPECT_NEAR(summary["fault"]["admitted_excess_ms"]["p99"], 10, 0.2);
  EXPECT_EQ(summary["refused"]["count"], 1);
  EXPECT_NEAR(summary["refused"]["latency_ms"]["p99"], 3, 0.1);
}

TEST_F(FaultSummary, SeparatesTheOthersAndTimesTheRecovery) {
  record_read(1, 1s, 72ms);
  record_read(1, 4990ms, 80ms, /*rollback_count=*/1);
  // This one arrived before the fault was in force.
  record_read(0, 5010ms, 70ms);
  record_read(0, 5100ms, 800ms, /*rollback_count=*/2);
  record_read(0, 16'100ms, 500ms);
  record_read(0, 20s, 71ms);
  const Json summary = summarize_records();
  EXPECT_EQ(summary["recovery_ms"], 900);
  EXPECT_EQ(summary["normal_latency_after_ms"], 1250);
  EXPECT_EQ(summary["rollback_count"], 3);
  EXPECT_EQ(summary["others"]["rollback_count"], 1);
  EXPECT_NEAR(summary["others"]["excess_before_fault_ms"]["p99"], 2, 0.1);
  EXPECT_NEAR(summary["others"]["excess_ms"]["p99"], 10, 0.2);
  EXPECT_EQ(summary["confirmed_per_second"], 6.0 / 25);
}

TEST_F(FaultSummary, ReportsARejectionAgainstBothFloors) {
  recorder.record_observation(
      {.shards = {1}}, {.end_time = 210ms, .floor = 200ms, .payer_floor = 70ms, .ending = Ending::kRejected});
  const Json summary = summarize_records();
  EXPECT_NEAR(summary["excess_ms"]["max"], 10, 0.2);
  EXPECT_NEAR(summary["payer_floor_excess_ms"]["max"], 140, 3);
  EXPECT_EQ(summary["all_confirmed"], true);
}

TEST(RunPlan, DividesTheConnectionsOfASiteAmongItsGenerators) {
  const RunPlan plan{.generators_per_site = 3, .connections_per_site = 11};
  EXPECT_EQ(plan.count_connections(0) + plan.count_connections(1) + plan.count_connections(2), 11);
  EXPECT_EQ(RunPlan{.generators_per_site = 3}.count_connections(0), 1);
}

TEST_F(FaultSummary, SeparatesThePhasesOfTheFault) {
  record_read(0, 6400ms, 900ms);
  record_read(0, 6500ms, 100ms);
  record_read(0, 14'900ms, 80ms);
  record_read(0, 15s, 170ms);
  for (int count = 0; count < 200; ++count) record_read(0, 20s, 72ms);
  const Json summary = summarize_records();
  EXPECT_NEAR(summary["confirmation_ms"]["max"], 900, 15);
  EXPECT_NEAR(summary["fault"]["after_failover"]["excess_ms"]["max"], 30, 0.5);
  EXPECT_NEAR(summary["fault"]["after_end"]["excess_ms"]["p99"], 2, 0.1);
  EXPECT_NEAR(summary["fault"]["after_end"]["worst_250ms_excess_p99_ms"], 100, 2);
}

TEST_F(FaultSummary, CountsByClientSiteAndGivesTheRevokedShare) {
  record_read(1, 6s, 1s, 0, Ending::kAbandoned);
  recorder.record_observation({.shards = {1}}, {.arrival_time = 6s,
                                                .end_time = 7s,
                                                .ending = Ending::kCommitted,
                                                .provisional_count = 4,
                                                .counts = {.rollback_count = 3}});
  const Json summary = summarize_records();
  EXPECT_EQ(summary["client_sites"]["virginia"]["counts"]["abandoned"], 1);
  EXPECT_EQ(summary["client_sites"]["tokyo"]["counts"]["abandoned"], 0);
  EXPECT_EQ(summary["revoked_provisional_share"], 0.75);
  EXPECT_THAT(format_html_report(summary), testing::HasSubstr("by client site: virginia 1, oregon 0"));
}

TEST_F(FaultSummary, CountsTheFailedSendsOfTheMeasuredIntervalByCause) {
  recorder.record_failed_send(client::Cause::kDiskFull, 1s);
  recorder.record_failed_send(client::Cause::kLockConflict, 2s);
  recorder.record_failed_send(client::Cause::kLockConflict, 26s);
  Measurements merged;
  const Measurements measurements = recorder.take_measurements();
  for (int count = 0; count < 2; ++count) merged.merge_from(measurements);
  const Json summary = summarize_run(config, {.plan = plan, .measurements = merged});
  EXPECT_EQ(summary["failed_sends_by_cause"], (Json{{"lock_conflict", 2}, {"disk_full", 2}}));
  EXPECT_THAT(format_html_report(summary), testing::HasSubstr("lock_conflict 2, disk_full 2"));
}

TEST_F(FaultSummary, UnconfirmedArrivalsHaveInfiniteLatency) {
  record_read(0, 24'900ms, 1ms, 0, Ending::kUnknown);
  const Json summary = summarize_records();
  EXPECT_EQ(summary["excess_ms"]["p50"], "infinite");
  EXPECT_EQ(summary["recovery_ms"], "infinite");
  EXPECT_EQ(summary["all_confirmed"], false);
  EXPECT_EQ(summary["normal_latency_after_ms"], "infinite");
  EXPECT_EQ(summary["counts"]["unknown_outcomes"], 1);
  EXPECT_EQ(summary["confirmed_per_second"], 0);
}

TEST_F(FaultSummary, TheReportEscapesTheWorkloadName) {
  plan.workload_name = "<script>&";
  record_read(1, 1s, 72ms);
  const std::string page = format_html_report(summarize_records());
  EXPECT_THAT(page, testing::HasSubstr("&lt;script&gt;&amp;"));
  EXPECT_THAT(page, testing::Not(testing::HasSubstr("<script>")));
  EXPECT_THAT(page, testing::HasSubstr("p99 of the others"));
}

TEST(Summary, SeparatesMultiAccountReadsAndTheTransactionsThatTheyCover) {
  const ClusterConfig config = make_test_config();
  const RunPlan plan = make_test_plan("reports");
  const AccountSpace accounts(config, plan.account_count);
  Recorder recorder(plan, plan.make_workload(), accounts, kVirginia);
  recorder.record_observation({.touches_covered_account = true, .other_read_accounts = {8}, .shards = {0, 1}},
                              {.ending = Ending::kAbandoned});
  recorder.record_observation({.touches_covered_account = true, .shards = {0}},
                              {.end_time = 500ms, .ending = Ending::kCommitted});
  recorder.record_observation({.shards = {0}}, {.end_time = 10ms, .ending = Ending::kCommitted});
  const Json coverage =
      summarize_run(config, {.plan = plan, .measurements = recorder.take_measurements()})["read_coverage"];
  EXPECT_EQ(coverage["multi_account_reads"]["counts"]["abandoned"], 1);
  EXPECT_EQ(coverage["multi_account_reads"]["confirmation_ms"]["max"], "infinite");
  EXPECT_NEAR(coverage["covered"]["excess_ms"]["max"], 500, 8);
  EXPECT_NEAR(coverage["uncovered"]["excess_ms"]["max"], 10, 0.2);
}

TEST(Summary, SeparatesHotAccountsAndGivesTheMostAttempts) {
  const ClusterConfig config = make_test_config();
  const RunPlan plan = make_test_plan("interactive");
  const AccountSpace accounts(config, plan.account_count);
  Recorder recorder(plan, plan.make_workload(), accounts, kVirginia);
  for (const uint32_t attempt_count : {9, 4}) {
    recorder.record_observation({.touches_hot_account = true, .shards = {0}},
                                {.ending = Ending::kAbandoned, .counts = {.attempt_count = attempt_count}});
  }
  recorder.record_observation({.shards = {0}}, {.end_time = 10ms, .ending = Ending::kCommitted});
  const Json groups =
      summarize_run(config, {.plan = plan, .measurements = recorder.take_measurements()})["hot_accounts"];
  EXPECT_EQ(groups["hot_account"]["max_attempts"], 9);
  EXPECT_EQ(groups["hot_account"]["counts"]["abandoned"], 2);
  EXPECT_EQ(groups["no_hot_account"]["max_attempts"], 1);
  EXPECT_NEAR(groups["no_hot_account"]["confirmation_ms"]["max"], 10, 0.2);
}

TEST(Summary, SeparatesSnapshotReadsByWhatTheyWaitForAndFromTheWrites) {
  const ClusterConfig config = make_test_config();
  const RunPlan plan = make_test_plan("zipf-local-reads");
  const AccountSpace accounts(config, plan.account_count);
  Recorder recorder(plan, plan.make_workload(), accounts, kVirginia);
  const auto record_read = [&](SnapshotReadKind kind, Duration latency, Duration staleness) {
    recorder.record_observation(
        {.class_index = 1, .shards = {0}},
        {.end_time = latency, .ending = Ending::kCommitted, .snapshot_kind = kind, .staleness = staleness});
  };
  record_read(SnapshotReadKind::kLocal, 2ms, 300ms);
  record_read(SnapshotReadKind::kPendingToken, 200ms, 400ms);
  recorder.record_observation({.shards = {0}}, {.end_time = 10ms, .ending = Ending::kCommitted});
  const Json summary = summarize_run(config, {.plan = plan, .measurements = recorder.take_measurements()});
  const Json& local_reads = summary["snapshot_reads"]["local"];
  EXPECT_NEAR(local_reads["confirmation_ms"]["max"], 2, 0.1);
  EXPECT_NEAR(local_reads["staleness_ms"]["max"], 300, 5);
  EXPECT_NEAR(summary["staleness_ms"]["max"], 400, 7);
  EXPECT_NEAR(summary["writes"]["excess_ms"]["max"], 10, 0.2);
}

TEST(Summary, AFailedAuditLeavesNoFigures) {
  RunOutcome outcome{.plan = make_test_plan("payments")};
  outcome.audit.errors.add_message("wrong balance");
  const Json summary = summarize_run(make_test_config(), outcome);
  EXPECT_EQ(summary["audit_passed"], false);
  EXPECT_FALSE(summary.contains("confirmed_per_second"));
  EXPECT_THAT(format_html_report(summary), testing::HasSubstr("wrong balance"));
}

Json search_with_limit(uint32_t first_rate, uint32_t max_rate) {
  return find_capacity(first_rate, [&](uint32_t rate) -> Json {
    return {{"audit_passed", true},
            {"confirmed_per_second", rate},
            {"payer_floor_excess_ms", {{"p99", 70}}},
            {"excess_ms", {{"p99", rate <= max_rate ? Json(25) : Json("infinite")}}}};
  });
}

TEST(CapacitySearch, ConvergesFromBothSides) {
  for (const uint32_t first_rate : {1000, 5'000'000}) {
    EXPECT_THAT(search_with_limit(first_rate, 300'000)["capacity"].get<int>(),
                testing::AllOf(testing::Le(300'000), testing::Gt(283'000)));
  }
  EXPECT_EQ(search_with_limit(1000, 0)["capacity"], 0);
  EXPECT_FALSE(find_capacity(1000, [](uint32_t) {
                 return Json{{"audit_passed", false}};
               }).contains("capacity"));
}

TEST(CapacitySearch, ReportsTheSustainedRateOfANoisyHost) {
  const Json summary = find_capacity(100'000, [](uint32_t rate) -> Json {
    return {{"audit_passed", true},
            {"confirmed_per_second", rate},
            {"payer_floor_excess_ms", {{"p99", 70}}},
            {"excess_ms", {{"p99", rate <= 300'000 ? Json(40) : Json("infinite")}}}};
  });
  EXPECT_EQ(summary["capacity"], 0);
  EXPECT_THAT(summary["sustained"].get<int>(), testing::AllOf(testing::Le(300'000), testing::Gt(283'000)));
  EXPECT_LE(summary["trials"].size(), 12);
}

TEST(CapacitySearch, RepeatsASingleFailure) {
  bool is_first_trial = true;
  const Json summary = find_capacity(100'000, [&](uint32_t rate) -> Json {
    const bool has_failed = std::exchange(is_first_trial, false) || rate > 200'000;
    return {{"audit_passed", true},
            {"confirmed_per_second", rate},
            {"payer_floor_excess_ms", {{"p99", 70}}},
            {"excess_ms", {{"p99", has_failed ? 90 : 9}}}};
  });
  EXPECT_GT(summary["capacity"], 188'000);
}

TEST(ResultFile, IncompleteAndDamagedSetsAreRefused) {
  const std::array<MemoryFile, 2> memory_files;
  const FileList files = {memory_files[0].get_path(), memory_files[1].get_path()};
  GeneratorResult result{.plan = make_test_plan("payments"), .measurements = {.client_cpu_us = 3}};
  for (const auto& file : files) write_generator_result(file, result);
  EXPECT_THAT([&] { merge_generator_results(files, 2, nullptr); }, throws_with("repeats"));
  result.site = 1;
  write_generator_result(files[1], result);
  EXPECT_EQ(merge_generator_results(files, 2, nullptr).client_cpu_us, 6);
  EXPECT_THAT([&] { merge_generator_results(files, 5, nullptr); }, throws_with("has 5 generators"));
  ++result.plan.seed;
  write_generator_result(files[1], result);
  EXPECT_THAT([&] { merge_generator_results(files, 2, nullptr); }, throws_with("different options"));

  std::string content = read_file(files[0]);
  content[content.size() / 2] ^= 1;
  write_file(files[0], content);
  EXPECT_THAT([&] { read_generator_result(files[0]); }, throws_with("corrupt"));
  EXPECT_THAT([&] { merge_slice_audits(files, 0); }, throws_with("is not a tideline audit result"));
}

}  // namespace
}  // namespace tideline::bench
