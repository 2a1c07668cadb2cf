// Operations with expressions: which are valid, what they compute, and where their inputs come from.
//
// An expression may read the earlier gets of its own partition, and those of one other partition of the
// transaction, the exporter. The exporter's shard runs first, and sends those results with the other pieces.
#pragma once

#include <span>
#include <string>

#include "model/expression.h"
#include "model/transaction.h"

namespace tideline {

struct Resolution {
  // Why an expression failed, or kCheckFailed for a condition of 0, or kNone.
  RejectReason failure = RejectReason::kNone;
  // Nothing remains to be done: the guard is 0, or the operation only checks a condition.
  bool is_skipped = false;
};

// Replaces the expressions of `operation` by their values.
Resolution resolve_expressions(Operation& operation, ResultReader read_result);

// Returns why the expressions of operations[index] are invalid, or an empty string. `exporter` is the
// exporter of the earlier operations, or empty, and is updated.
std::string find_expression_error(std::span<const Operation> operations, size_t index,
                                  std::string_view& exporter);

// Returns the exporter of valid `operations`, or an empty view if they have none.
std::string_view find_exporter(std::span<const Operation> operations);

// Returns the partition whose shard a send of `transaction` is addressed to: the exporter, or else that of
// the first operation.
inline std::string_view find_start_partition(const Transaction& transaction) {
  const std::string_view exporter = find_exporter(transaction.operations);
  return exporter.empty() ? transaction.operations.front().partition : exporter;
}

}  // namespace tideline
