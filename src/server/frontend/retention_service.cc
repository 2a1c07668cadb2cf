#include "server/frontend/retention_service.h"

#include <fmt/format.h>

#include "protocol/replica.h"
#include "server/frontend/authorization.h"
#include "server/frontend/call.h"
#include "server/logging.h"
#include "tideline/v1/retention.grpc.pb.h"

namespace tideline {
namespace {

constexpr Duration kWorkerTimeout = std::chrono::seconds(2);
// The leaders of other nodes may be ahead of those of this one, but not by this much.
constexpr uint64_t kMaxLeaderSkewUs = 10'000'000;

v1::NodeRetention::Replica describe_replica(Replica& replica) {
  const RetentionRecord& record = replica.get_applied_state().get_retention();
  v1::NodeRetention::Replica message;
  message.set_shard(replica.get_shard());
  message.set_settings(encode(record.settings));
  message.set_horizons(encode(record.horizons));
  message.set_purged_scope(encode(replica.get_state().store.get_purged_scope()));
  if (Leader* leader = replica.get_leader()) {
    message.set_leader_clock(leader->take_clock().clock);
    message.set_trusted_clock(leader->get_retention().get_trusted_clock());
    if (const std::optional<Duration> age = leader->get_retention().get_untimed_write_age())
      message.set_untimed_write_age_us(age->count());
  }
  return message;
}

// The shards keep only the highest clocks, so one from the future would block all later purges or erasures.
grpc::Status check_clocks(const v1::NodeRetention& node, const RetentionSettings& settings) {
  uint64_t leader_clock = 0;
  for (const v1::NodeRetention::Replica& replica : node.replicas())
    leader_clock = std::max(leader_clock, replica.leader_clock());
  for (const auto& [name, clock] :
       {std::pair{"purge_clock", settings.purge_clock}, {"erasure_clock", settings.erasure_clock}}) {
    if (clock <= leader_clock + kMaxLeaderSkewUs) continue;
    return {grpc::StatusCode::OUT_OF_RANGE,
            fmt::format("{} is {}, but the clock of the node's leaders is {}", name, clock, leader_clock)};
  }
  return grpc::Status::OK;
}

// The leaders tell each other of such writes, so those of one node know of all.
grpc::Status check_untimed_writes(const v1::NodeRetention& node, const RetentionPolicy& policy) {
  Duration age = Duration::max();
  for (const v1::NodeRetention::Replica& replica : node.replicas()) {
    if (Horizons horizons; decode(replica.horizons(), horizons) && horizons.request_ids.clock != 0)
      return grpc::Status::OK;
    if (replica.has_untimed_write_age_us()) age = std::min(age, Duration(replica.untimed_write_age_us()));
  }
  const std::string error = find_untimed_write_error(policy, age);
  return error.empty() ? grpc::Status::OK : grpc::Status(grpc::StatusCode::FAILED_PRECONDITION, error);
}

class RetentionService final : public v1::Retention::Service {
 public:
  RetentionService(NodeRuntime& runtime, Authorizer& authorizer)
      : runtime_(runtime), authorizer_(authorizer) {}

  grpc::Status GetRetention(grpc::ServerContext* context, const v1::GetRetentionRequest* request,
                            v1::NodeRetention* response) override {
    if (grpc::Status status = check_call(*context, request->cluster_id()); !status.ok()) return status;
    return describe_node(response);
  }

  grpc::Status UpdateRetention(grpc::ServerContext* context, const v1::UpdateRetentionRequest* request,
                               v1::UpdateRetentionResponse* /*response*/) override {
    if (grpc::Status status = check_call(*context, request->cluster_id()); !status.ok()) return status;
    if (const auto access = authorizer_.check_writer(*context, CertificateRole::kAdmin, "");
        !access.status.ok())
      return access.status;
    RetentionSettings settings;
    if (!decode(request->settings(), settings))
      return {grpc::StatusCode::INVALID_ARGUMENT, "settings is malformed"};
    if (const std::string error = find_policy_error(settings.policy); !error.empty())
      return {grpc::StatusCode::INVALID_ARGUMENT, error};
    if (settings == RetentionSettings()) return grpc::Status::OK;
    v1::NodeRetention node;
    if (grpc::Status status = describe_node(&node); !status.ok()) return status;
    if (std::ranges::none_of(node.replicas(), &v1::NodeRetention::Replica::has_leader_clock))
      return {grpc::StatusCode::UNAVAILABLE, "the node leads no shard"};
    if (grpc::Status status = check_clocks(node, settings); !status.ok()) return status;
    if (grpc::Status status = check_untimed_writes(node, settings.policy); !status.ok()) return status;
    log_event("retention update requested", {{"policy_version", settings.policy.version},
                                             {"purge_clock", settings.purge_clock},
                                             {"erasure_clock", settings.erasure_clock},
                                             {"client", context->peer()}});
    runtime_.get_worker(0).post_task([settings](Worker& worker) { worker.request_retention(settings); });
    return grpc::Status::OK;
  }

 private:
  grpc::Status describe_node(v1::NodeRetention* response) {
    const size_t shard_count = runtime_.get_current_topology()->shards.size();
    response->set_shard_count(static_cast<uint32_t>(shard_count));
    // None for a replica whose store is being rebuilt.
    using Description = std::optional<v1::NodeRetention::Replica>;
    std::vector<std::future<Description>> replicas;
    for (const ShardId shard : runtime_.get_storage().list_shards()) {
      const auto promise = std::make_shared<std::promise<Description>>();
      replicas.push_back(promise->get_future());
      runtime_.get_worker(runtime_.get_worker_index(shard)).post_task([promise, shard](Worker& worker) {
        Replica* replica = worker.find_replica(shard);
        promise->set_value(replica != nullptr ? Description(describe_replica(*replica)) : std::nullopt);
      });
    }
    const auto deadline = std::chrono::steady_clock::now() + kWorkerTimeout;
    try {
      for (auto& replica : replicas) {
        if (replica.wait_until(deadline) != std::future_status::ready)
          return {grpc::StatusCode::UNAVAILABLE, "a worker of the node does not answer"};
        if (const Description description = replica.get()) *response->add_replicas() = *description;
      }
    } catch (const std::future_error&) {
      return {grpc::StatusCode::UNAVAILABLE, "the node has stopped"};
    }
    response->set_has_deleted_epochs(runtime_.get_storage().has_deleted_epochs());
    return grpc::Status::OK;
  }

  grpc::Status check_call(const grpc::ServerContext& context, const std::string& cluster_id) const {
    grpc::Status status = authorizer_.check_caller(context, CertificateRole::kAdmin).status;
    if (!status.ok()) return status;
    if (cluster_id == runtime_.get_config().cluster_id) return check_serving(runtime_);
    return {grpc::StatusCode::INVALID_ARGUMENT,
            fmt::format("cluster_id is {:.64}, but the node belongs to {}", cluster_id,
                        runtime_.get_config().cluster_id)};
  }

  NodeRuntime& runtime_;
  Authorizer& authorizer_;
};

}  // namespace

std::unique_ptr<grpc::Service> make_retention_service(NodeRuntime& runtime, Authorizer& authorizer) {
  return std::make_unique<RetentionService>(runtime, authorizer);
}

}  // namespace tideline
