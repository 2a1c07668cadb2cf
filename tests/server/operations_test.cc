// Every operation and outcome of the API, through the unary calls.
#include "model/limits.h"
#include "server/answer_token.h"
#include "server/test_client.h"

namespace tideline {
namespace {

class OperationsTest : public testing::Test {
 protected:
  OperationsTest() { cluster_.start_all_nodes(); }

  // Omits the fields that differ between runs. A transaction without an id gets a new one.
  v1::Answer execute_text(const std::string& text) {
    auto transaction = parse_text<v1::Transaction>(text);
    if (transaction.request_id().empty())
      transaction.set_request_id("id-" + std::to_string(++request_count_));
    v1::Answer answer = strip_token(execute_transaction(channel_, transaction));
    last_stamp_ = answer.stamp();
    answer.clear_stamp();
    answer.clear_duplicate();
    return answer;
  }

  v1::Answer look_up(const std::string& text) {
    v1::Answer answer;
    EXPECT_TRUE(wait_until([&] {
      const auto request = parse_text<v1::LookUpRequest>(text);
      return v1::Tideline::NewStub(channel_)->LookUp(make_context().get(), request, &answer).ok() &&
             answer.outcome() != v1::ABORTED && answer.outcome() != v1::UNKNOWN;
    }));
    answer.clear_duplicate();
    return strip_token(answer);
  }

  TestCluster cluster_;
  std::shared_ptr<grpc::Channel> channel_ = cluster_.connect_to_node(0);
  int request_count_ = 0;
  std::string last_stamp_;
};

TEST_F(OperationsTest, WritesAndReadsKeysOfSeveralSites) {
  EXPECT_THAT(execute_text(R"(tag: 7
      operations { kind: PUT partition: "a/1" item: "x" bytes_value: "one" }
      operations { kind: APPEND partition: "a/1" item: "x" bytes_value: "\0\377" }
      operations { kind: PUT partition: "b/1" item: "zero" integer_value: 0 }
      operations { kind: PUT partition: "b/1" item: "empty" bytes_value: "" }
      operations { kind: PUT partition: "c/1" item: "deleted" integer_value: 1 }
      operations { kind: DELETE partition: "c/1" item: "deleted" }
      operations { kind: ADD partition: "c/1" item: "sum" amount: -5 min: -5 max: 0 })"),
              EqualsText("tag: 7 outcome: COMMITTED"));
  EXPECT_EQ(last_stamp_.size(), 14);
  EXPECT_THAT(execute_text(R"(
      operations { kind: GET partition: "c/1" item: "sum" }
      operations { kind: CHECK_EXISTS partition: "b/1" item: "empty" }
      operations { kind: CHECK_ABSENT partition: "c/1" item: "deleted" }
      operations { kind: CHECK_EQUALS partition: "b/1" item: "zero" integer_value: 0 }
      operations { kind: GET partition: "a/1" item: "x" }
      operations { kind: GET partition: "b/1" item: "zero" }
      operations { kind: GET partition: "b/1" item: "empty" }
      operations { kind: GET partition: "c/1" item: "deleted" })"),
              EqualsText(R"(outcome: COMMITTED
      results { operation_index: 0 integer_value: -5 }
      results { operation_index: 4 bytes_value: "one\0\377" }
      results { operation_index: 5 integer_value: 0 }
      results { operation_index: 6 bytes_value: "" }
      results { operation_index: 7 })"));
  EXPECT_EQ(last_stamp_, "");
}

TEST_F(OperationsTest, ScansAndChecksRanges) {
  execute_text(R"(operations { kind: PUT partition: "b/1" item: "" integer_value: 0 }
                  operations { kind: PUT partition: "b/1" item: "k" integer_value: 1 }
                  operations { kind: PUT partition: "b/1" item: "m" bytes_value: "two" })");
  EXPECT_THAT(execute_text(R"(
      operations { kind: SCAN partition: "b/1" reverse: true limit: 2 }
      operations { kind: SCAN partition: "b/1" end_item: "k" }
      operations { kind: GET partition: "b/1" }
      operations { kind: SCAN partition: "b/1" item: "n" }
      operations { kind: CHECK_RANGE partition: "b/1" item: "k"
                   expected_entries { item: "k" integer_value: 1 }
                   expected_entries { item: "m" bytes_value: "two" } })"),
              EqualsText(R"(outcome: COMMITTED
      results { is_scan: true entries { item: "m" bytes_value: "two" }
                entries { item: "k" integer_value: 1 } }
      results { operation_index: 1 is_scan: true entries { item: "" integer_value: 0 } }
      results { operation_index: 2 integer_value: 0 }
      results { operation_index: 3 is_scan: true })"));
  EXPECT_THAT(execute_text(R"(operations { kind: CHECK_RANGE partition: "b/1" item: "k"
                                           expected_entries { item: "k" integer_value: 1 } })"),
              EqualsText("outcome: REJECTED reject_reason: CHECK_FAILED"));
}

TEST_F(OperationsTest, StampedPutAppendsTheStampAndOperationIndex) {
  execute_text(R"(operations { kind: DELETE partition: "a/1" }
                  operations { kind: STAMPED_PUT partition: "b/1" item: "log/" bytes_value: "entry" })");
  const std::string expected_item = "log/" + last_stamp_ + std::string("\0\1", 2);
  const v1::Answer answer = execute_text(R"(operations { kind: SCAN partition: "b/1" })");
  ASSERT_EQ(answer.results(0).entries_size(), 1);
  EXPECT_EQ(answer.results(0).entries(0).item(), expected_item);
}

TEST_F(OperationsTest, NamesTheReasonAndOperationOfARejection) {
  execute_text(R"(operations { kind: PUT partition: "b/1" item: "n" integer_value: 10 })");
  const std::pair<std::string, std::string> cases[] = {
      {R"(kind: ADD item: "n" amount: -11 min: 0)", "BELOW_MIN"},
      {R"(kind: ADD item: "n" amount: 1 max: 10)", "ABOVE_MAX"},
      {R"(kind: ADD item: "n" amount: 9223372036854775807)", "INTEGER_OVERFLOW"},
      {R"(kind: ADD item: "absent" amount: 1 must_exist: true)", "MISSING_KEY"},
      {R"(kind: APPEND item: "n" bytes_value: "x")", "WRONG_TYPE"},
      {R"(kind: CHECK_ABSENT item: "n")", "CHECK_FAILED"},
  };
  for (const auto& [fields, reason] : cases) {
    EXPECT_THAT(
        execute_text(R"(operations { kind: DELETE partition: "a/1" } operations { partition: "b/1" )" +
                     fields + "}"),
        EqualsText("outcome: REJECTED failed_operation: 1 reject_reason: " + reason));
  }
}

TEST_F(OperationsTest, LookUpDistinguishesGetsFromScans) {
  const auto transaction = parse_text<v1::Transaction>(R"(request_id: "r"
      operations { kind: PUT partition: "b/1" integer_value: 3 }
      operations { kind: GET partition: "b/1" }
      operations { kind: SCAN partition: "b/1" }
      operations { kind: GET partition: "b/2" }
      operations { kind: SCAN partition: "b/2" })");
  ASSERT_EQ(execute_transaction(channel_, transaction).outcome(), v1::COMMITTED);
  const v1::Answer stored = look_up(R"(partition: "b/1" request_id: "r")");
  EXPECT_THAT(
      stored.results(),
      testing::ElementsAre(EqualsText("operation_index: 1 integer_value: 3"),
                           EqualsText("operation_index: 2 is_scan: true entries { integer_value: 3 }"),
                           EqualsText("operation_index: 3"), EqualsText("operation_index: 4 is_scan: true")));
}

TEST_F(OperationsTest, ResendAndLookUpReturnTheStoredOutcome) {
  EXPECT_THAT(look_up(R"(partition: "b/1" request_id: "r")"), EqualsText("outcome: NOT_FOUND"));
  const auto transaction = parse_text<v1::Transaction>(R"(request_id: "r"
      operations { kind: ADD partition: "b/1" item: "n" amount: 3 }
      operations { kind: GET partition: "b/1" item: "n" })");
  const v1::Answer first = execute_transaction(channel_, transaction);
  const v1::Answer second = execute_transaction(cluster_.connect_to_node(2), transaction);
  const v1::Answer stored = look_up(R"(partition: "b/1" request_id: "r")");
  EXPECT_TRUE(second.duplicate());
  for (const v1::Answer& answer : {first, second, stored}) {
    ASSERT_EQ(answer.results_size(), 1);
    EXPECT_EQ(answer.results(0).integer_value(), 3);
    EXPECT_EQ(answer.stamp(), first.stamp());
  }
  const v1::Answer conflict = execute_text(R"(request_id: "r" operations { kind: DELETE partition: "b/1" })");
  EXPECT_EQ(conflict.outcome(), v1::ID_CONFLICT);
  EXPECT_THAT(conflict.stored_answer(), EqualsText(strip_token(first).DebugString()));
  EXPECT_THAT(look_up(R"(partition: "b/1")"),
              EqualsText(R"(outcome: INVALID error_message: "operation 0: request_id is empty")"));
}

TEST_F(OperationsTest, AcceptsRequestsAtTheLimits) {
  const std::string partition(kMaxPartitionBytes, 'p');
  const std::string value(kMaxValueBytes, 'v');
  v1::Transaction put = make_put(partition, value);
  put.set_request_id(std::string(kMaxRequestIdBytes, 'i'));
  EXPECT_EQ(execute_transaction(channel_, put).outcome(), v1::COMMITTED);
  EXPECT_TRUE(execute_transaction(channel_, make_get(partition)).results(0).bytes_value() == value);

  v1::Transaction many_puts = make_put("a/many", "");
  while (many_puts.operations_size() < static_cast<int>(kMaxOperationCount)) {
    *many_puts.add_operations() = many_puts.operations(0);
    many_puts.mutable_operations()->rbegin()->set_item(std::to_string(many_puts.operations_size()));
  }
  EXPECT_EQ(execute_transaction(channel_, many_puts).outcome(), v1::COMMITTED);
  const v1::Answer scan = execute_text(R"(operations { kind: SCAN partition: "a/many" limit: 10000 })");
  EXPECT_EQ(scan.results(0).entries_size(), kMaxScanLimit);
  EXPECT_THAT(execute_text(R"(operations { kind: SCAN partition: "a/many" })"),
              EqualsText("outcome: REJECTED reject_reason: RESULT_TOO_LARGE"));
}

TEST_F(OperationsTest, OnlyTheDeclaredScopeSeparatesEqualIds) {
  const auto delete_row = [&](const std::string& fields) {
    return execute_transaction(
        channel_, parse_text<v1::Transaction>(fields + R"( operations { kind: DELETE partition: "b/1" })"));
  };
  EXPECT_EQ(delete_row("request_id: 'r' id_partition: 'a/1' id_scope: ID_SCOPE_PARTITION").outcome(),
            v1::COMMITTED);
  const v1::Answer other = delete_row("request_id: 'r' id_partition: 'a/2' id_scope: ID_SCOPE_PARTITION");
  EXPECT_EQ(other.outcome(), v1::COMMITTED);
  EXPECT_FALSE(other.duplicate());
  EXPECT_EQ(delete_row("request_id: 's' id_partition: 'a/1'").outcome(), v1::COMMITTED);
  EXPECT_TRUE(delete_row("request_id: 's' id_partition: 'a/2'").duplicate());
  EXPECT_EQ(delete_row("request_id: 't' id_scope: ID_SCOPE_PARTITION").error_message(),
            "the id_scope ID_SCOPE_PARTITION requires an id_partition");
  EXPECT_EQ(delete_row("request_id: 't' id_partition: 'a/1' id_scope: 2").error_message(),
            "id_scope 2 is unknown");
}

TEST_F(OperationsTest, RefusesRequestsPastTheLimits) {
  const v1::Answer answer =
      execute_transaction(channel_, make_put("a/1", std::string(kMaxValueBytes + 1, 'v')));
  EXPECT_EQ(answer.outcome(), v1::INVALID);
  EXPECT_EQ(answer.error_message(), "operation 0: value has 1048577 bytes; the limit is 1048576");
  EXPECT_EQ(try_execute(channel_, make_put("a/1", std::string(kMaxRequestMessageBytes, 'v'))).error_code(),
            grpc::StatusCode::RESOURCE_EXHAUSTED);
  EXPECT_EQ(execute_transaction(channel_, {}).outcome(), v1::INVALID);
  EXPECT_THAT(strip_token(execute_transaction(channel_, make_get("a/1"))),
              EqualsText("outcome: COMMITTED results {}"));
}

}  // namespace
}  // namespace tideline
