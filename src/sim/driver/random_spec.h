#pragma once

#include <string>

#include "base/random.h"
#include "sim/cluster/cluster_spec.h"

namespace tideline::sim {

// Draws a topology, round trips, protocol options and disk behaviour. Each option mostly keeps its default.
ClusterSpec draw_cluster_spec(Random& random);

std::string describe_cluster_spec(const ClusterSpec& spec);

}  // namespace tideline::sim
