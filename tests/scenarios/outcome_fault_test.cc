// Faults that have made other stores report a wrong outcome or a wrong value.
#include <limits>

#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

using OutcomeFault = Scenario;

TEST_F(OutcomeFault, RetryAfterALostReplyMovesMoneyOnce) {
  const Operations transfer = make_transfer(virginia_wallet_, tokyo_wallet_, 30);
  ASSERT_EQ(await_answer(submit_transaction(kVirginia, transfer, "transfer-id")), "committed");
  get_node(kVirginia).crash_process();
  wait_for_new_leader(kVirginia, kVirginia);
  run_for(500ms);
  EXPECT_THAT(await_answers({submit_transaction(kTokyo, transfer, "transfer-id"),
                             submit_transaction(kFrankfurt, transfer, "transfer-id")}),
              Each("committed (duplicate)"));
  restart_all_nodes();
  heal_and_settle();
  EXPECT_EQ(await_answer(submit_transaction(kOregon, transfer, "transfer-id")), "committed (duplicate)");
  EXPECT_EQ(read_values({virginia_wallet_, tokyo_wallet_}), "70 130");
}

TEST_F(OutcomeFault, ConcurrentFirstSendsOfOneIdMoveMoneyOnce) {
  const Operations transfer = make_transfer(virginia_wallet_, tokyo_wallet_, 30);
  const auto sends =
      run_sends(kSiteCount, 0ms, [&](int site) { return submit_transaction(site, transfer, "transfer-id"); });
  const std::vector<std::string> answers = await_answers(sends);
  EXPECT_EQ(std::count(answers.begin(), answers.end(), "committed"), 1);
  EXPECT_EQ(read_values({virginia_wallet_, tokyo_wallet_}), "70 130");
}

TEST_F(OutcomeFault, WriteThatReachedOneFollowerIsNotReportedAborted) {
  const Key payee = make_key(kVirginia, "payee");
  block_link(kVirginia, kOregon);
  const SendHandle send =
      submit_transaction(kVirginia, make_transfer(virginia_wallet_, payee, 30), "transfer-id");
  run_for(20ms);
  isolate_node(kVirginia);
  wait_for_new_leader(kVirginia, kVirginia);
  run_for(1s);
  cluster_->heal_faults();
  EXPECT_THAT(await_answer(send), AnyOf("committed", "unknown"));
  EXPECT_EQ(execute_request(kTokyo, {make_look_up(virginia_wallet_, "transfer-id")}), "committed");
  EXPECT_EQ(read_values({virginia_wallet_, payee}), "70 30");
}

TEST_F(OutcomeFault, RejectionIsPermanentAndAChangedPayloadIsAnError) {
  const Operations transfer = make_transfer(virginia_wallet_, tokyo_wallet_, 150);
  ASSERT_EQ(execute_request(kVirginia, transfer, "rejected-id"), "rejected below_min at 0");
  ASSERT_EQ(execute_request(kVirginia, {make_add(virginia_wallet_, 100)}), "committed");
  EXPECT_EQ(execute_request(kOregon, transfer, "rejected-id"), "rejected below_min at 0");
  ASSERT_EQ(execute_request(kVirginia, transfer, "committed-id"), "committed");
  EXPECT_EQ(execute_request(kVirginia, make_transfer(virginia_wallet_, tokyo_wallet_, 1), "committed-id"),
            "id_conflict");
  EXPECT_EQ(read_values({virginia_wallet_, tokyo_wallet_}), "50 250");
}

TEST_F(OutcomeFault, NothingConfirmedReflectsALostDebit) {
  block_replication(kVirginia);
  const SendHandle debit = submit_transaction(kOregon, make_transfer(virginia_wallet_, oregon_wallet_, 100));
  run_for(100ms);
  ASSERT_EQ(get_provisional_answer(debit), "committed");
  const std::vector<SendHandle> dependents = {
      submit_transaction(kOregon, {make_get(virginia_wallet_)}),
      submit_transaction(kOregon, make_transfer(virginia_wallet_, tokyo_wallet_, 1)),
      submit_transaction(kOregon, make_transfer(oregon_wallet_, tokyo_wallet_, 200))};
  run_for(300ms);
  get_node(kVirginia).crash_process();
  EXPECT_EQ(await_answer(debit), "aborted rolled_back");
  EXPECT_THAT(await_answers(dependents), Each(AnyOf(StartsWith("aborted"), "unknown")));
  EXPECT_EQ(read_values({virginia_wallet_, oregon_wallet_, tokyo_wallet_}), "100 100 100");
}

TEST_F(OutcomeFault, ReadsRespectRealTimeOrderAcrossShards) {
  // Leaves the clock of Virginia's shard an hour ahead of Tokyo's.
  set_wall_clock_offsets(1h);
  ASSERT_EQ(execute_request(kVirginia, {make_put(virginia_wallet_, 100)}), "committed");
  set_wall_clock_offsets(0h);
  const SendHandle first_write = submit_transaction(kVirginia, {make_put(virginia_wallet_, 1)});
  SendHandle second_write;
  std::vector<testing::Matcher<std::string>> expected_answers;
  const auto reads = run_sends(150, 4ms, [&](int index) {
    if (first_write->final && second_write == nullptr)
      second_write = submit_transaction(kTokyo, {make_put(tokyo_wallet_, 2)});
    testing::Matcher<std::string> expected = AnyOf("committed 1 2", StartsWith("aborted"));
    if (second_write == nullptr || !second_write->final) expected = AnyOf(expected, "committed 1 100");
    if (!first_write->final) expected = AnyOf(expected, "committed 100 100");
    expected_answers.push_back(expected);
    return submit_transaction(index % kSiteCount, {make_get(virginia_wallet_), make_get(tokyo_wallet_)});
  });
  EXPECT_THAT(await_answers(reads), ::testing::ElementsAreArray(expected_answers));
  EXPECT_THAT(await_answers({first_write, second_write}), Each("committed"));
  EXPECT_EQ(get_final_answer(reads.back()), "committed 1 2");
}

TEST_F(OutcomeFault, PausedLeaderConfirmsNothingFromItsOldState) {
  get_node(kVirginia).set_paused(true);
  wait_for_new_leader(kVirginia, kVirginia);
  ASSERT_EQ(execute_request(kOregon, {make_put(virginia_wallet_, 5)}), "committed");
  const SendHandle read = submit_transaction(kVirginia, {make_get(virginia_wallet_)});
  const SendHandle debit = submit_transaction(kVirginia, {make_debit(virginia_wallet_, 50)});
  get_node(kVirginia).set_paused(false);
  EXPECT_THAT(await_answer(read), AnyOf("committed 5", StartsWith("aborted"), "unknown"));
  EXPECT_THAT(await_answer(debit), AnyOf("rejected below_min at 0", StartsWith("aborted"), "unknown"));
  EXPECT_EQ(read_values({virginia_wallet_}), "5");
}

constexpr int64_t kMaxInteger = std::numeric_limits<int64_t>::max();
constexpr int64_t kMinInteger = std::numeric_limits<int64_t>::min();

TEST_F(OutcomeFault, OverflowRejectsTheWholeTransaction) {
  ASSERT_EQ(execute_request(kTokyo, {make_put(tokyo_wallet_, kMaxInteger - 10)}), "committed");
  EXPECT_EQ(execute_request(kVirginia, make_transfer(virginia_wallet_, tokyo_wallet_, 11)),
            "rejected overflow at 1");
  EXPECT_THAT(execute_all(kVirginia, {{"first-id", make_transfer(virginia_wallet_, tokyo_wallet_, 10)},
                                      {"second-id", make_transfer(oregon_wallet_, tokyo_wallet_, 10)}}),
              ::testing::UnorderedElementsAre("committed", "rejected overflow at 1"));
  EXPECT_EQ(read_values({tokyo_wallet_}), std::to_string(kMaxInteger));
  EXPECT_THAT(read_values({virginia_wallet_, oregon_wallet_}), AnyOf("90 100", "100 90"));
}

TEST_F(OutcomeFault, ExtremeAmountsDoNotWrap) {
  EXPECT_EQ(execute_request(kVirginia, make_transfer(virginia_wallet_, tokyo_wallet_, 0)), "committed");
  EXPECT_EQ(execute_request(kVirginia, make_transfer(virginia_wallet_, virginia_wallet_, 100)), "committed");
  EXPECT_EQ(execute_request(kVirginia, make_transfer(virginia_wallet_, virginia_wallet_, 101)),
            "rejected below_min at 0");
  EXPECT_EQ(execute_request(kVirginia, make_transfer(virginia_wallet_, tokyo_wallet_, -1)), "committed");
  EXPECT_EQ(execute_request(kVirginia,
                            {make_add(oregon_wallet_, kMinInteger), make_add(oregon_wallet_, kMinInteger)}),
            "rejected overflow at 1");
  // The net amount of these two adds does not fit in 64 bits, but every intermediate value does.
  ASSERT_EQ(execute_request(kVirginia, {make_put(oregon_wallet_, kMinInteger)}), "committed");
  EXPECT_EQ(execute_request(kVirginia,
                            {make_add(oregon_wallet_, kMaxInteger), make_add(oregon_wallet_, kMaxInteger)}),
            "committed");
  EXPECT_EQ(read_values({virginia_wallet_, tokyo_wallet_, oregon_wallet_}),
            fmt::format("101 99 {}", kMaxInteger - 1));
}

}  // namespace
}  // namespace tideline::sim
