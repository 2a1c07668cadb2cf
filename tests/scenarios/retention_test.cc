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
    policy.start_clock = get_wall_clock();
    cluster_->request_retention(kVirginia, {policy});
    run_for(1s);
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

TEST_F(Retention, ShardThatMissesThePolicyGetsItFromAnother) {
  const LinkFaultId fault = isolate_node(kSingapore);
  set_policy({.request_id_duration_us = kRetentionUs});
  run_for(5s);
  remove_link_fault(fault);
  run_for(3s);
  EXPECT_EQ(execute_request(kSingapore, {make_add(singapore_wallet_, 1)}), "expired");
}

}  // namespace
}  // namespace tideline::sim
