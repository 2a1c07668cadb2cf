#include "server/runtime/memory_plan.h"

#include <algorithm>

#include "model/limits.h"
#include "storage/memory_budget.h"

namespace tideline {
namespace {

// Libraries, thread stacks and the allocator's free memory.
constexpr uint64_t kFixedBytes = uint64_t{48} << 20;
// Enough for the copies of the largest transactions, on a node that is their gateway, leader and follower.
constexpr uint64_t kMinReservedBytes = uint64_t{224} << 20;
// After a burst of small transactions, the allocator's partly used pages hold up to 100 MiB. The reserve of a
// smaller budget than this cannot absorb that, so its storage gives up an eighth of the difference.
constexpr uint64_t kMinUnfragmentedBudgetBytes = uint64_t{1} << 30;
// Enough for a healthy node at full load.
constexpr uint64_t kAmpleReservedBytes = uint64_t{768} << 20;
// Each pool can exceed its limit by one transaction, and a thread copies the one that it works on.
constexpr uint64_t kHeadroomBytes = 24 * kMaxTransactionBytes;
constexpr uint64_t kMinInFlightBytes = uint64_t{32} << 20;
// The write buffers of many replicas may exceed their share by this and a tenth of the budget.
constexpr uint64_t kMinExtraWriteBufferBytes = uint64_t{16} << 20;
// A node holds this many copies of the appended values on its shards.
constexpr uint64_t kAppendCopyCount = 3;
// Every budget admits the largest appends on two shards of a home.
constexpr uint64_t kMinAppendedBytes = 2 * kMaxAppendedBytes;
// The copies of that transaction's own request.
constexpr uint64_t kAppendHeadroomBytes = 4 * kMaxTransactionBytes;
// Holds the largest epoch: the appends and the puts of one transaction on one shard.
constexpr uint64_t kMinPacketBacklogBytes = kMaxAppendedBytes + 2 * kMaxTransactionBytes;
// A snapshot or a catch-up moves at most half of its pool in one round trip. So they get their own pool, from
// the budget beyond the first constant, if that of the epochs is smaller.
constexpr uint64_t kMaxBudgetWithoutBulkBytes = uint64_t{256} << 20;
constexpr uint64_t kMaxBulkPacketBytes = uint64_t{64} << 20;
constexpr uint64_t kMinGrpcBytes = 2 * kMaxRequestMessageBytes;
constexpr uint64_t kMaxGrpcBytes = uint64_t{1} << 30;
// The front end and the gateway use a quarter of this for each send, beside its request and results.
constexpr uint64_t kInFlightBytesPerSend = 4000;
// An open stream and its connection use a fraction of this.
constexpr uint64_t kBudgetBytesPerStream = uint64_t{256} << 10;
constexpr uint64_t kMinStreamLimit = 4096;
// The HugePageHeap keeps the memory of its peak, for which a smaller budget has no slack.
constexpr uint64_t kMinHugePageBudgetBytes = uint64_t{4} << 30;
constexpr uint64_t kMaxHugePageBytes = uint64_t{1} << 30;

uint64_t subtract_saturating(uint64_t minuend, uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

void lower_limit(size_t& limit, size_t max_value) { limit = std::min(limit, max_value); }

}  // namespace

MemoryPlan::MemoryPlan(uint64_t budget_bytes)
    : budget_bytes_(budget_bytes),
      reserved_bytes_(std::min({std::max(kFixedBytes + budget_bytes / 2, kMinReservedBytes),
                                std::max(kAmpleReservedBytes, budget_bytes / 4),
                                budget_bytes - MemoryBudget::kMinTotalBytes})),
      in_flight_bytes_(std::max(subtract_saturating(reserved_bytes_, kFixedBytes), kMinInFlightBytes)),
      pooled_bytes_(std::max(subtract_saturating(in_flight_bytes_, kHeadroomBytes), kMinInFlightBytes)) {}

uint64_t MemoryPlan::get_storage_bytes() const {
  const uint64_t fragmented_bytes = subtract_saturating(kMinUnfragmentedBudgetBytes, budget_bytes_) / 8;
  return std::max<uint64_t>(subtract_saturating(budget_bytes_ - reserved_bytes_, fragmented_bytes),
                            MemoryBudget::kMinTotalBytes);
}

uint64_t MemoryPlan::get_grpc_bytes() const {
  return std::clamp(budget_bytes_ / 8, kMinGrpcBytes, kMaxGrpcBytes);
}

size_t MemoryPlan::get_max_replica_count() const {
  const uint64_t extra_bytes = kMinExtraWriteBufferBytes + budget_bytes_ / 10;
  return (MemoryBudget(budget_bytes_ - reserved_bytes_).write_buffers + extra_bytes) /
         MemoryBudget::kMinWriteBufferBytesPerReplica;
}

uint64_t MemoryPlan::get_free_block_bytes() const { return pooled_bytes_ / 8; }

uint64_t MemoryPlan::get_huge_page_bytes() const {
  return budget_bytes_ < kMinHugePageBudgetBytes ? 0 : std::min(budget_bytes_ / 16, kMaxHugePageBytes);
}

uint64_t MemoryPlan::get_stored_appended_bytes() const {
  // The libraries assume that the appends of one shard's limit are never rejected for their sum.
  return std::max((in_flight_bytes_ - kAppendHeadroomBytes) / kAppendCopyCount, kMaxAppendedBytes);
}

ProtocolOptions MemoryPlan::limit_options(ProtocolOptions options, size_t replica_count,
                                          size_t worker_count) const {
  replica_count = std::max<size_t>(replica_count, 1);
  const size_t replica_bytes = in_flight_bytes_ / replica_count;
  // The pools bound the sum of the first two limits over all shards.
  lower_limit(options.max_unconfirmed_bytes, std::max(replica_bytes, kMaxTransactionBytes));
  lower_limit(options.max_in_flight_bytes, std::max(replica_bytes, kMaxTransactionBytes) / 2);
  lower_limit(options.max_cached_epoch_bytes, replica_bytes / 4);

  NodeMemoryLimits& limits = options.memory_limits;
  limits.leader_bytes = limits.follower_bytes = pooled_bytes_ / 4;
  limits.epoch_packet_bytes = pooled_bytes_ / 8;
  const uint64_t bulk_bytes =
      std::min(subtract_saturating(budget_bytes_, kMaxBudgetWithoutBulkBytes) / 8, kMaxBulkPacketBytes);
  if (bulk_bytes > limits.epoch_packet_bytes) limits.bulk_packet_bytes = bulk_bytes;
  limits.unsynced_epoch_bytes = std::max(in_flight_bytes_ / 8, 2 * kMaxTransactionBytes);
  limits.control_packet_bytes = limits.retained_result_bytes = pooled_bytes_ / 8;
  // The shard that stores such results holds several copies, and may get them from every node.
  limits.write_result_bytes = pooled_bytes_ / 16;
  limits.snapshot_read_bytes = limits.loaded_value_bytes = pooled_bytes_ / 8;
  limits.guaranteed_replica_bytes = limits.leader_bytes / replica_count;
  // A node stores the shards of three homes on average.
  limits.appended_bytes = std::max(in_flight_bytes_ / kAppendCopyCount / kReplicaCount, kMinAppendedBytes);
  lower_limit(limits.held_message_bytes, in_flight_bytes_ / 8 / worker_count);
  lower_limit(options.queue_limits.max_bytes, pooled_bytes_ / 4 / worker_count);
  return options;
}

ServerLimits MemoryPlan::limit_frontend(ServerLimits limits) const {
  lower_limit(limits.node_in_flight.send_count, in_flight_bytes_ / kInFlightBytesPerSend);
  lower_limit(limits.node_in_flight.bytes, in_flight_bytes_ / 8);
  lower_limit(limits.max_stream_count, std::max(budget_bytes_ / kBudgetBytesPerStream, kMinStreamLimit));
  lower_limit(limits.large_request_bytes, pooled_bytes_ / 8);
  // One stream, with its last answer beyond its limit, must not make the node short of buffers.
  const size_t buffer_bytes = std::max(in_flight_bytes_ / 8, 2 * kMaxResultBytes);
  const size_t stream_bytes = (buffer_bytes - kMaxResultBytes) / 2;
  lower_limit(limits.node_buffer_bytes, buffer_bytes);
  lower_limit(limits.stream_buffer_bytes, stream_bytes);
  // A stream gets each result twice.
  lower_limit(limits.stream_in_flight.result_bytes, stream_bytes / 2);
  lower_limit(limits.packet_backlog_bytes, std::max(in_flight_bytes_ / 8, kMinPacketBacklogBytes));
  return limits;
}

uint64_t compute_append_limit(const ClusterConfig& config, const Topology& topology, NodeId own_node) {
  uint64_t limit_bytes = MemoryPool::kUnlimitedBytes;
  for (const Topology::Shard& shard : topology.shards) {
    for (const NodeId node : shard.replicas) {
      const MemoryPlan plan(
          config.nodes[node < config.nodes.size() ? node : own_node].resources.memory_budget_bytes);
      limit_bytes = std::min(limit_bytes, plan.get_stored_appended_bytes());
    }
  }
  return limit_bytes;
}

}  // namespace tideline
