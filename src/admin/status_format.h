// The output of `tideline status`. docs/operations/monitoring.md explains the columns and fields.
#pragma once

#include <string>

#include "admin/cluster_status.h"

namespace tideline {

// Lists the nodes, the blocking shards (or all shards) and the problems.
std::string format_status_table(const ClusterStatus& status, bool lists_all_shards);

// Returns one line of JSON.
std::string format_status_json(const ClusterStatus& status);

}  // namespace tideline
