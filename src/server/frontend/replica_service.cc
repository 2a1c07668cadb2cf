#include "server/frontend/replica_service.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "base/clock.h"
#include "protocol/replication/epoch_export.h"
#include "server/frontend/authorization.h"
#include "server/frontend/call.h"
#include "server/frontend/feed_directory.h"
#include "storage/replica_exporter.h"
#include "tideline/v1/replica.grpc.pb.h"

namespace tideline {
namespace {

constexpr size_t kMaxEpochBytes = size_t{1} << 20;
constexpr int kMaxPolledReplicaCount = 256;
constexpr size_t kMaxTableBytes = size_t{2} << 20;
// The epoch caches of all replicas together take at most the memory budget divided by this.
constexpr size_t kCacheBudgetDivisor = 64;
// Half of gRPC's synchronous threads remain for the service Admin.
constexpr size_t kMaxCallCount = 32;
// The responses in flight must stay well within gRPC's share of the memory budget.
constexpr size_t kBudgetBytesPerCall = size_t{64} << 20;
constexpr Duration kStopPollInterval = std::chrono::milliseconds(50);

class ReplicaService final : public v1::Replica::Service {
 public:
  ReplicaService(NodeRuntime& runtime, Authorizer& authorizer, FeedDirectory& feed_directory)
      : runtime_(runtime),
        authorizer_(authorizer),
        feed_directory_(feed_directory),
        budget_bytes_(runtime.get_node_config().resources.memory_budget_bytes) {}

  grpc::Status ReadEpochs(grpc::ServerContext* context, const v1::ReadEpochsRequest* request,
                          v1::ReadEpochsResponse* response) override {
    return serve_call(*context, request->replica(),
                      [&](ShardId shard) { return read_epochs(*context, shard, *request, *response); });
  }

  grpc::Status PollEpochs(grpc::ServerContext* context, const v1::PollEpochsRequest* request,
                          v1::PollEpochsResponse* response) override {
    if (request->requests().empty() || request->requests_size() > kMaxPolledReplicaCount)
      return {grpc::StatusCode::INVALID_ARGUMENT,
              fmt::format("expected 1 to {} requests", kMaxPolledReplicaCount)};
    return serve_call(*context, request->requests(0).replica(),
                      [&](ShardId) { return poll_epochs(*context, *request, *response); });
  }

  grpc::Status OpenCheckpoint(grpc::ServerContext* context, const v1::OpenCheckpointRequest* request,
                              v1::OpenCheckpointResponse* response) override {
    return serve_call(*context, request->replica(), [&](ShardId shard) {
      const PurgeScope previous_purge{request->previous_purge().write_clock(),
                                      request->previous_purge().result_clock()};
      // A pin would delay the end of the purge that the caller awaits.
      if (request->has_previous_purge() && get_exporter().get_purged_scope(shard) <= previous_purge)
        return absl::OkStatus();
      // A replica that is behind would write a useless checkpoint for each call.
      const absl::StatusOr<EpochExport> position = query_replica(*context, shard, EpochIdentity(), 0);
      if (!position.ok()) return position.status();
      if (position->applied_index < request->min_index()) return make_lag_error(shard, request->min_index());
      return take_bytes(get_exporter().open_checkpoint(shard, request->min_index()),
                        *response->mutable_manifest());
    });
  }

  grpc::Status ReadTable(grpc::ServerContext* context, const v1::ReadTableRequest* request,
                         v1::ReadTableResponse* response) override {
    return serve_call(*context, request->replica(), [&](ShardId shard) {
      return take_bytes(
          get_exporter().read_table(shard, request->table_id(), request->offset(), kMaxTableBytes),
          *response->mutable_data());
    });
  }

  grpc::Status AnnounceFeed(grpc::ServerContext* context, const v1::AnnounceFeedRequest* request,
                            v1::AnnounceFeedResponse* /*response*/) override {
    const grpc::Status status = authorizer_.check_reader(*context, CertificateRole::kAdmin, "").status;
    return status.ok() ? feed_directory_.add_server(*request) : status;
  }

  grpc::Status ReportArchivedEpochs(grpc::ServerContext* context,
                                    const v1::ReportArchivedEpochsRequest* request,
                                    v1::ReportArchivedEpochsResponse* /*response*/) override {
    grpc::Status status = authorizer_.check_reader(*context, CertificateRole::kAdmin, "").status;
    if (status.ok() && request->cluster_id() != runtime_.get_config().cluster_id)
      status = {grpc::StatusCode::INVALID_ARGUMENT,
                fmt::format("cluster_id is {:.64}, expected {}", request->cluster_id(),
                            runtime_.get_config().cluster_id)};
    if (status.ok()) status = check_serving(runtime_);
    if (!status.ok()) return status;
    for (const ShardId shard : runtime_.get_storage().list_shards()) {
      if (const auto entry = request->last_indexes().find(shard); entry != request->last_indexes().end())
        get_exporter().get_archiver_positions().record_index({shard, request->archive_id()}, entry->second);
    }
    return status;
  }

 private:
  static absl::Status take_bytes(absl::StatusOr<std::string> result, std::string& output) {
    if (result.ok()) output.swap(*result);
    return result.status();
  }

  static absl::Status make_lag_error(ShardId shard, EpochIndex index) {
    return absl::UnavailableError(
        fmt::format("the replica of shard {} has not caught up with epoch {}", shard, index));
  }

  ReplicaExporter& get_exporter() { return runtime_.get_storage().get_replica_exporter(); }

  grpc::Status serve_call(const grpc::ServerContext& context, const v1::ReplicaName& replica,
                          absl::FunctionRef<absl::Status(ShardId)> serve) {
    grpc::Status status = authorizer_.check_reader(context, CertificateRole::kAdmin, "").status;
    if (status.ok()) status = check_replica_name(replica);
    if (status.ok()) status = check_reader_version(context, replica);
    if (status.ok()) status = check_serving(runtime_);
    if (!status.ok()) return status;
    const absl::Cleanup end_call = [this] { --call_count_; };
    const size_t max_call_count = std::clamp<size_t>(budget_bytes_ / kBudgetBytesPerCall, 2, kMaxCallCount);
    if (++call_count_ > max_call_count) {
      return {
          grpc::StatusCode::RESOURCE_EXHAUSTED,
          fmt::format("the node is serving its limit of {} calls of the service Replica", max_call_count)};
    }
    return make_grpc_status(serve(static_cast<ShardId>(replica.shard())));
  }

  grpc::Status check_reader_version(const grpc::ServerContext& context, const v1::ReplicaName& replica) {
    const uint32_t version = std::max<uint32_t>(replica.newest_cluster_version(), kVersion5);
    if (version >= runtime_.get_options().versions.newest) return grpc::Status::OK;
    if (const ClusterVersion active = runtime_.get_topology_cache().get_versions().active; version < active)
      return {grpc::StatusCode::UNIMPLEMENTED,
              fmt::format("the cluster uses cluster version {}, but this archiver or backup supports only up "
                          "to {}; upgrade it",
                          active, version)};
    runtime_.get_outdated_reader().record_call(context.peer(), read_monotonic_clock());
    return grpc::Status::OK;
  }

  grpc::Status check_replica_name(const v1::ReplicaName& replica) const {
    const std::string& cluster_id = runtime_.get_config().cluster_id;
    if (replica.cluster_id() == cluster_id && replica.shard() < kMaxShardCount &&
        std::ranges::binary_search(runtime_.get_storage().list_shards(),
                                   static_cast<ShardId>(replica.shard())))
      return grpc::Status::OK;
    // The caller's topology may be older or newer than this node's replicas.
    const bool may_have_moved =
        replica.cluster_id() == cluster_id &&
        replica.shard() < runtime_.get_current_topology()->shards.size() &&
        runtime_.get_current_topology()->shards[replica.shard()].placement_version > 0;
    return {may_have_moved ? grpc::StatusCode::UNAVAILABLE : grpc::StatusCode::INVALID_ARGUMENT,
            fmt::format("node {} of cluster {} has no replica of shard {} of cluster {:.64}",
                        runtime_.get_node_config().name, cluster_id, replica.shard(), replica.cluster_id())};
  }

  template <typename Result>
  absl::StatusOr<Result> wait_for_result(const grpc::ServerContext& context,
                                         std::future<Result> future) const {
    while (future.wait_for(kStopPollInterval) != std::future_status::ready) {
      if (context.IsCancelled() || runtime_.get_state() == NodeState::kStopped)
        return absl::UnavailableError("the call was cancelled, or the node has stopped");
    }
    return future.get();
  }

  std::future<EpochExport> start_query(ShardId shard, std::optional<EpochIdentity> after, size_t max_bytes) {
    const size_t replica_count = std::max<size_t>(runtime_.get_storage().list_shards().size(), 1);
    const EpochExportRequest request{after, max_bytes, budget_bytes_ / kCacheBudgetDivisor / replica_count};
    auto promise = std::make_shared<std::promise<EpochExport>>();
    std::future<EpochExport> future = promise->get_future();
    runtime_.get_worker(runtime_.get_worker_index(shard)).post_task([=](Worker& worker) {
      Replica* replica = worker.find_replica(shard);
      promise->set_value(replica != nullptr ? export_epochs(*replica, request)
                                            : EpochExport{.result = EpochExport::Result::kBehind});
    });
    return future;
  }

  absl::StatusOr<EpochExport> query_replica(const grpc::ServerContext& context, ShardId shard,
                                            std::optional<EpochIdentity> after, size_t max_bytes) {
    absl::StatusOr<EpochExport> result = wait_for_result(context, start_query(shard, after, max_bytes));
    if (!result.ok() || result->result == EpochExport::Result::kServed) return result;
    const EpochIndex index = after ? after->index : 1;
    if (result->result == EpochExport::Result::kBehind) return make_lag_error(shard, index);
    return absl::FailedPreconditionError(
        fmt::format("epoch {} is from another history of shard {}", index, shard));
  }

  static EpochIdentity get_after(const v1::ReadEpochsRequest& request) {
    return {request.after().term(), request.after().term_id(), request.after().index()};
  }

  static void encode_response(EpochExport& result, v1::ReadEpochsResponse& response) {
    response.set_applied_index(result.applied_index);
    response.set_metadata(std::move(result.metadata));
    for (const Epoch& epoch : result.epochs) {
      v1::ReadEpochsResponse::Epoch& entry = *response.add_epochs();
      entry.set_term(epoch.term);
      entry.set_payload(*epoch.payload);
    }
  }

  absl::Status poll_epochs(const grpc::ServerContext& context, const v1::PollEpochsRequest& poll,
                           v1::PollEpochsResponse& response) {
    std::vector<std::future<EpochExport>> futures;
    for (const v1::ReadEpochsRequest& request : poll.requests()) {
      const auto shard = static_cast<ShardId>(request.replica().shard());
      futures.push_back(check_replica_name(request.replica()).ok()
                            ? start_query(shard, get_after(request), kMaxEpochBytes)
                            : std::future<EpochExport>());
    }
    size_t byte_count = 0;
    for (int index = 0; index < poll.requests_size(); ++index) {
      v1::ReadEpochsResponse& entry = *response.add_responses();
      if (!futures[index].valid()) continue;
      absl::StatusOr<EpochExport> result = wait_for_result(context, std::move(futures[index]));
      if (!result.ok()) return result.status();
      const bool needs_disk =
          result->epochs.empty() && poll.requests(index).after().index() < result->applied_index;
      if (result->result != EpochExport::Result::kServed || needs_disk || byte_count >= kMaxEpochBytes)
        continue;
      for (const Epoch& epoch : result->epochs) byte_count += epoch.payload->size();
      encode_response(*result, entry);
    }
    return absl::OkStatus();
  }

  absl::Status read_epochs(const grpc::ServerContext& context, ShardId shard,
                           const v1::ReadEpochsRequest& request, v1::ReadEpochsResponse& response) {
    std::optional<EpochIdentity> after;
    if (request.has_after()) after = get_after(request);
    absl::StatusOr<EpochExport> result = query_replica(context, shard, after, kMaxEpochBytes);
    if (!result.ok()) return result.status();

    if (after && after->index < result->applied_index && result->epochs.empty()) {
      // Followers that catch up share the log's read thread, and so wait behind one of these reads at most.
      const std::lock_guard lock(log_read_mutex_);
      if (context.IsCancelled()) return absl::CancelledError();
      absl::StatusOr<LogRead> read =
          wait_for_result(context, get_exporter().start_log_read(shard, after->index + 1, kMaxEpochBytes));
      if (!read.ok()) return read.status();
      result->add_stored_epochs(std::move(read->epochs));
      if (result->epochs.empty())
        return absl::OutOfRangeError(
            fmt::format("the log of shard {} no longer has epoch {}", shard, after->index + 1));
    }

    encode_response(*result, response);
    return absl::OkStatus();
  }

  NodeRuntime& runtime_;
  Authorizer& authorizer_;
  FeedDirectory& feed_directory_;
  const size_t budget_bytes_;
  std::atomic<size_t> call_count_ = 0;
  std::mutex log_read_mutex_;
};

}  // namespace

std::unique_ptr<grpc::Service> make_replica_service(NodeRuntime& runtime, Authorizer& authorizer,
                                                    FeedDirectory& feed_directory) {
  return std::make_unique<ReplicaService>(runtime, authorizer, feed_directory);
}

}  // namespace tideline
