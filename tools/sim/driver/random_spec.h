#pragma once

#include <string>

#include "base/random.h"
#include "sim/cluster/cluster_spec.h"

namespace tideline::sim {

// Draws a topology, round trips, protocol options and disk behaviour. Each option mostly keeps its default.
ClusterSpec draw_cluster_spec(Random& random);
// The same with two nodes per site, of which the first topology may lack some.
ClusterSpec draw_growing_cluster_spec(Random& random);

// Draws only the disk behaviour of a large wide-area cluster, in which one crash leaves most leaders and
// gateways running. Without lag isolation, pieces keep observing unconfirmed writes until those are lost.
ClusterSpec draw_large_cluster_spec(Random& random);

std::string describe_cluster_spec(const ClusterSpec& spec);

}  // namespace tideline::sim
