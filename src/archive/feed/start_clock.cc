#include "archive/feed/start_clock.h"

#include "admin/admin_rpc.h"
#include "archive/log/replica_client.h"
#include "base/clock.h"
#include "protocol/session/clock_guard.h"
#include "tideline/v1/feed.grpc.pb.h"

namespace tideline::archive {
namespace {

constexpr Duration kNodeTimeTimeout = std::chrono::seconds(1);

// Returns 0 if no replica of shard 0 sends its FeedBatch.node_time.
uint64_t read_node_time(const ReplicaClient& client) {
  const auto credentials = client.get_credentials().channel_credentials;
  for (const NodeId node : client.put_unresponsive_last(client.list_replicas(0))) {
    const std::string address = client.get_config()->nodes[node].client.advertised.to_string();
    v1::Feed::Stub stub(create_admin_channel(address, credentials));
    grpc::ClientContext context;
    context.set_deadline(std::chrono::system_clock::now() + kNodeTimeTimeout);
    v1::FeedBatch batch;
    if (stub.ReadFeed(&context, {})->Read(&batch) && batch.node_time() != 0) return batch.node_time();
  }
  return 0;
}

// Returns a lower bound of how far `present_clock` is ahead of the time, as it is after a corrected jump of
// most clocks. This machine's clock may be wrong, so it only spares the call to a node.
uint64_t measure_clock_lead(const ReplicaClient& client, uint64_t present_clock) {
  const Duration min_time = Duration(present_clock) - kMaxClockError;
  if (read_wall_clock() >= min_time) return 0;
  const Duration node_time(read_node_time(client));
  return node_time == Duration(0) ? 0 : std::max(min_time - node_time, Duration(0)).count();
}

}  // namespace

uint64_t find_start_clock(const ReplicaClient& client, uint64_t start_time, uint64_t present_clock) {
  if (start_time == 0 || start_time >= present_clock) return present_clock;
  return std::min(start_time + measure_clock_lead(client, present_clock), present_clock);
}

}  // namespace tideline::archive
