#include "admin/token_codec_client.h"

#include <fmt/core.h>

#include <thread>

#include "admin/admin_rpc.h"
#include "base/clock.h"
#include "client/stream.h"
#include "tideline/v1/tideline.grpc.pb.h"

namespace tideline {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(2);
constexpr Duration kRetryDelay = std::chrono::milliseconds(100);

}  // namespace

TokenCodec fetch_token_codec(const client::ClientOptions& options) {
  client::ChannelSettings settings = client::make_channel_settings(options.tls);
  const Time deadline = read_monotonic_clock() + options.timeout;
  for (std::string cause;; std::this_thread::sleep_for(kRetryDelay)) {
    for (const std::string& endpoint : options.endpoints) {
      v1::ClusterDescription description;
      const grpc::Status status =
          call_method(client::open_channel({endpoint}, settings), &v1::Tideline::Stub::Describe,
                      v1::DescribeRequest(), description, kCallTimeout);
      if (!status.ok()) {
        cause = fmt::format("{}: {}", endpoint, describe_failure(status));
      } else if (!options.cluster_id.empty() && description.cluster_id() != options.cluster_id) {
        cause = fmt::format("{} belongs to cluster {}", endpoint, description.cluster_id());
      } else if (description.incarnation() == kUnknownIncarnation) {
        cause = fmt::format("{} is starting", endpoint);
      } else {
        return {description.cluster_id(), description.incarnation()};
      }
    }
    if (read_monotonic_clock() >= deadline)
      throw std::runtime_error("no node describes the cluster: " + cause);
  }
}

}  // namespace tideline
