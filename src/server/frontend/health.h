// The standard gRPC health service. The node and tideline.v1.Tideline are SERVING while the node accepts
// transactions and has no outage, and tideline.v1.Admin always is. docs/operations/restart.md describes
// tideline.v1.CaughtUp and tideline.v1.SafeToStop.
#pragma once

#include <string_view>

#include "server/frontend/call.h"

namespace tideline {

using HealthResponse = grpc::health::v1::HealthCheckResponse;

// `request` is a serialized HealthCheckRequest.
HealthResponse get_health(const NodeMonitor& monitor, std::string_view request);

// Accepts calls of Health.Watch on the thread of `environment`, until the gRPC server shuts down.
void accept_health_watches(CallEnvironment& environment);

}  // namespace tideline
