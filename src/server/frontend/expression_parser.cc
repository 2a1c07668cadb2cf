#include "server/frontend/expression_parser.h"

#include <array>
#include <optional>

#include "model/expression.h"
#include "model/limits.h"
#include "rpc/field_reader.h"
#include "server/frontend/parse_errors.h"
#include "tideline/v1/tideline.pb.h"

namespace tideline {
namespace {

using rpc::FieldReader;

// The fields are numbered in the order of the model's enumerations.
constexpr int kFirstNodeField = v1::Expression::kConstantFieldNumber;
constexpr int kLastNodeField = v1::Expression::kNowFieldNumber;
constexpr int kFirstRoleField = v1::Operation::kGuardFieldNumber;
constexpr int kRoleCount = static_cast<int>(ExpressionRole::kLast) + 1;
static_assert(kLastNodeField == kFirstNodeField + static_cast<int>(NodeKind::kLast));
static_assert(v1::Operation::kValueExpressionFieldNumber == kFirstRoleField + kRoleCount - 1);

// Appends the nodes of the serialized v1::Expression `bytes`. `node_count` includes the operation's earlier
// nodes, and its limit bounds the recursion.
// NOLINTNEXTLINE(misc-no-recursion)
absl::Status append_nodes(std::string_view bytes, size_t& node_count, Expression& expression) {
  if (++node_count > kMaxExpressionNodeCount) {
    return absl::InvalidArgumentError(
        fmt::format("the expressions have more than {} nodes", kMaxExpressionNodeCount));
  }
  ExpressionNode node;
  int field_number = 0;
  int operand_count = 0;
  FieldReader fields(bytes);
  while (fields.read_field()) {
    const int number = fields.get_field_number();
    if (number > kLastNodeField) return make_unknown_field_error("Expression", number);
    node.kind = static_cast<NodeKind>(number - kFirstNodeField);
    const bool is_leaf = node.get_operand_count() == 0;
    if (fields.get_key() != (is_leaf ? rpc::make_varint_key(number) : rpc::make_bytes_key(number)))
      return make_unknown_field_error("Expression", number);
    if (field_number != 0 && field_number != number)
      return absl::InvalidArgumentError("an Expression sets more than one field");
    field_number = number;
    if (node.kind == NodeKind::kNow) {
      if (fields.get_unsigned() == 0) return absl::InvalidArgumentError("now is false; it must be true");
      continue;
    }
    if (is_leaf) {
      node.argument =
          node.reads_result() ? static_cast<uint32_t>(fields.get_unsigned()) : fields.get_signed();
      continue;
    }
    ++operand_count;
    if (absl::Status status = append_nodes(fields.get_bytes(), node_count, expression); !status.ok())
      return status;
  }
  if (fields.is_malformed()) return make_malformed_error();
  if (field_number == 0) return absl::InvalidArgumentError("an Expression sets no field");
  if (operand_count != node.get_operand_count()) {
    return absl::InvalidArgumentError(
        fmt::format("{} takes {} operands, but has {}",
                    v1::Expression::descriptor()->FindFieldByNumber(field_number)->name(),
                    node.get_operand_count(), operand_count));
  }
  expression.nodes.push_back(node);
  return absl::OkStatus();
}

}  // namespace

absl::Status convert_expressions(std::string_view operation_bytes, std::string& output) {
  // The model orders expressions by role, so that a request's digest is independent of the order of its
  // fields.
  std::array<std::optional<std::string_view>, kRoleCount> trees;
  for (FieldReader fields(operation_bytes); fields.read_field();) {
    const int role = fields.get_field_number() - kFirstRoleField;
    if (role < 0 || role >= kRoleCount) continue;
    if (std::exchange(trees[role], fields.get_bytes())) {
      return absl::InvalidArgumentError(
          fmt::format("{} is set twice",
                      v1::Operation::descriptor()->FindFieldByNumber(fields.get_field_number())->name()));
    }
  }
  size_t node_count = 0;
  for (int role = 0; role < kRoleCount; ++role) {
    const std::optional<std::string_view>& tree = trees[role];
    if (!tree) continue;
    Expression expression{.role = static_cast<ExpressionRole>(role)};
    if (absl::Status status = append_nodes(*tree, node_count, expression); !status.ok()) return status;
    append_encoded(output, expression);
  }
  return absl::OkStatus();
}

}  // namespace tideline
