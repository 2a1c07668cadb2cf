// Data residency, an invariant of the topology: a shard has copies only at its permitted sites.
#pragma once

#include <absl/status/status.h>

#include <string>
#include <vector>

#include "model/topology.h"

namespace tideline {

// Fails if `next` gives a shard a desired or outgoing copy at a forbidden site. TopologyUpdate applies it to
// every change. Release 0.3.0 could store such a copy, so one that `previous` has may stay until it has
// moved.
absl::Status check_residency(const Topology& previous, const Topology& next);
// The same for the first topology of a cluster.
inline absl::Status check_permitted_sites(const Topology& topology) {
  return check_residency(Topology(), topology);
}

// Describes each desired or outgoing copy at a forbidden site.
std::vector<std::string> list_residency_violations(const Topology& topology);

}  // namespace tideline
