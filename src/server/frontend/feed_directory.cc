#include "server/frontend/feed_directory.h"

#include <fmt/format.h>

#include "base/clock.h"
#include "config/address.h"
#include "server/frontend/authorization.h"

namespace tideline {
namespace {

constexpr Duration kAnnouncementLifetime = 10 * FeedDirectory::kAnnouncementInterval;
constexpr size_t kMaxServerCount = 1024;

}  // namespace

grpc::Status check_feed_cluster(const v1::FeedRequest& request, const std::string& cluster_id) {
  if (request.cluster_id().empty() || request.cluster_id() == cluster_id) return grpc::Status::OK;
  return {grpc::StatusCode::UNAVAILABLE,
          fmt::format("the server belongs to cluster {}, not {:.64}", cluster_id, request.cluster_id())};
}

FeedDirectory::FeedDirectory(std::string cluster_id, Authorizer& authorizer)
    : cluster_id_(std::move(cluster_id)), authorizer_(authorizer) {}

void FeedDirectory::remove_expired_servers() {
  const Time min_time = read_monotonic_clock() - kAnnouncementLifetime;
  std::erase_if(servers_, [&](const auto& entry) { return entry.second.time < min_time; });
}

grpc::Status FeedDirectory::add_server(const v1::AnnounceFeedRequest& request) {
  if (request.cluster_id() != cluster_id_ || !parse_address(request.address())) {
    return {grpc::StatusCode::INVALID_ARGUMENT,
            fmt::format("expected the cluster_id {}, and an address as HOST:PORT", cluster_id_)};
  }
  const std::lock_guard lock(mutex_);
  remove_expired_servers();
  if (servers_.size() < kMaxServerCount || servers_.contains(request.address()))
    servers_[request.address()] = {read_monotonic_clock(), request.is_local()};
  return grpc::Status::OK;
}

std::vector<std::string> FeedDirectory::list_servers() {
  const std::lock_guard lock(mutex_);
  remove_expired_servers();
  std::vector<std::string> addresses;
  for (const bool is_local : {true, false}) {
    for (const auto& [address, announcement] : servers_) {
      if (announcement.is_local == is_local) addresses.push_back(address);
    }
  }
  return addresses;
}

grpc::Status FeedDirectory::ReadFeed(grpc::ServerContext* context, const v1::FeedRequest* request,
                                     grpc::ServerWriter<v1::FeedBatch>* writer) {
  grpc::Status status =
      authorizer_.check_reader(*context, CertificateRole::kClient, request->partition_prefix()).status;
  if (status.ok()) status = check_feed_cluster(*request, cluster_id_);
  if (!status.ok()) return status;
  v1::FeedBatch batch;
  for (std::string& address : list_servers()) batch.add_server_addresses(std::move(address));
  if (batch.server_addresses().empty()) {
    return {grpc::StatusCode::UNAVAILABLE,
            "no archiver serves the change feed; run `tideline archiver`, or `tideline cluster up --archive "
            "URL`"};
  }
  // The call then never waits for a caller that does not read.
  writer->WriteLast(batch, {});
  return grpc::Status::OK;
}

}  // namespace tideline
