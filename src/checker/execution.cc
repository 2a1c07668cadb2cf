#include "checker/execution.h"

#include "base/check.h"

namespace tideline::checker {

DecodedExecution::DecodedExecution(const History& history, const Execution& execution)
    : execution(execution),
      operations(history.get_transaction(execution.request).operations),
      verdict(decode_answer(history.get_sends()[execution.answered_send].final_answer).verdict),
      entries(operations.size()) {
  std::vector<OperationResult> results;
  TIDELINE_CHECK(decode_results(verdict.results, results));
  for (const OperationResult& result : results) entries.at(result.operation_index) = result.entries;
}

}  // namespace tideline::checker
