// The confirmed transactions of a history.
#pragma once

#include <string_view>
#include <vector>

#include "checker/history.h"

namespace tideline::checker {

// A committed or rejected request. It took effect between its two events.
struct Execution {
  RequestIndex request = 0;
  // The send whose final answer was the first to carry the verdict.
  SendIndex answered_send = 0;
  EventIndex invocation = 0;
  EventIndex response = 0;
};

using ExecutionIndex = uint32_t;

// An Execution with its operations and results decoded. It points into the history.
struct DecodedExecution {
  DecodedExecution(const History& history, const Execution& execution);

  bool is_committed() const { return verdict.outcome == Outcome::kCommitted; }

  Execution execution;
  std::vector<Operation> operations;
  Verdict verdict;
  // The encoded entries of each operation. They are empty unless it is a get or a scan that committed.
  std::vector<std::string_view> entries;
};

}  // namespace tideline::checker
