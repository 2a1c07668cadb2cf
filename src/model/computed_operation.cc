#include "model/computed_operation.h"

#include <fmt/core.h>

#include <array>

#include "model/limits.h"

namespace tideline {
namespace {

constexpr std::array kRoleNames{"guard", "condition", "amount", "min", "max", "value"};

// Returns why `operation` cannot have an expression of `role`, or null.
const char* find_role_error(const Operation& operation, ExpressionRole role) {
  const OperationKind kind = operation.kind;
  const bool is_add = kind == OperationKind::kAdd;
  bool is_allowed = false;
  bool has_constant = false;
  switch (role) {
    case ExpressionRole::kGuard:
      is_allowed = operation.is_write() || operation.is_check();
      break;
    case ExpressionRole::kCondition:
      is_allowed = kind == OperationKind::kCheckCondition;
      break;
    case ExpressionRole::kAmount:
      std::tie(is_allowed, has_constant) = std::pair(is_add, operation.amount != 0);
      break;
    case ExpressionRole::kMin:
      std::tie(is_allowed, has_constant) = std::pair(is_add, operation.has_min);
      break;
    case ExpressionRole::kMax:
      std::tie(is_allowed, has_constant) = std::pair(is_add, operation.has_max);
      break;
    case ExpressionRole::kValue:
      is_allowed = operation.has_value() && kind != OperationKind::kAppend;
      has_constant = operation.value.is_present();
      break;
  }
  if (!is_allowed) return "does not apply to this kind of operation";
  return has_constant ? "is also given as a constant" : nullptr;
}

std::string find_reference_error(std::span<const Operation> operations, size_t index, int64_t get_index,
                                 std::string_view& exporter) {
  if (get_index < 0 || static_cast<size_t>(get_index) >= index ||
      operations[get_index].kind != OperationKind::kGet)
    return fmt::format("refers to operation {}, which is not an earlier get", get_index);
  const std::string_view partition = operations[get_index].partition;
  if (partition == operations[index].partition) return {};
  if (!exporter.empty() && exporter != partition) {
    return fmt::format(
        "refers to operation {} in another partition, but only one partition of a transaction may export "
        "results",
        get_index);
  }
  exporter = partition;
  return {};
}

}  // namespace

Resolution resolve_expressions(Operation& operation, ResultReader read_result) {
  Resolution resolution{.is_skipped = operation.kind == OperationKind::kCheckCondition};
  // It stops at a failure or at a guard of 0.
  std::ignore =
      visit_expressions(std::exchange(operation.expressions, {}), [&](const Expression& expression) {
        const auto [failure, value] = evaluate_expression(expression, read_result);
        resolution.failure = failure;
        if (failure != RejectReason::kNone) return false;
        switch (expression.role) {
          case ExpressionRole::kGuard:
            resolution.is_skipped |= value == 0;
            return value != 0;
          case ExpressionRole::kCondition:
            if (value == 0) resolution.failure = RejectReason::kCheckFailed;
            break;
          case ExpressionRole::kAmount:
            operation.amount = value;
            break;
          case ExpressionRole::kMin:
            std::tie(operation.has_min, operation.min) = std::pair(true, value);
            break;
          case ExpressionRole::kMax:
            std::tie(operation.has_max, operation.max) = std::pair(true, value);
            break;
          case ExpressionRole::kValue:
            operation.value = Value::make_integer(value);
            break;
        }
        return true;
      });
  return resolution;
}

std::string find_expression_error(std::span<const Operation> operations, size_t index,
                                  std::string_view& exporter) {
  const Operation& operation = operations[index];
  std::string error;
  size_t node_count = 0;
  int previous_role = -1;
  bool has_required_role = false;
  const bool is_valid = visit_expressions(operation.expressions, [&](const Expression& expression) {
    const int role = static_cast<int>(expression.role);
    has_required_role |=
        expression.role == ExpressionRole::kValue || expression.role == ExpressionRole::kCondition;
    if (const char* role_error = find_role_error(operation, expression.role)) error = role_error;
    if (role <= std::exchange(previous_role, role)) error = "is repeated or out of order";
    node_count += expression.nodes.size();
    if (node_count > kMaxExpressionNodeCount)
      error = fmt::format("takes the operation past the limit of {} nodes", kMaxExpressionNodeCount);
    for (const ExpressionNode& node : expression.nodes) {
      if (node.reads_result() && error.empty())
        error = find_reference_error(operations, index, node.argument, exporter);
    }
    if (!error.empty()) error = fmt::format("the {} expression {}", kRoleNames.at(role), error);
    return error.empty();
  });
  if (!is_valid)
    return error.empty() ? "an expression lacks an operand, or leaves other than one result" : error;
  if (has_required_role) return {};
  if (operation.kind == OperationKind::kCheckCondition) return "condition is not set";
  return operation.has_value() && !operation.value.is_present() ? "value is not set" : "";
}

std::string_view find_exporter(std::span<const Operation> operations) {
  std::string_view exporter;
  for (size_t index = 0; index < operations.size() && exporter.empty(); ++index) {
    if (!operations[index].expressions.empty()) find_expression_error(operations, index, exporter);
  }
  return exporter;
}

}  // namespace tideline
