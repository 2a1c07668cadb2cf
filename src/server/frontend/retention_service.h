// The service Retention. Its calls wait for the workers, so they run on gRPC's synchronous threads.
#pragma once

#include <grpcpp/impl/service_type.h>

#include <memory>

namespace tideline {

class Authorizer;
class NodeRuntime;

std::unique_ptr<grpc::Service> make_retention_service(NodeRuntime& runtime, Authorizer& authorizer);

}  // namespace tideline
