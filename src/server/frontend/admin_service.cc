#include "server/frontend/admin_service.h"

#include <fmt/format.h>

#include "rpc/metadata_keys.h"
#include "server/frontend/call.h"
#include "server/logging.h"
#include "server/monitoring/node_status.h"

namespace tideline {

grpc::Status AdminService::GetStatus(grpc::ServerContext* context, const v1::GetStatusRequest*,
                                     v1::NodeStatus* response) {
  grpc::Status permission = authorizer_.check_caller(*context, CertificateRole::kAdmin).status;
  if (!permission.ok()) return permission;
  // The last quarter of the caller's time is for the answer's way back.
  const auto remaining_time =
      std::chrono::duration_cast<Duration>(context->deadline() - std::chrono::system_clock::now());
  absl::StatusOr<v1::NodeStatus> status =
      collect_node_status(monitor_, std::min(kStatusTimeout, remaining_time / 4 * 3));
  if (status.ok()) {
    response->Swap(&*status);
  } else {
    context->AddTrailingMetadata(kUnresponsiveWorkerKey, "1");
  }
  return make_grpc_status(status.status());
}

grpc::Status AdminService::MoveLeader(grpc::ServerContext* context, const v1::MoveLeaderRequest* request,
                                      v1::MoveLeaderResponse*) {
  if (grpc::Status status = check_shard_request(*context, request->shard()); !status.ok()) return status;
  const auto shard = static_cast<ShardId>(request->shard());
  const Topology topology = *runtime_.get_current_topology();
  std::vector<std::string> replica_names;
  for (const NodeId node : topology.shards[shard].replicas) {
    replica_names.push_back(topology.nodes[node].name);
    if (replica_names.back() != request->node_name()) continue;
    log_event("leader move requested",
              {{"shard", int{shard}}, {"target", request->node_name()}, {"client", context->peer()}});
    post_shard_task(shard, [shard, node](Worker& worker) { worker.request_leader_move(shard, node); });
    return grpc::Status::OK;
  }
  return {grpc::StatusCode::INVALID_ARGUMENT,
          fmt::format("node_name \"{:.64}\" has no replica of shard {}; its replicas are on {}",
                      request->node_name(), shard, fmt::join(replica_names, ", "))};
}

grpc::Status AdminService::RequestDigest(grpc::ServerContext* context,
                                         const v1::RequestDigestRequest* request,
                                         v1::RequestDigestResponse*) {
  if (grpc::Status status = check_shard_request(*context, request->shard()); !status.ok()) return status;
  const auto shard = static_cast<ShardId>(request->shard());
  post_shard_task(shard, [shard](Worker& worker) { worker.request_digest(shard); });
  return grpc::Status::OK;
}

grpc::Status AdminService::RequestFlush(grpc::ServerContext* context, const v1::RequestFlushRequest*,
                                        v1::RequestFlushResponse* response) {
  grpc::Status status = authorizer_.check_caller(*context, CertificateRole::kAdmin).status;
  if (status.ok()) status = check_serving(runtime_);
  if (status.ok()) response->set_write_buffer_bytes(runtime_.get_storage().request_checkpoints());
  return status;
}

grpc::Status AdminService::check_shard_request(const grpc::ServerContext& context, uint32_t shard) const {
  grpc::Status permission = authorizer_.check_caller(context, CertificateRole::kAdmin).status;
  if (!permission.ok()) return permission;
  const size_t shard_count = runtime_.get_current_topology()->shards.size();
  if (shard >= shard_count) {
    return {grpc::StatusCode::INVALID_ARGUMENT,
            fmt::format("shard is {}; it must be from 0 to {}", shard, shard_count - 1)};
  }
  return check_serving(runtime_);
}

void AdminService::post_shard_task(ShardId shard, WorkerDriver::Task task) {
  runtime_.get_worker(runtime_.get_worker_index(shard)).post_task(std::move(task));
}

}  // namespace tideline
