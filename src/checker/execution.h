// The confirmed transactions of a history, and the report that all stages of the check write to.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "checker/check.h"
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

class Report {
 public:
  explicit Report(const History& history) : history_(history) {}

  // The explanation is `summary`, followed by all sends of `requests`.
  void add_violation(Anomaly anomaly, std::string_view summary, std::span<const RequestIndex> requests);
  // Reports that `reader` saw `tag` in a key, and lists the request that wrote it.
  void add_uncommitted_read(RequestIndex reader, std::string_view partition, std::string_view item, int tag);

  CheckResult result;

 private:
  bool is_at_limit(Anomaly anomaly) const;

  const History& history_;
};

}  // namespace tideline::checker
