#include "checker/execution.h"

#include "base/check.h"
#include "model/computed_operation.h"

namespace tideline::checker {

DecodedExecution::DecodedExecution(const History& history, const Execution& execution)
    : execution(execution),
      operations(history.get_transaction(execution.request).operations),
      verdict(decode_answer(history.get_sends()[execution.answered_send].final_answer).verdict),
      entries(operations.size()) {
  std::vector<OperationResult> results;
  TIDELINE_CHECK(decode_results(verdict.results, results));
  for (const OperationResult& result : results) entries.at(result.operation_index) = result.entries;
  // A commit has returned the inputs of its expressions, so it is checked as if it had had their values as
  // constants.
  const auto read_result = [&](uint16_t index) {
    Entry entry;
    return decode(entries.at(index), entry) ? entry.value : Value();
  };
  for (Operation& operation : operations) {
    if (operation.expressions.empty() || !is_committed()) continue;
    const Resolution resolution = resolve_expressions(operation, read_result);
    // A failed expression becomes a check that no state passes, and a skipped operation one that every state
    // does.
    if (resolution.failure != RejectReason::kNone) {
      operation = {
          OperationKind::kCheckEquals, operation.partition, {}, Value::make_bytes("failed expression")};
    } else if (resolution.is_skipped) {
      operation = {OperationKind::kCheckCondition, operation.partition};
    }
  }
}

}  // namespace tideline::checker
