// Replays the committed transactions in the order of their stamps. Each must give its own results, and every
// answer with a token must show exactly the state at that token's clock: a snapshot read, a pass over a
// shard, and a strict read. So all of them fit one serial order, and contain only confirmed writes.
#pragma once

#include <span>

#include "checker/execution.h"
#include "checker/report.h"

namespace tideline::checker {

// Also checks that a snapshot covers its token, and a fresh one everything confirmed before it.
void check_snapshots(const History& history, std::span<const Execution> executions, Report& report);

}  // namespace tideline::checker
