// The service TopologyAdmin. Its calls are rare and block, so they run on gRPC's synchronous threads.
#pragma once

#include <grpcpp/impl/service_type.h>

#include <memory>

#include "server/frontend/authorization.h"
#include "server/monitoring/node_monitor.h"

namespace tideline {

// The service owns the ControllerThread. `monitor` has started.
std::unique_ptr<grpc::Service> make_topology_service(const NodeMonitor& monitor, Authorizer& authorizer);

}  // namespace tideline
