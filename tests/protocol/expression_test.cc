#include "model/computed_operation.h"
#include "protocol/test_executor.h"

namespace tideline {
namespace {

using enum NodeKind;
using Nodes = decltype(Expression::nodes);
using testing::HasSubstr;

// The gets 0, 1 and 2 have returned the integer 7, bytes and nothing.
Value read_result(uint16_t index) {
  return std::array{Value::make_integer(7), Value::make_bytes("7"), Value()}.at(index);
}

ExpressionResult evaluate_nodes(const Nodes& nodes) { return evaluate_expression({{}, nodes}, read_result); }

ExpressionResult apply_operator(NodeKind kind, std::initializer_list<int64_t> operands) {
  Nodes nodes;
  for (const int64_t operand : operands) nodes.push_back({kConstant, operand});
  nodes.push_back({kind});
  return evaluate_nodes(nodes);
}

TEST(Expression, OperatorsTakeTheirOperandsInOrder) {
  const std::tuple<NodeKind, int64_t, int64_t> cases[] = {
      {kAdd, 5, 6},   {kSubtract, -1, 0}, {kMin, 2, 3},  {kMax, 3, 3},
      {kEqual, 0, 1}, {kNotEqual, 1, 0},  {kLess, 1, 0}, {kLessOrEqual, 1, 1}};
  for (const auto& [kind, expected_if_less, expected_if_equal] : cases) {
    EXPECT_EQ(apply_operator(kind, {2, 3}).value, expected_if_less);
    EXPECT_EQ(apply_operator(kind, {3, 3}).value, expected_if_equal);
  }
  EXPECT_EQ(apply_operator(kSelect, {-1, 4, 5}).value, 4);
  EXPECT_EQ(apply_operator(kSelect, {0, 4, 5}).value, 5);
}

TEST(Expression, ArithmeticIsExactOrFails) {
  EXPECT_EQ(apply_operator(kMultiplyDivide, {INT64_MAX, INT64_MAX, INT64_MAX}).value, INT64_MAX);
  EXPECT_EQ(apply_operator(kMultiplyDivide, {-7, 1, 2}).value, -3);
  EXPECT_EQ(apply_operator(kMultiplyDivide, {1, 1, 0}).failure, RejectReason::kDivisionByZero);
  EXPECT_EQ(apply_operator(kMultiplyDivide, {INT64_MIN, 1, -1}).failure, RejectReason::kOverflow);
  EXPECT_EQ(apply_operator(kAdd, {INT64_MAX, 1}).failure, RejectReason::kOverflow);
  EXPECT_EQ(apply_operator(kSubtract, {0, INT64_MIN}).failure, RejectReason::kOverflow);
}

TEST(Expression, FailureOfAGetPropagatesUnlessSelectIgnoresIt) {
  EXPECT_EQ(evaluate_nodes({{kValue, 0}, {kValue, 1}, {kMin}}).failure, RejectReason::kWrongType);
  EXPECT_EQ(evaluate_nodes({{kValue, 2}, {kValue, 0}, {kValue, 0}, {kSelect}}).failure,
            RejectReason::kMissingKey);
  EXPECT_EQ(evaluate_nodes({{kExists, 1}}).value, 1);
  const ExpressionResult fallback = evaluate_nodes({{kExists, 2}, {kValue, 2}, {kValue, 0}, {kSelect}});
  EXPECT_EQ(fallback.failure, RejectReason::kNone);
  EXPECT_EQ(fallback.value, 7);
}

TEST(Expression, ResolutionFillsTheFieldsOfItsRoles) {
  const std::string expressions = encode(Expression{ExpressionRole::kAmount, {{kValue, 0}}},
                                         Expression{ExpressionRole::kMin, {{kConstant, 1}}},
                                         Expression{ExpressionRole::kMax, {{kConstant, 9}}});
  Operation add{.kind = OperationKind::kAdd, .expressions = expressions};
  EXPECT_FALSE(resolve_expressions(add, read_result).is_skipped);
  EXPECT_EQ(
      encode(add),
      encode(Operation{
          .kind = OperationKind::kAdd, .amount = 7, .has_min = true, .has_max = true, .min = 1, .max = 9}));
}

TEST(Expression, FalseConditionFailsUnlessItsGuardIsFalse) {
  for (const int64_t guard : {0, 1}) {
    const std::string expressions = encode(Expression{ExpressionRole::kGuard, {{kConstant, guard}}},
                                           Expression{ExpressionRole::kCondition, {{kExists, 2}}});
    Operation check{.kind = OperationKind::kCheckCondition, .expressions = expressions};
    EXPECT_EQ(resolve_expressions(check, read_result).failure,
              guard == 0 ? RejectReason::kNone : RejectReason::kCheckFailed);
  }
}

// Returns the error for `operation` with `expressions`, after gets of three partitions and a put.
std::string find_error(Operation operation, const auto&... expressions) {
  const std::string bytes = encode(expressions...);
  operation.expressions = bytes;
  const Transaction transaction{
      .request_id = "id",
      .operations = {make_get("a"), {.partition = "1/q"}, {.partition = "2/r"}, make_put("b", 1), operation}};
  return std::string(validate_transaction(transaction).message());
}

std::string find_amount_error(const Nodes& nodes) {
  return find_error(make_add("c", 0), Expression{ExpressionRole::kAmount, nodes});
}

TEST(ExpressionValidation, ReferencesNameEarlierGetsOfTheOwnPartitionAndOfOneOther) {
  EXPECT_EQ(find_amount_error({{kValue, 0}, {kValue, 1}, {kAdd}}), "");
  EXPECT_THAT(find_amount_error({{kValue, 1}, {kValue, 2}, {kAdd}}), HasSubstr("only one partition"));
  for (const int64_t index : {-1, 3, 4, 65536})
    EXPECT_THAT(find_amount_error({{kExists, index}}), HasSubstr("not an earlier get"));
}

TEST(ExpressionValidation, NodesLeaveOneResultAndAreLimited) {
  for (const Nodes& nodes : {Nodes{}, Nodes{{kConstant}, {kAdd}}, Nodes{{kConstant}, {kConstant}}})
    EXPECT_THAT(find_amount_error(nodes), HasSubstr("lacks an operand"));
  Nodes nodes{{kConstant}};
  while (nodes.size() + 1 < kMaxExpressionNodeCount) nodes.insert(nodes.end(), {{kConstant}, {kAdd}});
  const Expression guard{ExpressionRole::kGuard, {{kConstant}}};
  const Expression amount{ExpressionRole::kAmount, nodes};
  EXPECT_EQ(find_error(make_add("c", 0), guard, amount), "");
  EXPECT_THAT(find_error(make_add("c", 0), guard, amount, Expression{ExpressionRole::kMin, {{kConstant}}}),
              HasSubstr("limit of 64 nodes"));
}

TEST(ExpressionValidation, RolesFitTheOperationAndAreGivenOnce) {
  const Expression guard{ExpressionRole::kGuard, {{kConstant}}};
  const Expression amount{ExpressionRole::kAmount, {{kConstant}}};
  EXPECT_THAT(find_error(make_get("c"), guard), HasSubstr("does not apply"));
  EXPECT_THAT(find_error(make_put("c", 1), amount), HasSubstr("does not apply"));
  EXPECT_THAT(find_error(make_add("c", 1), amount), HasSubstr("also given as a constant"));
  EXPECT_THAT(find_error(make_add("c", 0), amount, amount), HasSubstr("repeated or out of order"));
  EXPECT_THAT(find_error(make_add("c", 0), amount, guard), HasSubstr("repeated or out of order"));
  EXPECT_THAT(find_error(make_operation(OperationKind::kPut, "c"), guard), HasSubstr("value is not set"));
  EXPECT_THAT(find_error(make_operation(OperationKind::kCheckCondition, ""), guard),
              HasSubstr("condition is not set"));
}

}  // namespace
}  // namespace tideline
