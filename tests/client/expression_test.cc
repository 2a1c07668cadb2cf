#include <google/protobuf/text_format.h>

#include "client/test_support.h"

namespace tideline::client {
namespace {

static_assert(!std::is_constructible_v<bool, Expression>, "only the cluster knows the value of a condition");
static_assert(!std::is_convertible_v<double, Expression>);

template <typename Message>
void expect_message(std::string_view bytes, const std::string& expected_text) {
  Message actual;
  Message expected;
  ASSERT_TRUE(actual.ParseFromString(std::string(bytes)));
  ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(expected_text, &expected));
  EXPECT_EQ(actual.DebugString(), expected.DebugString());
}

TEST(ExpressionTest, EncodesEveryOperator) {
  const ReadHandle read(2);
  const std::string read_first = ": [{result_of: 2}, {constant: -5}]";
  const std::string read_last = ": [{constant: -5}, {result_of: 2}]";
  const std::pair<Expression, std::string> cases[] = {
      {0, "constant: 0"},
      {INT64_MIN, "constant: -9223372036854775808"},
      {read + -5, "add" + read_first},
      {-5 - read, "subtract" + read_last},
      {-read, "subtract: [{constant: 0}, {result_of: 2}]"},
      {read * 3, "multiply_divide: [{result_of: 2}, {constant: 3}, {constant: 1}]"},
      {read / 3, "multiply_divide: [{result_of: 2}, {constant: 1}, {constant: 3}]"},
      {min(read, -5), "min" + read_first},
      {max(-5, read), "max" + read_last},
      {read == -5, "equal" + read_first},
      {-5 != read, "not_equal" + read_last},
      {read < -5, "less" + read_first},
      {read > -5, "less" + read_last},
      {read <= -5, "less_or_equal" + read_first},
      {read >= -5, "less_or_equal" + read_last},
      {!read, "equal: [{result_of: 2}, {constant: 0}]"},
      {read.exists() && read,
       "select: [{exists: 2}, {not_equal: [{result_of: 2}, {constant: 0}]}, {constant: 0}]"},
      {read.exists() || read,
       "select: [{exists: 2}, {constant: 1}, {not_equal: [{result_of: 2}, {constant: 0}]}]"},
      {read.value_or(7), "select: [{exists: 2}, {result_of: 2}, {constant: 7}]"},
  };
  for (const auto& [expression, text] : cases)
    expect_message<v1::Expression>(expression.get_encoded_message(), text);
}

TEST(ExpressionTest, RefusesMoreNodesThanAnOperationMayHave) {
  Expression sum = 1;
  for (int count = 0; count < 5; ++count) sum = sum + sum;
  EXPECT_THROW(sum + 1, std::length_error);
}

TEST(ExpressionTest, EncodesEveryRole) {
  Transaction transaction;
  const ReadHandle read = transaction.read("p", "i");
  transaction.add("p", "a", read, {.min = 0, .max = read, .must_exist = true})
      .add("p", "b", -1, {.min = read});
  transaction.put_integer("p", "c", read).only_if(read.exists()).put_stamped_integer("p", "d", read);
  transaction.check_equals("p", "e", read).check("p", read);
  expect_message<v1::Transaction>(transaction.get_encoded_operations(), R"(operations: [
    {kind: GET partition: "p" item: "i"},
    {kind: ADD partition: "p" item: "a" amount_expression {result_of: 0} min: 0 max_expression {result_of: 0} must_exist: true},
    {kind: ADD partition: "p" item: "b" amount: -1 min_expression {result_of: 0}},
    {kind: PUT partition: "p" item: "c" value_expression {result_of: 0} guard {exists: 0}},
    {kind: STAMPED_PUT partition: "p" item: "d" value_expression {result_of: 0}},
    {kind: CHECK_EQUALS partition: "p" item: "e" value_expression {result_of: 0}},
    {kind: CHECK_CONDITION partition: "p" condition {result_of: 0}}])");
}

TEST(ExpressionTest, GuardKeepsTheIdPartitionWhenTheLengthOfTheOperationGrows) {
  for (size_t size = 100; size < 130; ++size)
    EXPECT_EQ(Transaction().put("partition", "i", std::string(size, 'v')).only_if(1).get_id_partition(),
              "partition");
  EXPECT_THROW(Transaction().only_if(1), std::logic_error);
  EXPECT_THROW(Transaction().remove("partition", "i").only_if(0).only_if(1), std::logic_error);
}

TEST(ExpressionTest, ExtendShiftsReferences) {
  Transaction part;
  const ReadHandle read = part.read("p", "i");
  part.put_integer("p", "j", read + 1).only_if(read.exists());
  Transaction middle = Transaction().get("q", "");
  middle.extend(part);
  Transaction whole = Transaction().get("r", "");
  whole.extend(middle).extend(Transaction().get("s", "").remove("t", "")).only_if(0);
  EXPECT_EQ(whole.get_operation_count(), 6);
  expect_message<v1::Transaction>(whole.get_encoded_operations(), R"(operations: [
    {kind: GET partition: "r"}, {kind: GET partition: "q"}, {kind: GET partition: "p" item: "i"},
    {kind: PUT partition: "p" item: "j" value_expression {add: [{result_of: 2}, {constant: 1}]} guard {exists: 2}},
    {kind: GET partition: "s"}, {kind: DELETE partition: "t" guard {constant: 0}}])");
}

TEST(ExpressionTest, RefusesAHandleOfAnotherTransactionInEveryRole) {
  const ReadHandle held = Transaction().read("payer", "hold");
  Transaction other = Transaction().get("payer", "limit").remove("p", "i");
  const std::string operations(other.get_encoded_operations());
  for (const Expression& operand : std::vector<Expression>{held, held.exists(), 1 + held.value_or(0)}) {
    EXPECT_THROW(other.add("p", "i", operand), std::invalid_argument);
    EXPECT_THROW(other.add("p", "i", 1, {.min = operand}), std::invalid_argument);
    EXPECT_THROW(other.add("p", "i", 1, {.max = operand}), std::invalid_argument);
    EXPECT_THROW(other.put_integer("p", "i", operand), std::invalid_argument);
    EXPECT_THROW(other.put_stamped_integer("p", "i", operand), std::invalid_argument);
    EXPECT_THROW(other.check_equals("p", "i", operand), std::invalid_argument);
    EXPECT_THROW(other.check("p", operand), std::invalid_argument);
    EXPECT_THROW(other.only_if(operand), std::invalid_argument);
    EXPECT_THROW(Transaction().check("p", operand), std::invalid_argument);
  }
  EXPECT_EQ(other.get_encoded_operations(), operations);
}

TEST(ExpressionTest, HandleIsValidOnlyInItsTransactionAndItsCopies) {
  Transaction original = Transaction().remove("p", "i").only_if(1);
  const ReadHandle held = original.read("payer", "");
  Transaction copy = original.check("p", held);
  EXPECT_NO_THROW(copy.check("p", held));
  EXPECT_NO_THROW(Transaction(std::move(copy)).check("p", held));
  EXPECT_NO_THROW(Transaction().extend(original).extend(original).check("p", held));
  EXPECT_THROW(Transaction().get("p", "a").get("p", "b").extend(original).check("p", held),
               std::invalid_argument);
  original.clear();
  EXPECT_THROW(original.get("p", "long item").get("payer", "limit").check("p", held), std::invalid_argument);
  EXPECT_NO_THROW(original.check("p", ReadHandle(1)));
  original.clear();
  EXPECT_THROW(original.get("p", "a").get("payer", "").check("p", held), std::invalid_argument);
}

TEST(ExpressionTest, HandleOfAnAppendedTransactionDoesNotMeanAnEarlierGetOfItsKey) {
  Transaction fee;
  fee.add("ann", "balance", -min(fee.read("ann", "balance"), 30));
  Transaction sweep;
  const ReadHandle remainder = sweep.read("ann", "balance");
  EXPECT_THROW(fee.extend(sweep).add("ben", "balance", remainder), std::invalid_argument);
}

}  // namespace
}  // namespace tideline::client
