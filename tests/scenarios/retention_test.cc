#include "protocol/replica.h"
#include "scenarios/request_id_scenario.h"

namespace tideline::sim {
namespace {

constexpr Duration kRetention = 10s;
constexpr auto kRetentionUs = static_cast<uint64_t>(kRetention.count());

class Retention : public RequestIdScenario {
 protected:
  uint64_t get_wall_clock(Duration offset = 0s) {
    return (get_node(kVirginia).get_clock().get_true_wall_clock() + offset).count();
  }
  void set_policy(RetentionPolicy policy) {
    policy.version = ++policy_version_;
    cluster_->request_retention(kVirginia, {policy});
    run_for(1s);
  }
  // Returns the applied record and clock of the leader of `shard`.
  std::pair<RetentionRecord, uint64_t> read_retention(ShardId shard) {
    std::optional<std::pair<RetentionRecord, uint64_t>> result;
    get_node(cluster_->find_leader(shard)).get_process()->post_input(shard, [&](Worker& worker) {
      const LogState& state = worker.find_replica(shard)->get_applied_state();
      result.emplace(state.get_retention(), state.get_clock());
    });
    wait_until([&] { return result.has_value(); });
    return result.value_or(std::pair<RetentionRecord, uint64_t>());
  }
  // Returns its clock.
  uint64_t request_erasure() {
    run_for(1s);
    const uint64_t clock = read_retention(kVirginia).second;
    cluster_->request_retention(kVirginia, {.erasure_clock = clock});
    run_for(1s);
    return clock;
  }
  void expect_purged(uint64_t erasure_clock) {
    for (ShardId shard = 0; shard < kSiteCount; ++shard)
      EXPECT_GE(read_retention(shard).first.horizons.purge.get_erasure_clock(), erasure_clock) << shard;
  }
  // It stores the value 100 in Virginia.
  Transaction make_reading_payment() const {
    return {.request_id = "payment", .operations = {make_add(virginia_wallet_, 1), make_get(oregon_wallet_)}};
  }
  Transaction make_payment(uint64_t request_time) const {
    return {.request_id = "payment",
            .operations = make_transfer(virginia_wallet_, tokyo_wallet_, 10),
            .request_time = request_time};
  }
  std::string read_balances() { return read_values({virginia_wallet_, tokyo_wallet_}); }
  size_t count_rows(const Key& prefix, ReadMode mode) {
    const Key end = prefix.with_item(std::string(prefix.item) + '\xFF');
    send_once(kOregon, {.operations = {make_scan(prefix, end.item)}, .read_options = {mode}});
    std::vector<OperationResult> results;
    std::vector<Entry> entries;
    EXPECT_TRUE(decode_results(last_send_->final->answer.verdict.results, results) &&
                decode_entries(results.at(0).entries, entries));
    return entries.size();
  }

  // Returns an item that ends with the current time and a counter, and so like a stamp.
  std::string make_timed_item(std::string prefix) {
    append_stamp_suffix(prefix, {.clock = get_wall_clock()}, 1);
    return prefix;
  }
  std::string write_item(Operation operation) { return execute_request(kTokyo, {operation}); }

  uint64_t policy_version_ = 0;
};

TEST_F(Retention, LateResendIsExpiredAlsoAfterARestartAndAfterTheRetentionIsRevoked) {
  set_policy({.request_id_duration_us = kRetentionUs});
  const Transaction payment = make_payment(get_wall_clock());
  ASSERT_EQ(send_once(kVirginia, payment), "committed");
  run_for(kRetention - 2s);
  EXPECT_EQ(send_once(kTokyo, payment), "committed (duplicate)");
  run_for(4s);
  EXPECT_EQ(send_once(kTokyo, payment), "expired");
  EXPECT_EQ(look_up_id(virginia_wallet_), "not_found");
  set_policy({});
  restart_all_nodes();
  heal_and_settle();
  EXPECT_EQ(send_once(kVirginia, payment), "expired");
  EXPECT_EQ(read_balances(), "90 110");
}

TEST_F(Retention, HorizonsDoNotGrowALogThatIsNotBeingApplied) {
  set_all_stores_backlogged(true);
  const auto measure_log_growth = [&] {
    const uint64_t first_bytes = get_leader_status(kVirginia).epoch_bytes;
    run_for(5s);
    return get_leader_status(kVirginia).epoch_bytes - first_bytes;
  };
  const uint64_t idle_growth_bytes = measure_log_growth();
  set_policy({.request_id_duration_us = kRetentionUs / 10});
  EXPECT_LT(measure_log_growth(), idle_growth_bytes * 11 / 10);
}

TEST_F(Retention, WriteWithoutATimeIsExpiredUnlessItsIdIsStored) {
  ASSERT_EQ(send_once(kVirginia, make_payment(0)), "committed");
  set_policy({.request_id_duration_us = kRetentionUs});
  EXPECT_EQ(send_once(kVirginia, make_payment(0)), "committed (duplicate)");
  EXPECT_EQ(execute_request(kVirginia, {make_add(virginia_wallet_, 1)}), "expired");
  run_for(kRetention + 2s);
  EXPECT_EQ(send_once(kVirginia, make_payment(0)), "expired");
  EXPECT_EQ(read_balances(), "90 110");
}

TEST_F(Retention, RequestFromAClockThatIsAheadIsRememberedUntilItsOwnTimeHasExpired) {
  const Transaction payment = make_payment(get_wall_clock(3 * kRetention));
  ASSERT_EQ(send_once(kVirginia, payment), "committed");
  set_policy({.request_id_duration_us = kRetentionUs});
  run_for(3 * kRetention);
  EXPECT_EQ(send_once(kTokyo, payment), "committed (duplicate)");
  run_for(kRetention);
  EXPECT_EQ(send_once(kTokyo, payment), "expired");
  EXPECT_EQ(read_balances(), "90 110");
}

TEST_F(Retention, IdIsFreeForALaterRequestOnceItHasExpired) {
  set_policy({.request_id_duration_us = kRetentionUs});
  ASSERT_EQ(send_once(kVirginia, make_payment(get_wall_clock())), "committed");
  run_for(kRetention + 2s);
  const Transaction later_payment = make_payment(get_wall_clock());
  EXPECT_EQ(send_once(kVirginia, later_payment), "committed");
  EXPECT_EQ(send_once(kTokyo, later_payment), "committed (duplicate)");
  EXPECT_EQ(read_balances(), "80 120");
}

TEST_F(Retention, FilledIdPartitionOutlastsTheRowThatItCopies) {
  set_policy({.request_id_duration_us = kRetentionUs});
  ASSERT_EQ(send_once(kVirginia, make_payment(get_wall_clock())), "committed");
  run_for(kRetention / 2);
  Transaction resend = make_payment(get_wall_clock());
  resend.id_partition = oregon_wallet_.partition;
  ASSERT_EQ(send_once(kVirginia, resend), "committed (duplicate)");
  run_for(kRetention / 2 + 2s);
  resend.operations = {make_add(frankfurt_wallet_, 1)};
  EXPECT_EQ(send_once(kVirginia, resend), "id_conflict");
  run_for(kRetention);
  EXPECT_EQ(send_once(kVirginia, resend), "expired");
}

TEST_F(Retention, ResultsExpireBeforeTheirOutcome) {
  set_policy({.result_duration_us = kRetentionUs});
  Transaction payment = make_payment(0);
  payment.operations.push_back(make_get(oregon_wallet_));
  const std::string first_answer = send_once(kVirginia, payment);
  ASSERT_THAT(first_answer, HasSubstr("100"));
  EXPECT_EQ(send_once(kTokyo, payment), first_answer + " (duplicate)");
  run_for(kRetention + 1s);
  EXPECT_EQ(send_once(kTokyo, payment), "committed without results (duplicate)");
  EXPECT_EQ(look_up_id(tokyo_wallet_), "committed without results (duplicate)");
  expect_conflict({make_add(virginia_wallet_, 1)}, "committed without results");
  EXPECT_EQ(read_balances(), "90 110");
}

TEST_F(Retention, OnlyOldStampedItemsWithThePrefixExpire) {
  const Key history = tokyo_wallet_.with_item("history/");
  const Key queue = tokyo_wallet_.with_item("queue/");
  const Operations writes = {make_stamped_put(history, 1), make_stamped_put(queue, 1)};
  ASSERT_EQ(execute_request(kTokyo, {make_put(history.with_item("history/the first page of it"), 1)}),
            "committed");
  ASSERT_EQ(execute_request(kTokyo, writes), "committed");
  set_policy({.history = {{"history/", kRetentionUs}}});
  run_for(kRetention / 2);
  ASSERT_EQ(execute_request(kTokyo, writes), "committed");
  EXPECT_EQ(count_rows(history, ReadMode::kStrict), 3);
  run_for(kRetention / 2 + 1s);
  for (const ReadMode mode : {ReadMode::kStrict, ReadMode::kLocal, ReadMode::kFresh}) {
    EXPECT_EQ(count_rows(history, mode), 2);
    EXPECT_EQ(count_rows(queue, mode), 2);
  }
}

TEST_F(Retention, PlainWriteThatWouldExpireIsRejected) {
  set_policy({.history = {{"history/", kRetentionUs}}});
  const std::string item = make_timed_item("history/");
  const Key key = tokyo_wallet_.with_item(item);
  const Operation append{OperationKind::kAppend, key.partition, item, Value::make_bytes("x")};
  for (const Operation& write : {make_put(key, 1), make_add(key, 1), append})
    EXPECT_EQ(write_item(write), "rejected reserved_item at 0");
  EXPECT_EQ(execute_request(kOregon, {make_add(oregon_wallet_, 1), make_put(key, 1)}),
            "rejected reserved_item at 1");
  EXPECT_EQ(write_item({OperationKind::kDelete, key.partition, item}), "committed");

  run_for(kRetention + 1s);
  set_policy({});
  EXPECT_EQ(write_item(make_put(key, 1)), "rejected reserved_item at 0");
  EXPECT_EQ(write_item(make_put(key.with_item(make_timed_item("history/")), 1)), "committed");
}

TEST_F(Retention, EarlierPlainItemPreventsTheRetentionOfItsPrefixUntilItIsIncluded) {
  const Key history = tokyo_wallet_.with_item("history/");
  const Key journal = tokyo_wallet_.with_item("journal/");
  const std::string item = make_timed_item("history/due/");
  ASSERT_EQ(write_item(make_put(history.with_item(item), 1)), "committed");
  ASSERT_EQ(write_item(make_stamped_put(journal, 1)), "committed");
  restart_all_nodes();
  heal_and_settle();
  set_policy({.history = {{"history/", kRetentionUs}, {"journal/", kRetentionUs}}});
  run_for(2 * kRetention);
  EXPECT_EQ(count_rows(history, ReadMode::kStrict), 1);
  EXPECT_EQ(count_rows(journal, ReadMode::kStrict), 0);
  set_policy(
      {.history = {{.prefix = "history/", .duration_us = kRetentionUs, .includes_plain_items = true}}});
  EXPECT_EQ(count_rows(history, ReadMode::kStrict), 0);
  EXPECT_EQ(write_item(make_put(history.with_item(item), 1)), "rejected reserved_item at 0");
}

TEST_F(Retention, PlainWriteThatRacesWithThePolicyIsRejectedOrKept) {
  size_t committed_count = 0;
  RetentionPolicy policy;
  constexpr int kRoundCount = 80;
  for (int round = 0; round < kRoundCount; ++round) {
    const std::string prefix = "history/" + std::to_string(round) + "/";
    policy.history.push_back({prefix, kRetentionUs});
    policy.version = ++policy_version_;
    policy.start_clock = get_wall_clock();
    cluster_->request_retention(kVirginia, {policy});
    run_for(round * 5ms);
    const std::string answer = write_item(make_put(tokyo_wallet_.with_item(make_timed_item(prefix)), 1));
    ASSERT_THAT(answer, testing::AnyOf("committed", "rejected reserved_item at 0"));
    committed_count += answer == "committed";
  }
  ASSERT_GT(committed_count, 0);
  ASSERT_LT(committed_count, kRoundCount);
  run_for(2 * kRetention);
  EXPECT_EQ(count_rows(tokyo_wallet_.with_item("history/"), ReadMode::kStrict), committed_count);
}

TEST_F(Retention, CopiedHistoryExpiresLikeItsOriginal) {
  const Key history = tokyo_wallet_.with_item("history/");
  const auto copy_history = [&] {
    const std::string item = make_timed_item("history/");
    Operation put = make_put(history.with_item(item), 1);
    put.is_history = true;
    return write_item(put);
  };
  ASSERT_EQ(copy_history(), "committed");
  set_policy({.history = {{"history/", kRetentionUs}}});
  ASSERT_EQ(copy_history(), "committed");
  EXPECT_EQ(count_rows(history, ReadMode::kStrict), 2);
  run_for(kRetention + 1s);
  EXPECT_EQ(count_rows(history, ReadMode::kStrict), 0);
}

TEST_F(Retention, CopiedHistoryThatOnlyAnEarlierRetentionWouldHideIsRejected) {
  const std::string item = make_timed_item("history/");
  Operation put = make_put(tokyo_wallet_.with_item(item), 1);
  put.is_history = true;
  set_policy({.history = {{"history/", kRetentionUs}}});
  run_for(kRetention + 1s);
  EXPECT_EQ(write_item(put), "committed");
  set_policy({.history = {{"history/", 100 * kRetentionUs}}});
  EXPECT_EQ(write_item(put), "rejected reserved_item at 0");
  set_policy({});
  EXPECT_EQ(write_item(put), "rejected reserved_item at 0");
}

TEST_F(Retention, JumpOfAllClocksExpiresNothingAtOnce) {
  set_policy({.request_id_duration_us = kRetentionUs});
  const Transaction payment = make_payment(get_wall_clock());
  ASSERT_EQ(send_once(kVirginia, payment), "committed");
  set_wall_clock_offsets(24h);
  run_for(2s);
  EXPECT_EQ(send_once(kVirginia, payment), "committed (duplicate)");
  set_wall_clock_offsets(0s);
  run_for(3 * kRetention);
  EXPECT_EQ(send_once(kVirginia, {.request_id = "later",
                                  .operations = {make_add(virginia_wallet_, 1)},
                                  .request_time = get_wall_clock()}),
            "committed");
}

TEST_F(Retention, FirstPolicyAfterARestartIntoAClockJumpExpiresNothingAtOnce) {
  const Transaction payment = make_payment(get_wall_clock());
  ASSERT_EQ(send_once(kVirginia, payment), "committed");
  run_for(2s);
  set_wall_clock_offsets(24h);
  restart_all_nodes();
  heal_and_settle();
  set_policy({.request_id_duration_us = 10 * kRetentionUs});
  EXPECT_EQ(send_once(kVirginia, payment), "committed (duplicate)");
  EXPECT_GT(read_retention(kVirginia).first.horizons.request_ids.clock, get_wall_clock(-12 * kRetention));
}

TEST_F(Retention, OnlyOneOfTwoConcurrentPoliciesTakesEffect) {
  const RetentionPolicy first{.version = 1, .result_duration_us = kRetentionUs};
  cluster_->request_retention(kVirginia, {first});
  run_for(1s);
  cluster_->request_retention(kTokyo, {{.version = 1, .result_duration_us = 2 * kRetentionUs}});
  cluster_->request_retention(kTokyo, {{.version = UINT64_MAX}});
  run_for(3s);
  for (ShardId shard = 0; shard < kSiteCount; ++shard)
    EXPECT_EQ(read_retention(shard).first.settings.policy, first) << shard;
}

TEST_F(Retention, ErasureKeepsItsDeadlineUnderALongerRetentionAndARestart) {
  set_policy({.result_duration_us = kRetentionUs});
  ASSERT_THAT(send_once(kVirginia, make_reading_payment()), HasSubstr("100"));
  const uint64_t erasure_clock = request_erasure();
  set_policy({.result_duration_us = 1000 * kRetentionUs});
  Transaction later_payment = make_reading_payment();
  later_payment.request_id = "later";
  ASSERT_THAT(send_once(kVirginia, later_payment), HasSubstr("100"));
  restart_all_nodes();
  heal_and_settle();
  run_for(2 * kRetention);
  EXPECT_EQ(look_up_id(virginia_wallet_), "committed without results (duplicate)");
  EXPECT_THAT(send_once(kVirginia, later_payment), HasSubstr("100"));
  expect_purged(erasure_clock);
}

TEST_F(Retention, ResendThatWaitedDuringAPauseGetsNoErasedValue) {
  set_policy({.result_duration_us = kRetentionUs});
  const Transaction payment{.request_id = "payment",
                            .operations = {make_add(virginia_wallet_, 1), make_get(virginia_wallet_)}};
  ASSERT_THAT(send_once(kVirginia, payment), HasSubstr("101"));
  request_erasure();
  for (SimulatedNode& node : cluster_->get_nodes()) node.set_paused(true);
  run_for(2 * kRetention);
  const SendHandle resend = cluster_->submit_transaction(kVirginia, payment);
  for (SimulatedNode& node : cluster_->get_nodes()) node.set_paused(false);
  EXPECT_EQ(await_answer(resend), "committed without results (duplicate)");
}

TEST_F(Retention, DataExpiresAndErasuresCompleteAfterACorrectedClockJump) {
  set_policy({.result_duration_us = kRetentionUs, .history = {{"history/", kRetentionUs}}});
  set_wall_clock_offsets(24h);
  run_for(1s);
  set_wall_clock_offsets(0s);
  run_for(2 * kRetention);
  const Key history = tokyo_wallet_.with_item("history/");
  ASSERT_EQ(execute_request(kTokyo, {make_stamped_put(history, 1)}), "committed");
  ASSERT_THAT(send_once(kVirginia, make_reading_payment()), HasSubstr("100"));
  const uint64_t erasure_clock = request_erasure();
  ASSERT_GT(erasure_clock, get_wall_clock(23h));
  run_for(kRetention / 2);
  EXPECT_EQ(count_rows(history, ReadMode::kStrict), 1);
  EXPECT_THAT(look_up_id(virginia_wallet_), HasSubstr("100"));
  restart_all_nodes();
  heal_and_settle();
  run_for(kRetention * 3 / 4);
  EXPECT_EQ(count_rows(history, ReadMode::kStrict), 0);
  EXPECT_EQ(look_up_id(virginia_wallet_), "committed without results (duplicate)");
  run_for(kRetention);
  expect_purged(erasure_clock);
}

TEST_F(Retention, CopiedHistoryIsRejectedIfAClockSampleWouldExpireItEarly) {
  const auto put_history = [&](const std::string& item) {
    Operation put = make_put(tokyo_wallet_.with_item(item), 1);
    put.is_history = true;
    return write_item(put);
  };
  set_policy({.history = {{"history/", 2 * kRetentionUs}}});
  const std::string item_before_jump = make_timed_item("history/");
  set_wall_clock_offsets(24h);
  run_for(1s);
  set_wall_clock_offsets(0s);
  run_for(kRetention);
  EXPECT_EQ(put_history(item_before_jump), "committed");
  EXPECT_EQ(put_history(make_timed_item("history/")), "rejected reserved_item at 0");

  // A retention that starts later must not date this row by the earlier samples.
  ASSERT_EQ(put_history(make_timed_item("log/")), "committed");
  set_policy({.history = {{"history/", 2 * kRetentionUs}, {"log/", kRetentionUs}}});
  run_for(kRetention - 3s);
  EXPECT_EQ(count_rows(tokyo_wallet_.with_item("log/"), ReadMode::kStrict), 1);
  run_for(kRetention);
  EXPECT_EQ(count_rows(tokyo_wallet_.with_item("log/"), ReadMode::kStrict), 0);
}

class LateStamps : public Retention {
 protected:
  static constexpr Duration kHistoryRetention = 4 * kRetention;

  void SetUp() override {
    Retention::SetUp();
    // The cluster settles without a time of day, which causes samples.
    run_for(kHistoryRetention);
  }
  void set_history_policy() { set_policy({.history = {{"history/", 4 * kRetentionUs}}}); }
  // The second row is not on the shard that stamps the transaction.
  void write_history() {
    ASSERT_EQ(execute_request(kTokyo, {make_stamped_put(tokyo_wallet_.with_item("history/"), 1),
                                       make_stamped_put(singapore_wallet_.with_item("history/"), 1)}),
              "committed");
    write_clock_ = get_wall_clock();
  }
  void expect_row_count(Duration age, size_t expected_count) {
    run_for(Duration(write_clock_) + age - Duration(get_wall_clock()));
    for (const Key& wallet : {tokyo_wallet_, singapore_wallet_})
      EXPECT_EQ(count_rows(wallet.with_item("history/"), ReadMode::kStrict), expected_count);
  }
  void expect_full_retention() {
    expect_row_count(kHistoryRetention - 2s, 1);
    expect_row_count(kHistoryRetention * 3 / 2, 0);
  }

  uint64_t write_clock_ = 0;
};

TEST_F(LateStamps, HistoryLastsItsRetentionIfTheClocksAreCorrectedWhileStampsStandStill) {
  set_history_policy();
  set_wall_clock_offsets(-24h);
  run_for(kHistoryRetention);
  write_history();
  set_wall_clock_offsets(0s);
  expect_full_retention();
}

TEST_F(LateStamps, HistoryLastsItsRetentionIfTheClocksAreCorrectedAfterStampsHaveResumed) {
  set_history_policy();
  set_wall_clock_offsets(-15s);
  run_for(2 * kHistoryRetention);
  write_history();
  set_wall_clock_offsets(0s);
  run_for(2s);
  restart_all_nodes();
  heal_and_settle();
  expect_full_retention();
}

TEST_F(LateStamps, HistoryLastsItsRetentionIfOtherLeadersNoticeTheCorrectionFirst) {
  set_history_policy();
  set_wall_clock_offsets(-15s);
  run_for(2 * kHistoryRetention);
  write_history();
  for (const NodeId node : {kVirginia, kOregon, kFrankfurt, kTokyo, kSingapore}) {
    get_node(node).get_clock().set_wall_clock_offset(0s);
    run_sends(200, 10ms, [&](int /*index*/) {
      return submit_transaction(kVirginia, {make_add(virginia_wallet_, 1), make_add(tokyo_wallet_, 1),
                                            make_add(singapore_wallet_, 1), make_add(frankfurt_wallet_, 1)});
    });
  }
  expect_full_retention();
}

TEST_F(LateStamps, HistoryLastsALaterRetentionIfTheClocksAreCorrectedDuringAnOutage) {
  set_wall_clock_offsets(-24h);
  run_for(kHistoryRetention);
  write_history();
  for (SimulatedNode& node : cluster_->get_nodes()) node.crash_process();
  set_wall_clock_offsets(0s);
  heal_and_settle();
  set_history_policy();
  expect_full_retention();
}

TEST_F(LateStamps, HistoryLastsItsRetentionIfItIsWrittenWhileTheTimeIsUnknown) {
  set_history_policy();
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.crash_process();
    node.forget_clock_offset();
  }
  run_for(kHistoryRetention);
  for (const NodeId node : {kTokyo, kSingapore}) get_node(node).start_process();
  run_for(10s);
  write_history();
  heal_and_settle();
  expect_full_retention();
}

TEST_F(LateStamps, HistoryLastsItsRetentionIfTheClocksAreCorrectedDuringAnOutageAfterStampsHaveResumed) {
  set_history_policy();
  set_wall_clock_offsets(-15s);
  run_for(2 * kHistoryRetention);
  write_history();
  for (SimulatedNode& node : cluster_->get_nodes()) node.crash_process();
  set_wall_clock_offsets(0s);
  for (SimulatedNode& node : cluster_->get_nodes()) node.start_process();
  expect_full_retention();
}

TEST_F(LateStamps, HistoryLastsItsRetentionIfTheClocksAreCorrectedWhileOnlyItsShardHasNoLeader) {
  set_history_policy();
  set_wall_clock_offsets(-15s);
  run_for(2 * kHistoryRetention);
  write_history();
  const std::array faults = {isolate_node(kTokyo), isolate_node(kSingapore)};
  run_for(2s);
  set_wall_clock_offsets(0s);
  run_for(2s);
  for (const LinkFaultId fault : faults) remove_link_fault(fault);
  expect_full_retention();
}

// No node can distinguish this outage from a correction of the clocks by its length.
TEST_F(LateStamps, OutageDelaysOnlyTheExpiryOfEarlierHistoryAndOnlyByItsLength) {
  set_history_policy();
  write_history();
  for (SimulatedNode& node : cluster_->get_nodes()) node.crash_process();
  run_for(kRetention);
  heal_and_settle();
  const Duration outage = Duration(get_wall_clock() - write_clock_);
  expect_row_count(kHistoryRetention + kRetention - 2s, 1);
  expect_row_count(kHistoryRetention + outage + 2s, 0);
  write_history();
  expect_row_count(kHistoryRetention + 2s, 0);
}

TEST_F(LateStamps, FailoverDelaysNoExpiry) {
  set_history_policy();
  write_history();
  get_node(kTokyo).crash_process();
  expect_row_count(kHistoryRetention + 1s, 0);
}

// The id should have expired. A fix replaces the last answer with "not_found".
TEST_F(Retention, ExpectedFailureIfAnIdIsStoredAfterACorrectedClockJump) {
  set_policy({.request_id_duration_us = kRetentionUs});
  set_wall_clock_offsets(24h);
  set_wall_clock_offsets(0s);
  run_for(kRetention);
  ASSERT_EQ(send_once(kVirginia, make_payment(get_wall_clock())), "committed");
  run_for(3 * kRetention);
  EXPECT_EQ(look_up_id(virginia_wallet_), "committed (duplicate)");
}

TEST_F(Retention, ShardThatHadNoLeaderCatchesUpAtOnce) {
  set_policy({.request_id_duration_us = kRetentionUs});
  const Transaction payment{
      .request_id = "payment", .operations = {make_add(tokyo_wallet_, 1)}, .request_time = get_wall_clock()};
  ASSERT_EQ(send_once(kTokyo, payment), "committed");
  const std::array faults = {isolate_node(kTokyo), isolate_node(kSingapore)};
  run_for(6 * kRetention);
  for (const LinkFaultId fault : faults) remove_link_fault(fault);
  heal_and_settle();
  run_for(2s);
  EXPECT_EQ(send_once(kTokyo, {.request_id = "late",
                               .operations = payment.operations,
                               .request_time = get_wall_clock(-kRetention - 3s)}),
            "expired");
}

TEST_F(Retention, ShardThatMissesThePolicyGetsItFromAnother) {
  const LinkFaultId fault = isolate_node(kSingapore);
  set_policy({.request_id_duration_us = kRetentionUs});
  run_for(5s);
  remove_link_fault(fault);
  run_for(3s);
  EXPECT_EQ(execute_request(kSingapore, {make_add(singapore_wallet_, 1)}), "expired");
}

TEST_F(Retention, WriteWithoutATimeIsRememberedAfterARestartOfAllLeaders) {
  const auto get_write_age = [&] {
    std::optional<Duration> age;
    get_node(kOregon).get_process()->post_input(kOregon, [&](Worker& worker) {
      age = worker.find_replica(kOregon)->get_leader()->get_retention().get_untimed_write_age();
    });
    run_for(10ms);
    return age.value_or(Duration::max());
  };
  run_for(kUntimedWriteWindow + 10s);
  ASSERT_EQ(send_once(kVirginia, make_payment(get_wall_clock())), "committed");
  ASSERT_GE(get_write_age(), kUntimedWriteWindow);

  ASSERT_EQ(execute_request(kVirginia, {make_add(virginia_wallet_, 1)}), "committed");
  run_for(20s);
  restart_all_nodes();
  heal_and_settle();
  run_for(2s);
  EXPECT_GT(get_write_age(), 10s);
  EXPECT_LT(get_write_age(), kUntimedWriteWindow);
  run_for(kUntimedWriteWindow);
  EXPECT_GE(get_write_age(), kUntimedWriteWindow);
}

}  // namespace
}  // namespace tideline::sim
