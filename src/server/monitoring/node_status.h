// Reports about a node, for the gRPC API and the metrics. The functions are thread-safe.
#pragma once

#include <absl/status/statusor.h>

#include <span>

#include "server/monitoring/frontend_statistics.h"
#include "server/runtime/node_runtime.h"
#include "tideline/v1/tideline.pb.h"

namespace tideline {

v1::ClusterDescription describe_cluster(const NodeRuntime& runtime);

// Blocks until every worker has reported, and merges their views.
absl::StatusOr<v1::NodeStatus> collect_node_status(NodeRuntime& runtime,
                                                   std::span<const FrontendStatistics> frontends);

}  // namespace tideline
