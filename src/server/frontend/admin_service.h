// The service Admin. Its calls are rare and may block, so they run on gRPC's synchronous threads.
#pragma once

#include "server/frontend/authorization.h"
#include "server/monitoring/node_monitor.h"
#include "tideline/v1/tideline.grpc.pb.h"

namespace tideline {

class AdminService final : public v1::Admin::Service {
 public:
  AdminService(const NodeMonitor& monitor, Authorizer& authorizer)
      : runtime_(monitor.get_runtime()), monitor_(monitor), authorizer_(authorizer) {}

  grpc::Status GetStatus(grpc::ServerContext* context, const v1::GetStatusRequest* request,
                         v1::NodeStatus* response) override;
  grpc::Status MoveLeader(grpc::ServerContext* context, const v1::MoveLeaderRequest* request,
                          v1::MoveLeaderResponse* response) override;
  grpc::Status RequestDigest(grpc::ServerContext* context, const v1::RequestDigestRequest* request,
                             v1::RequestDigestResponse* response) override;
  grpc::Status RequestFlush(grpc::ServerContext* context, const v1::RequestFlushRequest* request,
                            v1::RequestFlushResponse* response) override;

 private:
  // Fails unless the caller is an admin, `shard` exists and the node is serving.
  grpc::Status check_shard_request(const grpc::ServerContext& context, uint32_t shard) const;
  void post_shard_task(ShardId shard, WorkerDriver::Task task);

  NodeRuntime& runtime_;
  const NodeMonitor& monitor_;
  Authorizer& authorizer_;
};

}  // namespace tideline
