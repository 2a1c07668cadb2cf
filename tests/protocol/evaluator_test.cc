#include "model/expression.h"
#include "protocol/test_executor.h"

namespace tideline {
namespace {

class EvaluatorTest : public testing::Test, protected TestExecutor {
 protected:
  // Returns options whose writes stay unconfirmed until epoch `index` of shard 1 is durable.
  static PieceOptions depend_on(EpochIndex index) {
    return {.dependencies = make_dependencies({{1, 1, index}})};
  }
};

TEST_F(EvaluatorTest, OperationsSeeTheEarlierWritesOfTheirPiece) {
  store_integer("a", 5);
  const Operation append = make_operation(OperationKind::kAppend, "b", Value::make_bytes("xy"));
  EXPECT_EQ(run_piece({make_get("a"), make_add("a", 2), make_get("a"), append, append, make_get("b"),
                       make_operation(OperationKind::kDelete, "a"), make_scan("", "")})
                .summary,
            "passed 0:5 2:7 5:'xyxy' 7:[b='xyxy']");
}

// Nodes of cluster version 5 compare only the operands' order as it was sent.
TEST_F(EvaluatorTest, DigestIgnoresTheOrderOfEqualOperandsSinceVersion6) {
  using enum NodeKind;
  const std::string constant_first = encode(Expression{.nodes = {{kConstant, 5}, {kValue, 0}, {kEqual}}});
  const std::string constant_last = encode(Expression{.nodes = {{kValue, 0}, {kConstant, 5}, {kEqual}}});
  const auto send_request = [&](std::string_view request_id, const std::string& guard) {
    Operation put = make_put("b", 1);
    put.expressions = guard;
    return run_piece({make_get("a"), put}, {.request_id = request_id}).summary;
  };
  store_integer("a", 5);
  EXPECT_EQ(send_request("old", constant_first), "passed 0:5");
  services.outbox.adopt_version(kVersion6);
  EXPECT_EQ(send_request("old", constant_first), "stored 0:5");
  EXPECT_EQ(send_request("old", constant_last), "id conflict");
  EXPECT_EQ(send_request("new", constant_first), "passed 0:5");
  EXPECT_EQ(send_request("new", constant_first), "stored 0:5");
  EXPECT_EQ(send_request("new", constant_last), "stored 0:5");
}

TEST_F(EvaluatorTest, RejectionNamesItsOperationAndReasonAndWritesNothing) {
  store_integer("integer", 5);
  run_piece({make_operation(OperationKind::kPut, "bytes", Value::make_bytes("x"))});
  Operation required_add = make_add("absent", 1);
  required_add.must_exist = true;
  const std::pair<Operation, RejectReason> cases[] = {
      {make_debit("integer", 6), RejectReason::kBelowMin},
      {make_add("integer", INT64_MAX), RejectReason::kOverflow},
      {make_add("bytes", 1), RejectReason::kWrongType},
      {required_add, RejectReason::kMissingKey},
      {make_operation(OperationKind::kAppend, "integer", Value::make_bytes("x")), RejectReason::kWrongType},
      {make_operation(OperationKind::kCheckEquals, "integer", Value::make_bytes("5")),
       RejectReason::kCheckFailed},
      {make_operation(OperationKind::kCheckExists, "absent"), RejectReason::kCheckFailed},
      {make_operation(OperationKind::kCheckAbsent, "bytes"), RejectReason::kCheckFailed},
      {make_operation(OperationKind::kCheckRange, ""), RejectReason::kCheckFailed}};
  for (const auto& [operation, expected_reason] : cases) {
    // A get of the key turns the delta lock of an add into a write lock.
    for (const std::string_view read_item : {std::string_view("other"), operation.item}) {
      const PieceState& state = run_piece({make_put("marker", 1), make_get(read_item), operation});
      EXPECT_EQ(state.summary, "rejected at 2");
      EXPECT_EQ(state.reject_reason, expected_reason);
    }
  }
  EXPECT_EQ(run_piece({make_get("marker")}).summary, "passed 0:absent");
}

TEST_F(EvaluatorTest, EachAddOfADeltaTestsItsOwnBound) {
  store_integer("a", 10);
  EXPECT_EQ(run_piece({make_debit("a", 11), make_add("a", 5)}).summary, "rejected at 0");
  EXPECT_EQ(run_piece({make_add("a", 5), make_debit("a", 15)}).summary, "passed");
  EXPECT_EQ(run_piece({make_add("a", INT64_MIN), make_add("a", INT64_MAX), make_add("a", INT64_MAX)}).summary,
            "passed");
  EXPECT_EQ(run_piece({make_get("a")}).summary, "passed 0:9223372036854775806");
}

TEST_F(EvaluatorTest, OnlyObservedWritesBecomeDependencies) {
  store_integer("balance", 100);
  run_piece({make_add("balance", 50)}, depend_on(7));
  run_piece({make_put("put", 1)}, depend_on(8));
  run_piece({make_operation(OperationKind::kDelete, "deleted")}, depend_on(9));
  const auto get_dependencies = [&](const Operation& operation) {
    PieceState& state = run_piece({operation}, {.takes_locks = true});
    abort_piece(state);
    return state.dependencies;
  };
  EXPECT_EQ(get_dependencies(make_debit("balance", 100)), "");
  EXPECT_EQ(get_dependencies(make_debit("balance", 151)), "");
  EXPECT_EQ(get_dependencies(make_put("put", 2)), "");
  EXPECT_EQ(get_dependencies(make_scan("e", "p")), "");
  EXPECT_EQ(get_dependencies(make_debit("balance", 101)), "0:1:1 1:1:7");
  EXPECT_EQ(get_dependencies(make_get("balance")), "0:1:1 1:1:7");
  EXPECT_EQ(get_dependencies(make_add("put", 1)), "0:1:1 1:1:8");
  EXPECT_EQ(get_dependencies(make_operation(OperationKind::kCheckAbsent, "put")), "0:1:1 1:1:8");
  EXPECT_EQ(get_dependencies(make_get("deleted")), "0:1:1 1:1:9");
  EXPECT_EQ(get_dependencies(make_scan("c", "e")), "0:1:1 1:1:9");
}

TEST_F(EvaluatorTest, LostDeltaIsSubtractedAlone) {
  run_piece({make_add("a", 1)}, depend_on(5));
  run_piece({make_add("a", 10)}, depend_on(6));
  run_piece({make_add("a", 100)});
  services.tracker.record_cut_table(1, {2, {{1, 5}}}, true);
  run_until_idle();
  EXPECT_EQ(run_piece({make_get("a")}).summary, "passed 0:101");
}

TEST_F(EvaluatorTest, RequestIdReturnsItsStoredVerdictFromTheOverlayAndFromTheStore) {
  const Operations deposit{make_add("a", 5), make_get("a")};
  const Operations overdraft{make_debit("a", 6)};
  EXPECT_EQ(run_piece(deposit, {"deposit"}).summary, "passed 1:5");
  EXPECT_EQ(run_piece(overdraft, {"overdraft"}).summary, "rejected at 0");
  run_piece({make_add("a", 100)});
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(run_piece(deposit, {"deposit"}).summary, "stored 1:5");
    EXPECT_EQ(run_piece(overdraft, {"overdraft"}).summary, "stored rejected at 0");
    EXPECT_EQ(run_piece(overdraft, {"deposit"}).summary, "id conflict");
    apply_epoch();
    store.has_cache = false;
  }
  EXPECT_EQ(run_piece({make_scan("", "")}).summary, "passed 0:[a=105]");
}

TEST_F(EvaluatorTest, ResendWaitsForThePreparedSendOfItsRequestId) {
  PieceState& first = run_piece({make_add("a", 5)}, {"id", /*takes_locks=*/true});
  const PieceState& resend = run_piece({make_add("a", 5)}, {"id"});
  EXPECT_EQ(resend.summary, "waiting");
  commit_piece(first);
  EXPECT_EQ(resend.summary, "stored");
}

TEST_F(EvaluatorTest, ScanLocksItsRangeOnlyUpToItsLastEntry) {
  store_integer("b", 1);
  store_integer("d", 2);
  PieceState& scan = run_piece({make_scan("a", "z", 1)}, {.takes_locks = true});
  EXPECT_EQ(run_piece({make_put("c", 3)}).summary, "passed");
  const PieceState& phantom = run_piece({make_put("a", 4)});
  const PieceState& stamped_put =
      run_piece({make_operation(OperationKind::kStampedPut, "a/", Value::make_integer(5))});
  EXPECT_EQ(phantom.summary, "waiting");
  EXPECT_EQ(stamped_put.summary, "waiting");
  abort_piece(scan);
  EXPECT_EQ(phantom.summary, "passed");
  EXPECT_EQ(stamped_put.summary, "passed");
}

TEST_F(EvaluatorTest, ScanWaitsForAnUndecidedStampedPutAndThenReturnsItsRow) {
  PieceState& put = run_piece({make_operation(OperationKind::kStampedPut, "h/", Value::make_integer(5))},
                              {.takes_locks = true});
  EXPECT_EQ(run_piece({make_scan("a", "h")}).summary, "passed 0:[]");
  const PieceState& scan = run_piece({make_scan(std::string_view("h/\0", 3), "i")});
  EXPECT_EQ(scan.summary, "waiting");
  commit_piece(put);
  EXPECT_THAT(scan.summary, testing::AllOf(testing::StartsWith("passed 0:[h/"), testing::EndsWith("=5]")));
}

TEST_F(EvaluatorTest, ScanSeesWritesThatReachTheStoreAfterItsPageWasRead) {
  store_integer("a", 1);
  run_piece({make_operation(OperationKind::kDelete, "a"), make_put("b", 2)});
  const PieceState& scan = start_piece({make_scan("", "")});
  apply_epoch();
  run_until_idle();
  EXPECT_EQ(scan.summary, "passed 0:[b=2]");
}

TEST_F(EvaluatorTest, ScanBehindManyDeletesNeedsLogarithmicallyManyPages) {
  std::vector<std::string> items;
  for (int index = 1000; index < 3000; ++index) store_integer(items.emplace_back(std::to_string(index)), 1);
  store_integer("last", 2);
  Operations deletes;
  for (const std::string& item : items) deletes.push_back(make_operation(OperationKind::kDelete, item));
  run_piece(deletes);
  EXPECT_EQ(run_piece({make_scan("", "", 1)}).summary, "passed 0:[last=2]");
  EXPECT_LE(store.scan_count, 12);
}

TEST_F(EvaluatorTest, ScanWithoutALimitIsRejectedRatherThanTruncated) {
  for (size_t index = 0; index < kMaxScanLimit; ++index) store_integer(std::to_string(index), 1);
  EXPECT_THAT(run_piece({make_scan("", "")}).summary, testing::EndsWith(" 9999=1]"));
  EXPECT_EQ(run_piece({make_put("extra", 1), make_scan("", "")}).reject_reason,
            RejectReason::kResultTooLarge);
}

TEST_F(EvaluatorTest, ExpressionsReadEarlierGetsAndAFalseGuardSkipsItsOperation) {
  store_integer("held", 30);
  const std::string amount = encode(Expression{ExpressionRole::kAmount, {{NodeKind::kValue, 0}}});
  const std::string guard = encode(Expression{ExpressionRole::kGuard, {{NodeKind::kExists, 0}}});
  const std::string guarded_amount = guard + amount;
  Operations capture{make_get("held"), make_add("balance", 0),
                     make_operation(OperationKind::kDelete, "held")};
  capture[1].expressions = guarded_amount;
  EXPECT_EQ(run_piece(capture).summary, "passed 0:30");
  EXPECT_EQ(run_piece(capture).summary, "passed 0:absent");
  capture[1].expressions = amount;
  EXPECT_EQ(run_piece(capture).reject_reason, RejectReason::kMissingKey);
  EXPECT_EQ(run_piece({make_scan("", "")}).summary, "passed 0:[balance=30]");
}

TEST_F(EvaluatorTest, ComputedAddsWhoseTotalExceedsAnIntegerAreStillExact) {
  store_integer("a", INT64_MIN);
  const std::string amount = encode(Expression{ExpressionRole::kAmount, {{NodeKind::kConstant, INT64_MAX}}});
  Operation add = make_add("a", 0);
  add.expressions = amount;
  EXPECT_EQ(run_piece({add, add}).summary, "passed");
  EXPECT_EQ(run_piece({make_get("a")}).summary, "passed 0:9223372036854775806");
}

TEST_F(EvaluatorTest, GuardKeepsTheLockOfTheGetThatItRead) {
  const std::string guard = encode(Expression{ExpressionRole::kGuard, {{NodeKind::kExists, 0}}});
  Operation skipped_put = make_put("b", 1);
  skipped_put.expressions = guard;
  PieceState& guarded = run_piece({make_get("a"), skipped_put}, {.takes_locks = true});
  const PieceState& writer = run_piece({make_put("a", 1)});
  EXPECT_EQ(writer.summary, "waiting");
  commit_piece(guarded);
  EXPECT_EQ(run_piece({make_scan("", "")}).summary, "passed 0:[a=1]");
}

}  // namespace
}  // namespace tideline
