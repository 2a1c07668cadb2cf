// Reports about a node, for the gRPC API and the metrics. The functions are thread-safe.
#pragma once

#include <absl/status/statusor.h>

#include "server/monitoring/node_monitor.h"
#include "tideline/v1/tideline.pb.h"

namespace tideline {

v1::ClusterDescription describe_cluster(const NodeRuntime& runtime);

// Blocks until every worker has reported, and merges their views. Fails only if one has not within `timeout`.
absl::StatusOr<v1::NodeStatus> collect_node_status(const NodeMonitor& monitor,
                                                   Duration timeout = kStatusTimeout);

// Returns the total size of the files below `directory`, without those that are unreadable or that are
// deleted during the traversal.
uint64_t measure_directory_size(const std::filesystem::path& directory);

}  // namespace tideline
