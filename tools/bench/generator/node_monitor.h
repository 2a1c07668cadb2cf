// What a generator learns from the status of its site's nodes. Both functions return when the run ends.
#pragma once

#include "bench/generator/floor_table.h"
#include "bench/generator/measurements.h"
#include "bench/run_plan.h"

namespace tideline::bench {

// Samples this generator's share of the site's nodes over the measured interval.
ServerUsage measure_servers(const ClusterConfig& config, const RunPlan& plan, SiteId site,
                            uint32_t generator_index);

// From the start of the plan's fault, keeps `floors` at the actual leaders, live followers and live gateways.
// In a run without failed nodes it returns at once, so a leader that leaves its site then causes excess.
void track_leaders(const ClusterConfig& config, const RunPlan& plan, SiteId site, FloorTable& floors);

}  // namespace tideline::bench
