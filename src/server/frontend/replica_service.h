// The service Replica. Its calls wait for a worker or the disk, so they run on gRPC's synchronous threads.
#pragma once

#include <grpcpp/impl/service_type.h>

#include <memory>

namespace tideline {

class Authorizer;
class FeedDirectory;
class NodeRuntime;

std::unique_ptr<grpc::Service> make_replica_service(NodeRuntime& runtime, Authorizer& authorizer,
                                                    FeedDirectory& feed_directory);

}  // namespace tideline
