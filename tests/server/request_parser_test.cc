#include "server/frontend/request_parser.h"

#include "model/expression.h"
#include "model/limits.h"
#include "rpc/field_encoder.h"
#include "server/test_client.h"

namespace tideline {
namespace {

using testing::HasSubstr;

constexpr size_t kShardCount = 8;

TransactionParser make_parser() { return {TokenCodec("cluster", 1), kShardCount}; }

std::string get_parse_error(const std::string& bytes) {
  TransactionParser parser = make_parser();
  const absl::Status status = parser.parse_transaction(bytes);
  EXPECT_EQ(parser.get_tag(), 9) << status;
  return std::string(status.message());
}

void add_unknown_field(google::protobuf::Message& message) {
  message.GetReflection()->MutableUnknownFields(&message)->AddVarint(99, 1);
}

TEST(RequestParserTest, NamesTheCauseOfAMalformedOperation) {
  const std::pair<std::string, std::string> cases[] = {
      {"", "kind is not set"},
      {"kind: 77", "kind 77 is unknown"},
      {"kind: PUT", "value is not set"},
      {"kind: PUT bytes_value: '' integer_value: 0", "both bytes_value and integer_value are set"},
      {"kind: PUT integer_value: 1 must_exist: true", "PUT does not use the field must_exist"},
      {"kind: ADD min: 0", "ADD sets neither amount nor amount_expression"},
      {"kind: ADD integer_value: 1", "ADD does not use the field integer_value"},
      {"kind: STAMPED_PUT integer_value: 1 is_history: true",
       "STAMPED_PUT does not use the field is_history"},
      {"kind: PUT integer_value: 1 is_history: true",
       "is_history is set, but the item does not end with a stamp and an operation index"},
      {"kind: GET min: 0", "GET does not use the field min"},
      {"kind: DELETE end_item: 'z'", "DELETE does not use the field end_item"},
      {"kind: SCAN expected_entries {}", "SCAN does not use the field expected_entries"},
      {"kind: SCAN limit: 10001", "limit is 10001; it must be at most 10000"},
      {"kind: CHECK_RANGE expected_entries {}",
       "each of expected_entries must set exactly one of bytes_value and integer_value"},
      {"kind: CHECK_RANGE limit: 1 expected_entries {} expected_entries {}",
       "expected_entries has 2 entries, but limit is 1"},
  };
  for (const auto& [fields, error] : cases) {
    const auto transaction =
        parse_text<v1::Transaction>("tag: 9 request_id: 'r' operations { partition: 'p' " + fields + " }");
    EXPECT_EQ(get_parse_error(transaction.SerializeAsString()), "operation 0: " + error);
  }
}

TEST(RequestParserTest, NamesTheCauseOfAMalformedExpression) {
  const std::pair<std::string, std::string> cases[] = {
      {"kind: CHECK_CONDITION", "condition is not set"},
      {"kind: CHECK_CONDITION condition { now: false }", "now is false"},
      {"kind: CHECK_CONDITION condition {}", "an Expression sets no field"},
      {"kind: CHECK_CONDITION condition { constant: 1 exists: 0 }", "an Expression sets more than one field"},
      {"kind: CHECK_CONDITION condition { add { constant: 1 } }", "add takes 2 operands, but has 1"},
      {"kind: CHECK_CONDITION condition { result_of: 1 }",
       "refers to operation 1, which is not an earlier get"},
      {"kind: CHECK_CONDITION condition { exists: 65536 }", "refers to operation 65536"},
      {"kind: GET guard { constant: 1 }", "the guard expression does not apply"},
      {"kind: ADD amount: 1 amount_expression { constant: 1 }", "is also given as a constant"},
      {"kind: DELETE value_expression { constant: 1 }", "the value expression does not apply"},
  };
  for (const auto& [fields, error] : cases) {
    const auto transaction = parse_text<v1::Transaction>(
        "tag: 9 request_id: 'r' operations { kind: GET partition: 'p' } operations { partition: 'p' " +
        fields + " }");
    EXPECT_THAT(get_parse_error(transaction.SerializeAsString()),
                testing::AllOf(testing::StartsWith("operation 1: "), HasSubstr(error)));
  }
}

TEST(RequestParserTest, ConvertsExpressionTreesToPostfixOrder) {
  const std::string bytes = parse_text<v1::Transaction>(R"(request_id: 'r'
      operations { kind: GET partition: 'p' }
      operations { kind: ADD partition: 'q' amount: 0 guard { exists: 0 }
                   max_expression { subtract: [{ constant: -7 }, { result_of: 0 }] } })")
                                .SerializeAsString();
  TransactionParser parser = make_parser();
  ASSERT_TRUE(parser.parse_transaction(bytes).ok());
  EXPECT_EQ(
      parser.get_transaction().operations[1].expressions,
      encode(Expression{ExpressionRole::kGuard, {{NodeKind::kExists, 0}}}) +
          encode(Expression{ExpressionRole::kMax,
                            {{NodeKind::kConstant, -7}, {NodeKind::kValue, 0}, {NodeKind::kSubtract}}}));
}

TEST(RequestParserTest, LimitsTheNodesOfAllExpressionsOfAnOperation) {
  auto transaction = parse_text<v1::Transaction>(
      "tag: 9 request_id: 'r' operations { kind: ADD partition: 'p' guard { constant: 1 } }");
  v1::Operation& operation = *transaction.mutable_operations(0);
  v1::Expression* leaf = operation.mutable_amount_expression();
  for (size_t node_count = 2; node_count < kMaxExpressionNodeCount; node_count += 2) {
    leaf->add_add()->set_constant(1);
    leaf = leaf->add_add();
  }
  leaf->set_constant(1);
  EXPECT_EQ(get_parse_error(transaction.SerializeAsString()), "");
  operation.mutable_min_expression()->set_constant(0);
  EXPECT_EQ(get_parse_error(transaction.SerializeAsString()),
            "operation 0: the expressions have more than 64 nodes");
}

TEST(RequestParserTest, RefusesADeeplyNestedExpressionWithoutExhaustingTheStack) {
  // The prefixes of the nested messages are computed from the innermost one outwards.
  std::vector<std::string> prefixes;
  size_t size = 0;
  const auto add_prefix = [&](int field_number) {
    rpc::append_fields(prefixes.emplace_back(), [&](auto& fields) { fields.put_length(field_number, size); });
    size += prefixes.back().size();
  };
  for (int depth = 0; depth < 500'000; ++depth) add_prefix(v1::Expression::kAddFieldNumber);
  add_prefix(v1::Operation::kGuardFieldNumber);
  prefixes.push_back(parse_text<v1::Operation>("kind: DELETE partition: 'p'").SerializeAsString());
  size += prefixes.back().size();
  add_prefix(v1::Transaction::kOperationsFieldNumber);
  std::string bytes = "\x20\x09";
  for (auto prefix = prefixes.rbegin(); prefix != prefixes.rend(); ++prefix) bytes += *prefix;
  EXPECT_THAT(get_parse_error(bytes), HasSubstr("more than 64 nodes"));
}

v1::Transaction make_read(const std::string& text, std::string_view cluster_id = "cluster") {
  auto transaction = parse_text<v1::Transaction>("tag: 9 " + text);
  const Token token = TokenCodec(cluster_id, 1).encode_token(77);
  if (transaction.read_options().token() == "valid")
    transaction.mutable_read_options()->set_token(token.data(), token.size());
  return transaction;
}

TEST(RequestParserTest, NamesTheCauseOfMalformedReadOptions) {
  const std::string get = "operations { kind: GET partition: 'p' } ";
  const std::pair<std::string, std::string> cases[] = {
      {get + "read_options { mode: 4 }", "read_options.mode 4 is unknown"},
      {get + "read_options { mode: LOCAL token: 'x' }", "token is malformed"},
      {get + "read_options { token: 'valid' }", "a token requires a snapshot read mode"},
      {"read_options { mode: LOCAL }", "transaction has 0 operations"},
      {"read_options { mode: PINNED token: 'valid' page {} }", "page.kind is not set"},
      {"read_options { mode: PINNED token: 'valid' page { kind: 9 } }", "page.kind 9 is unknown"},
      {"read_options { mode: PINNED token: 'valid' page { kind: SUM shard: 8 } }",
       "page.shard is 8, but the cluster has 8 shards"},
      {"request_id: 'r' operations { kind: DELETE partition: 'p' } read_options { mode: LOCAL }",
       "a snapshot read may have only"},
  };
  for (const auto& [text, error] : cases)
    EXPECT_THAT(get_parse_error(make_read(text).SerializeAsString()), HasSubstr(error));
  EXPECT_EQ(get_parse_error(
                make_read(get + "read_options { mode: LOCAL token: 'valid' }", "other").SerializeAsString()),
            "token was issued by another cluster");
}

TEST(RequestParserTest, ReadOptionsDoNotOutliveTheirTransaction) {
  const std::string page = make_read(R"(read_options { mode: PINNED token: 'valid'
      page { kind: ROWS shard: 7 partition_prefix: 'a' item: '' cursor: 'c' } })")
                               .SerializeAsString();
  TransactionParser parser = make_parser();
  ASSERT_TRUE(parser.parse_transaction(page).ok());
  EXPECT_EQ(encode(parser.get_transaction().read_options),
            encode(ReadOptions{ReadMode::kPinned, 77, 0, {PageKind::kRows, 7, "a", true, "", "c"}}));
  const std::string get = make_get("q").SerializeAsString();
  ASSERT_TRUE(parser.parse_transaction(get).ok());
  EXPECT_FALSE(parser.get_transaction().read_options.is_snapshot());
}

TEST(RequestParserTest, RefusesAnUnknownFieldInExpressionsAndReadOptions) {
  const v1::Transaction check =
      make_read("operations { kind: CHECK_CONDITION partition: 'p' condition { constant: 1 } }");
  const v1::Transaction page = make_read("read_options { mode: PINNED token: 'valid' page { kind: SUM } }");
  std::array transactions = {check, page, page};
  add_unknown_field(*transactions[0].mutable_operations(0)->mutable_condition());
  add_unknown_field(*transactions[1].mutable_read_options());
  add_unknown_field(*transactions[2].mutable_read_options()->mutable_page());
  for (const v1::Transaction& transaction : transactions)
    EXPECT_THAT(get_parse_error(transaction.SerializeAsString()), HasSubstr("has the unknown field 99"));
}

TEST(RequestParserTest, RefusesAnUnknownFieldAtEveryDepth) {
  const auto valid = parse_text<v1::Transaction>(
      "tag: 9 operations { kind: CHECK_RANGE partition: 'p' expected_entries { integer_value: 1 } }");
  EXPECT_EQ(get_parse_error(valid.SerializeAsString()), "");
  std::array transactions = {valid, valid, valid};
  add_unknown_field(transactions[0]);
  add_unknown_field(*transactions[1].mutable_operations(0));
  add_unknown_field(*transactions[2].mutable_operations(0)->mutable_expected_entries(0));
  for (const v1::Transaction& transaction : transactions) {
    EXPECT_THAT(get_parse_error(transaction.SerializeAsString()), HasSubstr("has the unknown field 99"));
  }
}

TEST(RequestParserTest, OptionsOfARequestIdDoNotOutliveTheirTransaction) {
  const std::string write = "request_id: 'r' operations { kind: DELETE partition: 'p' }";
  const std::string with_options =
      parse_text<v1::Transaction>(write + " id_partition: 'q' discard_rejection: true").SerializeAsString();
  const std::string without_options = parse_text<v1::Transaction>(write).SerializeAsString();
  TransactionParser parser = make_parser();
  ASSERT_TRUE(parser.parse_transaction(with_options).ok());
  EXPECT_EQ(parser.get_transaction().id_partition, "q");
  EXPECT_TRUE(parser.get_transaction().discards_rejection);
  ASSERT_TRUE(parser.parse_transaction(without_options).ok());
  EXPECT_EQ(parser.get_transaction().id_partition, "");
  EXPECT_FALSE(parser.get_transaction().discards_rejection);
}

TEST(RequestParserTest, FindsTheTagBehindAnUnparsableOperation) {
  EXPECT_EQ(get_parse_error("\x12\x01\xff\x20\x09"), "the bytes are not a serialized Transaction");
}

TEST(RequestParserTest, CountsOperationsBeforeParsingThem) {
  std::string bytes;
  // Each operation is unparsable, so only a check that precedes parsing can report the count.
  for (size_t count = 0; count <= kMaxOperationCount; ++count) bytes += "\x12\x01\xff";
  EXPECT_EQ(get_parse_error(bytes + "\x20\x09"), "transaction has 20001 operations; the limit is 20000");
}

TEST(RequestParserTest, KeepsNothingOfTheLastTransaction) {
  auto first = parse_text<v1::Transaction>(
      "request_id: 'r' age: 5 final_only: true operations { kind: ADD partition: 'p' amount: 1 min: 0 }");
  add_unknown_field(*first.mutable_operations(0));
  TransactionParser parser = make_parser();
  EXPECT_FALSE(parser.parse_transaction(first.SerializeAsString()).ok());
  const std::string second = make_get("q").SerializeAsString();
  ASSERT_TRUE(parser.parse_transaction(second).ok());
  EXPECT_FALSE(parser.is_final_only());
  EXPECT_EQ(encode(parser.get_transaction()),
            encode(Transaction{.operations = {{.partition = "q", .item = "item"}}}));
}

TEST(RequestParserTest, AgreesWithTheGeneratedParserOnMutatedBytes) {
  const std::string valid = parse_text<v1::Transaction>(R"(request_id: 'r' age: 300 tag: 9 final_only: true
      operations { kind: ADD partition: 'p' item: 'i' amount: -200 min: 0 max: 9 must_exist: true }
      operations { kind: PUT partition: 'p' bytes_value: 'v' }
      operations { kind: CHECK_RANGE partition: 'p' end_item: 'z' limit: 5 reverse: true
                   expected_entries { item: 'e' integer_value: 1 } })")
                                .SerializeAsString();
  size_t accepted_count = 0;
  TransactionParser parser = make_parser();
  TransactionParser canonical_parser = make_parser();
  for (size_t mutation = 0; mutation < valid.size() * 256; ++mutation) {
    std::string bytes = valid;
    bytes[mutation / 256] = static_cast<char>(mutation % 256);
    const bool is_accepted = parser.parse_transaction(bytes).ok();
    v1::Transaction message;
    const bool is_well_formed = message.ParseFromString(bytes);
    const std::string canonical = message.SerializeAsString();
    ASSERT_EQ(is_accepted, is_well_formed && canonical_parser.parse_transaction(canonical).ok()) << mutation;
    if (!is_accepted) continue;
    ++accepted_count;
    ASSERT_EQ(parser.get_tag(), message.tag());
    ASSERT_EQ(parser.get_transaction().operations.size(), message.operations_size());
    ASSERT_EQ(encode(parser.get_transaction()), encode(canonical_parser.get_transaction())) << mutation;
  }
  EXPECT_GT(accepted_count, 1000);
}

TEST(RequestParserTest, SplitsOnlyWellFormedBatches) {
  std::vector<std::string_view> transactions;
  EXPECT_TRUE(split_batch("", transactions).ok());
  EXPECT_TRUE(split_batch(std::string_view("\x0a\x02xy\x0a\x00", 6), transactions).ok());
  EXPECT_THAT(transactions, testing::ElementsAre("xy", ""));
  for (const char* batch : {"\x0a", "\x0a\x05xy", "\x12\x01x", "\x0a\xff\xff\xff\xff\x0f"}) {
    EXPECT_THAT(std::string(split_batch(batch, transactions).message()),
                HasSubstr("unknown or malformed field"));
  }
}

TEST(RequestParserTest, RefusesAMalformedRejection) {
  const std::string write = "request_id: 'r' operations { kind: DELETE partition: 'p' } ";
  const std::pair<std::string, std::string> cases[] = {
      {write + "failed_operation: 1", "failed_operation requires reject_reason"},
      {write + "reject_reason: 258", "reject_reason 258 is unknown"},
      {write + "reject_reason: BELOW_MIN failed_operation: 65536", "less than the operation count 1"},
      {write + "reject_reason: BELOW_MIN discard_rejection: true", "exclude each other"},
      {"operations { kind: GET partition: 'p' } reject_reason: BELOW_MIN", "an operation that writes"}};
  for (const auto& [text, error] : cases)
    EXPECT_THAT(get_parse_error(parse_text<v1::Transaction>(text + " tag: 9").SerializeAsString()),
                HasSubstr(error));
}

}  // namespace
}  // namespace tideline
