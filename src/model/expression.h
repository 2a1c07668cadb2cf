// Integer expressions over constants and the results of earlier gets, which compute parts of an operation.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>

#include "base/codec.h"
#include "model/answer.h"
#include "model/value.h"

namespace tideline {

// A node takes its operands from a stack, the last operand on top, and pushes its result.
enum class NodeKind : uint8_t {
  // These take no operand. The `argument` of kValue and kExists is the index of a get.
  kConstant,
  // Fails with kMissingKey or kWrongType unless the get returned an integer.
  kValue,
  kExists,
  // These take two operands. A comparison gives 1 or 0.
  kAdd,
  kSubtract,
  kMin,
  kMax,
  kEqual,
  kNotEqual,
  kLess,
  kLessOrEqual,
  // a * b / c, with an exact product and a quotient that is rounded towards zero.
  kMultiplyDivide,
  // a != 0 ? b : c. A failure of the operand that is not selected is ignored.
  kSelect,
  // The shard's clock. It takes no operand, and its `argument` is 0.
  kNow,
  kLast = kNow,
};

struct ExpressionNode {
  bool reads_result() const { return kind == NodeKind::kValue || kind == NodeKind::kExists; }
  int get_operand_count() const {
    return kind <= NodeKind::kExists || kind == NodeKind::kNow ? 0 : kind < NodeKind::kMultiplyDivide ? 2 : 3;
  }

  NodeKind kind = NodeKind::kConstant;
  int64_t argument = 0;

  void visit_fields(auto& visit) {
    visit(kind);
    if (get_operand_count() == 0) visit(argument);
  }
};

// The part of an operation that an expression computes.
enum class ExpressionRole : uint8_t {
  // Of a write or a check. If it is 0, the operation is skipped, and its other expressions are not evaluated.
  kGuard,
  // Of OperationKind::kCheckCondition, which fails if it is 0.
  kCondition,
  // Of an add.
  kAmount,
  kMin,
  kMax,
  // The integer of a put, a stamped put or kCheckEquals.
  kValue,
  kLast = kValue,
};

// Operation::expressions is a concatenation of these, in ascending order of their roles.
struct Expression {
  ExpressionRole role = ExpressionRole::kGuard;
  // In postfix order.
  absl::InlinedVector<ExpressionNode, 8> nodes;

  TIDELINE_FIELDS(role, nodes)
};

// Calls `visit` with each of the concatenated `expressions` while it returns true. Returns false if they are
// malformed, or if `visit` does.
[[nodiscard]] bool visit_expressions(std::string_view expressions,
                                     absl::FunctionRef<bool(const Expression&)> visit);

// True if the nodes of `expression` leave exactly one result, and never lack an operand.
bool is_well_formed(const Expression& expression);

// Gives the operands of each kEqual and kNotEqual in the well-formed `expression` the order in which Python
// passes them to a library: a kValue first, and a kConstant last. Stored digests depend on this order.
void order_equality_operands(Expression& expression);

struct ExpressionResult {
  // kNone if the expression has a value.
  RejectReason failure = RejectReason::kNone;
  int64_t value = 0;
};

// No operation has this index.
constexpr uint16_t kClockIndex = UINT16_MAX;

// Returns what the get with an operation index returned, or for kClockIndex the value of NodeKind::kNow, if
// that is known. Only the kind and the integer are used.
using ResultReader = absl::FunctionRef<Value(uint16_t)>;

ExpressionResult evaluate_expression(const Expression& expression, ResultReader read_result);

}  // namespace tideline
