#pragma once

#include "storage_sim/system/run_context.h"

namespace tideline::storage_sim {

// Runs three nodes under load and random faults. Then ends the faults, and requires that every replica
// catches up and has the model's rows, before and after a last power loss.
void run_random_simulation(RunContext& context);

}  // namespace tideline::storage_sim
