// The service Diagnostics. Its calls are rare and block, so they run on gRPC's synchronous threads.
#pragma once

#include <grpcpp/impl/service_type.h>

#include <memory>

#include "server/frontend/authorization.h"
#include "server/monitoring/node_monitor.h"

namespace tideline {

std::unique_ptr<grpc::Service> make_diagnostics_service(NodeMonitor& monitor, Authorizer& authorizer);

}  // namespace tideline
