// The semantics of each operation, without faults.
#include "model/limits.h"
#include "scenarios/scenario.h"

namespace tideline::sim {
namespace {

class Semantics : public Scenario {
 protected:
  void configure_cluster(ClusterSpec& spec) override { spec.disk.cache_miss_rate = 0.5; }
  std::string run_operations(const Operations& operations) { return execute_request(kVirginia, operations); }
  void put_rows() {
    ASSERT_EQ(run_operations({make_put(row_a_, 1), make_put(row_b_, "two"), make_put(row_c_, 3)}),
              "committed");
  }

  const Key table_ = make_key(kOregon, "table").with_item("");
  const Key row_a_ = table_.with_item("a");
  const Key row_b_ = table_.with_item("b");
  const Key row_c_ = table_.with_item("c");
};

TEST_F(Semantics, PutReplacesAndDeleteRemovesAValue) {
  EXPECT_EQ(run_operations({make_get(row_a_)}), "committed absent");
  put_rows();
  EXPECT_EQ(run_operations({make_put(row_a_, ""), make_put(row_b_, -2), make_delete(row_c_)}), "committed");
  EXPECT_EQ(read_values({row_a_, row_b_, row_c_}), "'' -2 absent");
}

TEST_F(Semantics, OperationsSeeEarlierOnesOfTheirTransaction) {
  EXPECT_EQ(run_operations({make_get(row_a_), make_put(row_a_, 5), make_add(virginia_wallet_, 1),
                            make_add(row_a_, 2), make_get(row_a_), make_get(virginia_wallet_),
                            make_scan(table_), make_delete(row_a_), make_get(row_a_)}),
            "committed absent 7 101 [a=7] absent");
}

TEST_F(Semantics, AppendExtendsBytesAndRejectsAnInteger) {
  EXPECT_EQ(run_operations({make_append(row_a_, "x")}), "committed");
  EXPECT_EQ(run_operations({make_append(row_a_, "y"), make_get(row_a_)}), "committed 'xy'");
  EXPECT_EQ(run_operations({make_append(virginia_wallet_, "x")}), "rejected wrong_type at 0");
}

TEST_F(Semantics, AppendPastTheValueLimitIsRejected) {
  EXPECT_EQ(
      run_operations({make_put(row_a_, std::string(kMaxValueBytes - 1, 'x')), make_append(row_a_, "x")}),
      "committed");
  EXPECT_EQ(run_operations({make_append(row_a_, "x")}), "rejected value_too_large at 0");
}

TEST_F(Semantics, ResultsPastTheLimitAreRejected) {
  ASSERT_EQ(run_operations({make_put(row_a_, std::string(kMaxValueBytes, 'x'))}), "committed");
  EXPECT_THAT(
      run_operations(Operations(kMaxResultBytes / kMaxValueBytes + 1, make_get(row_a_))).substr(0, 40),
      StartsWith("rejected result_too_large"));
}

TEST_F(Semantics, AddCountsAnAbsentKeyAsZeroUnlessItMustExist) {
  Operation add = make_add(row_a_, 4);
  add.must_exist = true;
  EXPECT_EQ(run_operations({add}), "rejected missing_key at 0");
  EXPECT_EQ(run_operations({make_add(row_a_, -1)}), "committed");
  EXPECT_EQ(run_operations({add}), "committed");
  EXPECT_EQ(read_values({row_a_}), "3");
}

TEST_F(Semantics, AddRejectsBytes) {
  put_rows();
  EXPECT_EQ(run_operations({make_add(virginia_wallet_, 1), make_add(row_b_, 1)}), "rejected wrong_type at 1");
  EXPECT_EQ(read_values({virginia_wallet_}), "100");
}

TEST_F(Semantics, AddBoundsAreInclusive) {
  Operation bounded_credit = make_add(oregon_wallet_, 10);
  bounded_credit.has_max = true;
  bounded_credit.max = 110;
  EXPECT_EQ(run_operations({bounded_credit}), "committed");
  EXPECT_EQ(run_operations({bounded_credit}), "rejected above_max at 0");
  EXPECT_EQ(run_operations({make_debit(oregon_wallet_, 111)}), "rejected below_min at 0");
  EXPECT_EQ(run_operations({make_debit(oregon_wallet_, 110)}), "committed");
}

TEST_F(Semantics, EachAddOfOneKeyHasItsOwnBound) {
  EXPECT_EQ(run_operations({make_debit(virginia_wallet_, 150), make_add(virginia_wallet_, 150)}),
            "rejected below_min at 0");
  EXPECT_EQ(run_operations({make_add(virginia_wallet_, 50), make_debit(virginia_wallet_, 151)}),
            "rejected below_min at 1");
  EXPECT_EQ(run_operations({make_add(virginia_wallet_, 50), make_debit(virginia_wallet_, 150)}), "committed");
  EXPECT_EQ(read_values({virginia_wallet_}), "0");
}

TEST_F(Semantics, ScanHonorsItsRangeDirectionAndLimit) {
  put_rows();
  ASSERT_EQ(run_operations({make_put(make_key(kOregon, "table2").with_item("a"), 9)}), "committed");
  Operation reverse_scan = make_scan(table_, "", 2);
  reverse_scan.is_reverse = true;
  for (const bool is_applied : {false, true}) {
    if (is_applied) heal_and_settle();
    EXPECT_EQ(run_operations({make_scan(table_), make_scan(row_b_, "c"), make_scan(table_, "", 1),
                              reverse_scan, make_scan(row_b_, "b")}),
              "committed [a=1 b='two' c=3] [b='two'] [a=1] [c=3 b='two'] []");
  }
}

TEST_F(Semantics, ScanFillsItsLimitPastDeletedRows) {
  put_rows();
  heal_and_settle();
  EXPECT_EQ(run_operations({make_delete(row_a_), make_scan(table_, "", 2)}), "committed [b='two' c=3]");
}

TEST_F(Semantics, ScanDoesNotReturnRequestIds) {
  ASSERT_EQ(execute_request(kOregon, {make_put(row_a_, 1)}, "visible-id"), "committed");
  heal_and_settle();
  EXPECT_EQ(run_operations({make_scan(table_), make_get(table_.with_item("visible-id"))}),
            "committed [a=1] absent");
}

TEST_F(Semantics, ChecksCompareValues) {
  put_rows();
  const Key missing_row = table_.with_item("d");
  EXPECT_EQ(run_operations({make_check_equals(row_a_, 1), make_operation(OperationKind::kCheckExists, row_b_),
                            make_operation(OperationKind::kCheckAbsent, missing_row),
                            make_check_range(row_c_, {{"c", Value::make_integer(3)}})}),
            "committed");
  for (const Operation& check : {make_check_equals(row_a_, 2),
                                 make_operation(OperationKind::kCheckEquals, row_a_, Value::make_bytes("1")),
                                 make_operation(OperationKind::kCheckExists, missing_row),
                                 make_operation(OperationKind::kCheckAbsent, row_a_),
                                 make_check_range(row_b_, {{"c", Value::make_integer(3)}})}) {
    EXPECT_EQ(run_operations({make_add(virginia_wallet_, 1), check}), "rejected check_failed at 1");
  }
  EXPECT_EQ(read_values({virginia_wallet_}), "100");
}

TEST_F(Semantics, StampedPutStoresItsRowUnderTheFinalAnswersStamp) {
  const SendHandle send = submit_transaction(
      kVirginia, {make_add(virginia_wallet_, 1), make_stamped_put(table_.with_item("log/"), 7)});
  ASSERT_EQ(await_answer(send), "committed");
  EXPECT_EQ(send->provisional.value().answer.verdict.stamp, Stamp{});
  std::string item = "log/";
  append_stamp_suffix(item, send->final->answer.verdict.stamp, 1);
  EXPECT_EQ(read_values({table_.with_item(item)}), "7");
}

TEST_F(Semantics, StampedRowsKeepCommitOrderAcrossClockJumpsAndRestarts) {
  const Key prefix = table_.with_item("log/");
  set_wall_clock_offsets(1h);
  ASSERT_EQ(execute_request(kOregon, {make_stamped_put(prefix, 1), make_add(tokyo_wallet_, 1)}), "committed");
  set_wall_clock_offsets(0h);
  ASSERT_EQ(execute_request(kOregon, {make_stamped_put(prefix, 2), make_add(frankfurt_wallet_, 1)}),
            "committed");
  heal_and_settle();
  restart_all_nodes();
  ASSERT_EQ(execute_request(kOregon, {make_stamped_put(prefix, 3), make_stamped_put(prefix, 4)}),
            "committed");
  EXPECT_THAT(run_operations({make_scan(prefix)}),
              ::testing::MatchesRegex(".*=1 log/.*=2 log/.*=3 log/.*=4\\]"));
}

TEST_F(Semantics, ResendReturnsTheStoredResults) {
  const Operations operations = {make_add(virginia_wallet_, 1), make_get(virginia_wallet_),
                                 make_get(tokyo_wallet_)};
  ASSERT_EQ(execute_request(kVirginia, operations, "first-id"), "committed 101 100");
  ASSERT_EQ(run_operations({make_put(tokyo_wallet_, 0)}), "committed");
  EXPECT_EQ(await_answer(submit_transaction(kTokyo, operations, "first-id")),
            "committed 101 100 (duplicate)");
}

TEST_F(Semantics, RequestIdIsUniqueWithinThePartitionOfTheFirstOperation) {
  EXPECT_EQ(run_operations({make_look_up(oregon_wallet_, "shared-id")}), "not_found");
  EXPECT_EQ(execute_request(kOregon, {make_debit(oregon_wallet_, 500)}, "shared-id"),
            "rejected below_min at 0");
  EXPECT_EQ(execute_request(kOregon, {make_put(row_a_, 1)}, "shared-id"), "committed");
  EXPECT_EQ(run_operations({make_look_up(oregon_wallet_, "shared-id")}), "rejected below_min at 0");
  EXPECT_EQ(run_operations({make_look_up(row_a_, "shared-id")}), "committed");
}

TEST_F(Semantics, PayoutToFiveThousandAccountsIsAtomic) {
  Operations operations = {make_add(virginia_wallet_, -5000)};
  for (int index = 0; index < 5000; ++index) {
    operations.push_back(make_add(make_key(index % kSiteCount, fmt::to_string(index)), 1));
  }
  ASSERT_EQ(run_operations(operations), "committed");
  operations.push_back(make_debit(singapore_wallet_, 101));
  EXPECT_EQ(run_operations(operations), "rejected below_min at 5001");
  EXPECT_EQ(read_values({virginia_wallet_, make_key(kOregon, "1"), make_key(kSingapore, "4999")}),
            "-4900 1 1");
}

}  // namespace
}  // namespace tideline::sim
