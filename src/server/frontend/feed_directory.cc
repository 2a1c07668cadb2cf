#include "server/frontend/feed_directory.h"

#include <fmt/format.h>

#include "base/clock.h"
#include "config/address.h"
#include "server/frontend/authorization.h"
#include "server/runtime/peer_exchange.h"

namespace tideline {

grpc::Status check_feed_cluster(const v1::FeedRequest& request, const std::string& cluster_id) {
  if (request.cluster_id().empty() || request.cluster_id() == cluster_id) return grpc::Status::OK;
  return {grpc::StatusCode::UNAVAILABLE,
          fmt::format("the server belongs to cluster {}, not {:.64}", cluster_id, request.cluster_id())};
}

FeedDirectory::FeedDirectory(std::string cluster_id, Authorizer& authorizer, FeedServers& servers,
                             PeerExchange& peer_exchange)
    : cluster_id_(std::move(cluster_id)),
      authorizer_(authorizer),
      servers_(servers),
      peer_exchange_(peer_exchange) {}

grpc::Status FeedDirectory::add_server(const v1::AnnounceFeedRequest& request) {
  const bool serves_feed = request.location().empty();
  const std::string& address = serves_feed ? request.address() : request.location();
  if (request.cluster_id() != cluster_id_ || address.size() > FeedServers::kMaxAddressBytes ||
      (serves_feed && !parse_address(address))) {
    return {grpc::StatusCode::INVALID_ARGUMENT,
            fmt::format("expected the cluster_id {}, and an address as HOST:PORT of at most {} bytes",
                        cluster_id_, FeedServers::kMaxAddressBytes)};
  }
  servers_.add_announcement(
      address, {read_monotonic_clock(), request.is_local(), request.has_failed_access_reload(), serves_feed});
  return grpc::Status::OK;
}

grpc::Status FeedDirectory::ReadFeed(grpc::ServerContext* context, const v1::FeedRequest* request,
                                     grpc::ServerWriter<v1::FeedBatch>* writer) {
  grpc::Status status =
      authorizer_.check_reader(*context, CertificateRole::kClient, request->partition_prefix()).status;
  if (status.ok()) status = check_feed_cluster(*request, cluster_id_);
  if (!status.ok()) return status;
  v1::FeedBatch batch;
  for (std::string& address : servers_.list_addresses(read_monotonic_clock()))
    batch.add_server_addresses(std::move(address));
  if (batch.server_addresses().empty()) {
    return {grpc::StatusCode::UNAVAILABLE,
            "no archiver serves the change feed; run `tideline archiver`, or `tideline cluster up --archive "
            "URL`"};
  }
  const FeedClockReading reading = peer_exchange_.read_feed_clock();
  batch.set_node_time(reading.node_time);
  for (const auto& [age, size] : reading.clock_steps) {
    v1::ClockStep& step = *batch.add_clock_steps();
    step.set_age(age.count());
    step.set_size(size.count());
  }
  if (batch.node_time() == 0 && request->cursor().empty() && !request->from_oldest() &&
      request->start_time() == 0) {
    return {grpc::StatusCode::UNAVAILABLE,
            "the node does not hear a majority of sites, so it cannot start a feed without a cursor"};
  }
  // The call then never waits for a caller that does not read.
  writer->WriteLast(batch, {});
  return grpc::Status::OK;
}

}  // namespace tideline
