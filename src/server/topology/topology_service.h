// The service TopologyAdmin. Its calls are rare and block, so they run on gRPC's synchronous threads.
#pragma once

#include <grpcpp/impl/service_type.h>

#include <memory>

#include "server/frontend/authorization.h"
#include "server/runtime/node_runtime.h"

namespace tideline {

std::unique_ptr<grpc::Service> make_topology_service(NodeRuntime& runtime, Authorizer& authorizer);

}  // namespace tideline
