// A rejected write leaves transact only if it fails at a point where the body's reads hold.
#include "client/rejected_write.h"

#include "client/test_support.h"

namespace tideline::client {
namespace {

Answers make_get_answer(int64_t integer) {
  v1::Answer answer = make_answer(v1::COMMITTED);
  answer.add_results()->set_integer_value(integer);
  return {answer};
}

TEST(RejectedWriteTest, DebitThatPassesAtValidationIsRepeated) {
  const auto pay_from_checking = [](InteractiveTransaction& transaction) {
    transaction.get("savings", "balance");
    transaction.add("checking", "balance", -1, {.min = 0});
  };
  for (const int64_t balance : {0, 1}) {
    FakeNode node({make_get_answer(0),
                   {make_rejection(1, v1::BELOW_MIN)},
                   make_get_answer(balance),
                   make_get_answer(0),
                   {make_answer(v1::COMMITTED)}});
    EXPECT_EQ(Client(make_options({node.get_address()})).transact(pay_from_checking).outcome,
              balance == 0 ? Outcome::kRejected : Outcome::kCommitted);
  }
}

TEST(RejectedReadTest, ScanMustFailInASnapshotInWhichTheEarlierReadsHold) {
  const auto scan_current_partition = [](InteractiveTransaction& transaction) {
    if (transaction.get("pointer", "partition").integer == 0) transaction.scan("large");
  };
  for (const auto& [validation, expected_outcome] :
       {std::pair(make_rejection(1, v1::RESULT_TOO_LARGE), Outcome::kRejected),
        std::pair(make_rejection(0), Outcome::kCommitted),
        std::pair(make_answer(v1::SNAPSHOT), Outcome::kCommitted)}) {
    FakeNode node({make_get_answer(0),
                   {make_rejection(0, v1::RESULT_TOO_LARGE)},
                   {validation},
                   make_get_answer(1),
                   {make_answer(v1::COMMITTED)}});
    EXPECT_EQ(Client(make_options({node.get_address()})).transact(scan_current_partition).outcome,
              expected_outcome);
    EXPECT_EQ(node.get_sends().at(2).read_options().mode(), v1::ReadOptions::FRESH);
    EXPECT_EQ(node.get_sends().at(2).operations_size(), 2);
  }
}

TEST(RejectedReadTest, StoredRejectionTouchesItsPartition) {
  FakeNode node(
      {{make_rejection(0, v1::RESULT_TOO_LARGE)}, {make_answer(v1::COMMITTED)}, {make_rejection(0)}});
  std::ignore = Client(make_options({node.get_address()}))
                    .transact([](InteractiveTransaction& transaction) { transaction.scan("large"); },
                              {.request_id = "id", .id_partition = "order"});
  EXPECT_THAT(node.get_sends().at(2).operations(),
              testing::Contains(testing::Property(&v1::Operation::partition, "large")));
}

TEST(RejectedWriteTest, EachReasonDependsOnStoredValueAndEarlierWrites) {
  struct Case {
    Transaction writes;
    RejectReason reason;
    Value failing_value;
    Value passing_value;
  };
  const auto make_integer = [](int64_t integer) { return Value::make_integer(integer); };
  const Case cases[] = {
      {Transaction().add("p", "i", -1).add("q", "i", 9).add("p", "i", -9, {.min = 0}),
       RejectReason::kBelowMin, make_integer(9), make_integer(10)},
      {Transaction().add("p", "i", 1, {.max = 5}), RejectReason::kAboveMax, make_integer(5), make_integer(4)},
      {Transaction().add("p", "i", INT64_MAX), RejectReason::kOverflow, make_integer(1), {}},
      {Transaction().add("p", "i", 1, {.must_exist = true}), RejectReason::kMissingKey, {}, make_integer(0)},
      {Transaction().append("p", "i", "a"), RejectReason::kWrongType, make_integer(0), {}},
      {Transaction().append("p", "i", "a").append("p", "i", std::string((1 << 20) - 1, 'a')),
       RejectReason::kValueTooLarge,
       Value::make_bytes("a"),
       {}}};
  for (const Case& test_case : cases) {
    const auto last_index = static_cast<uint32_t>(test_case.writes.get_operation_count() - 1);
    const auto write = RejectedWrite::find_write(
        test_case.writes, {.failed_operation = last_index, .reject_reason = test_case.reason});
    EXPECT_TRUE(write.value().fails_on(test_case.failing_value)) << to_string(test_case.reason);
    EXPECT_FALSE(write.value().fails_on(test_case.passing_value)) << to_string(test_case.reason);
  }
}

TEST(RejectedWriteTest, LimitOnAppendedBytesIsReportedIfAppendsCanReachIt) {
  for (const int key_count : {15, 20}) {
    FakeNode node({make_get_answer(0),
                   {make_rejection(key_count, v1::VALUE_TOO_LARGE)},
                   make_get_answer(0),
                   make_get_answer(0),
                   {make_answer(v1::COMMITTED)}});
    const auto append_to_statements = [&](InteractiveTransaction& transaction) {
      transaction.get("statements", "period");
      for (int index = 0; index < key_count; ++index)
        transaction.append("statements", std::to_string(index), "x");
    };
    EXPECT_EQ(Client(make_options({node.get_address()})).transact(append_to_statements).outcome,
              key_count == 20 ? Outcome::kRejected : Outcome::kCommitted);
  }
}

TEST(RejectedWriteTest, CommitIsSentOnceWithoutAllowResend) {
  FakeNode node(
      {{make_rejection(1, v1::BELOW_MIN)}, {make_answer(v1::COMMITTED)}, {make_rejection(0, v1::BELOW_MIN)}});
  const Result result = Client(make_options({node.get_address()}))
                            .transact(
                                [](InteractiveTransaction& transaction) {
                                  transaction.add("checking", "balance", -1, {.min = 0});
                                },
                                {.request_id = "id", .allow_resend = false, .id_partition = "orders"});
  EXPECT_EQ(result.reject_reason, RejectReason::kBelowMin);
  EXPECT_EQ(node.get_sends().back().operations().rbegin()->kind(), v1::Operation::DELETE);
  EXPECT_EQ(node.get_sends().back().reject_reason(), v1::BELOW_MIN);
}

}  // namespace
}  // namespace tideline::client
