// The first stage of the check: the answers of each request id must agree on one outcome.
#pragma once

#include <vector>

#include "checker/execution.h"
#include "checker/report.h"

namespace tideline::checker {

// Verifies exactly-once execution, definite aborts, look-ups and provisional results, and counts the sends.
// Returns the confirmed requests. The result is complete only if no violation was reported.
std::vector<Execution> resolve_outcomes(const History& history, Report& report);

}  // namespace tideline::checker
