#include "model/expression.h"

#include <algorithm>
#include <span>

namespace tideline {
namespace {

__extension__ using Int128 = __int128;

ExpressionResult narrow_integer(Int128 value) {
  if (value < INT64_MIN || value > INT64_MAX) return {RejectReason::kOverflow};
  return {.value = static_cast<int64_t>(value)};
}

ExpressionResult evaluate_leaf(const ExpressionNode& node, ResultReader read_result) {
  if (node.kind == NodeKind::kConstant) return {.value = node.argument};
  const Value value =
      read_result(node.kind == NodeKind::kNow ? kClockIndex : static_cast<uint16_t>(node.argument));
  if (node.kind == NodeKind::kExists) return {.value = value.is_present() ? 1 : 0};
  if (value.kind == ValueKind::kInteger) return {.value = value.integer};
  return {value.is_present() ? RejectReason::kWrongType : RejectReason::kMissingKey};
}

ExpressionResult evaluate_operator(NodeKind kind, std::span<const ExpressionResult> operands) {
  if (kind == NodeKind::kSelect && operands[0].failure == RejectReason::kNone)
    return operands[operands[0].value != 0 ? 1 : 2];
  for (const ExpressionResult& operand : operands) {
    if (operand.failure != RejectReason::kNone) return operand;
  }
  const Int128 left = operands[0].value;
  const Int128 right = operands[1].value;
  switch (kind) {
    case NodeKind::kAdd:
      return narrow_integer(left + right);
    case NodeKind::kSubtract:
      return narrow_integer(left - right);
    case NodeKind::kMin:
      return narrow_integer(std::min(left, right));
    case NodeKind::kMax:
      return narrow_integer(std::max(left, right));
    case NodeKind::kEqual:
      return {.value = left == right ? 1 : 0};
    case NodeKind::kNotEqual:
      return {.value = left != right ? 1 : 0};
    case NodeKind::kLess:
      return {.value = left < right ? 1 : 0};
    case NodeKind::kLessOrEqual:
      return {.value = left <= right ? 1 : 0};
    default:
      if (operands[2].value == 0) return {RejectReason::kDivisionByZero};
      return narrow_integer(left * right / operands[2].value);
  }
}

}  // namespace

bool visit_expressions(std::string_view expressions, absl::FunctionRef<bool(const Expression&)> visit) {
  Expression expression;
  for (Decoder decoder(expressions); !decoder.is_empty();) {
    if (!decoder.read(expression) || !is_well_formed(expression) || !visit(expression)) return false;
  }
  return true;
}

bool is_well_formed(const Expression& expression) {
  int depth = 0;
  for (const ExpressionNode& node : expression.nodes) {
    if (depth < node.get_operand_count()) return false;
    depth += 1 - node.get_operand_count();
  }
  return depth == 1;
}

void order_equality_operands(Expression& expression) {
  const auto get_rank = [](const ExpressionNode& root) {
    return root.kind == NodeKind::kValue ? 0 : root.kind == NodeKind::kConstant ? 2 : 1;
  };
  // The first node of each operand on the stack. An operand ends with its root.
  absl::InlinedVector<ExpressionNode*, 8> starts;
  for (ExpressionNode& node : expression.nodes) {
    if (node.kind == NodeKind::kEqual || node.kind == NodeKind::kNotEqual) {
      ExpressionNode* const right = starts.back();
      if (get_rank(*(right - 1)) > get_rank(*(&node - 1)))
        std::rotate(starts[starts.size() - 2], right, &node);
    }
    starts.push_back(&node);
    starts.resize(starts.size() - node.get_operand_count());
  }
}

ExpressionResult evaluate_expression(const Expression& expression, ResultReader read_result) {
  absl::InlinedVector<ExpressionResult, 8> stack;
  for (const ExpressionNode& node : expression.nodes) {
    const size_t first_operand = stack.size() - node.get_operand_count();
    const ExpressionResult result =
        node.get_operand_count() == 0 ? evaluate_leaf(node, read_result)
                                      : evaluate_operator(node.kind, std::span(stack).subspan(first_operand));
    stack.resize(first_operand);
    stack.push_back(result);
  }
  return stack.front();
}

}  // namespace tideline
