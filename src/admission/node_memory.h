// The bounds on the work in flight that all workers of a node share. See journal/decisions/memory-budget.md.
#pragma once

#include "admission/catch_up_space.h"
#include "admission/large_send.h"
#include "admission/memory_pool.h"
#include "admission/overdraft_queue.h"
#include "model/topology.h"

namespace tideline {

struct NodeMemoryLimits {
  // Up to this backlog, a replica needs no capacity in a pool, so other shards cannot block it.
  size_t guaranteed_replica_bytes = MemoryPool::kUnlimitedBytes;
  // The unapplied and waiting work of all leaders.
  size_t leader_bytes = MemoryPool::kUnlimitedBytes;
  // The durable but unapplied epochs of all followers.
  size_t follower_bytes = MemoryPool::kUnlimitedBytes;
  // Unacknowledged packets: those with epochs, and those with requests and results.
  size_t epoch_packet_bytes = MemoryPool::kUnlimitedBytes;
  size_t control_packet_bytes = MemoryPool::kUnlimitedBytes;
  // The packets of Lane::kBulk, and the chunks that a snapshot's receiver has requested. With 0, they count
  // towards epoch_packet_bytes.
  size_t bulk_packet_bytes = 0;
  // A leader sends a larger epoch only once its own log has synced it.
  size_t unsynced_epoch_bytes = MemoryPool::kUnlimitedBytes;
  // Large results that the gateways keep until they are confirmed.
  size_t retained_result_bytes = size_t{128} << 20;
  // Large results of cross-shard writes, until the shards that store them under the request id have done so.
  size_t write_result_bytes = MemoryPool::kUnlimitedBytes;
  // Snapshot reads that wait or run, with their results so far.
  size_t snapshot_read_bytes = size_t{128} << 20;
  // The values and scanned rows that leaders have loaded from their stores.
  size_t loaded_value_bytes = MemoryPool::kUnlimitedBytes;
  // A piece may always load results that have about this size together.
  size_t guaranteed_load_bytes = size_t{4} << 10;
  // Per worker: messages that wait for a shard to have a leader.
  size_t held_message_bytes = size_t{64} << 20;
  // Only a larger packet counts against a pool.
  size_t uncharged_packet_bytes = size_t{64} << 10;
  // A larger packet takes no further message, so it is never copied to grow.
  size_t open_packet_bytes = size_t{256} << 10;
  // The values that the appends of one transaction produce on the shards of one home node. Beyond this, it
  // may be rejected.
  size_t appended_bytes = MemoryPool::kUnlimitedBytes;
  // The same on all shards that any one node of the cluster stores. The origin divides it among the homes.
  size_t stored_appended_bytes = MemoryPool::kUnlimitedBytes;
};

struct NodeMemory {
  explicit NodeMemory(const NodeMemoryLimits& limits)
      : leaders(limits.leader_bytes, kMaxShardCount),
        followers(limits.follower_bytes, kMaxShardCount),
        retained_results(limits.retained_result_bytes, kMaxShardCount),
        write_results(limits.write_result_bytes, kMaxShardCount),
        // The last holder stands for the gateways.
        snapshot_reads(limits.snapshot_read_bytes, kMaxShardCount + 1),
        loaded_values(limits.loaded_value_bytes, kMaxShardCount),
        epoch_packets(limits.epoch_packet_bytes, kMaxNodeCount),
        control_packets(limits.control_packet_bytes, kMaxNodeCount),
        separate_bulk_packets(limits.bulk_packet_bytes, kMaxNodeCount),
        bulk_packets(limits.bulk_packet_bytes > 0 ? separate_bulk_packets : epoch_packets) {}

  // The holders are shards.
  MemoryPool leaders;
  MemoryPool followers;
  MemoryPool retained_results;
  MemoryPool write_results;
  MemoryPool snapshot_reads;
  MemoryPool loaded_values;
  OverdraftQueue load_overdrafts;
  LargeSend large_send;
  // The holders are the receiving nodes.
  MemoryPool epoch_packets;
  MemoryPool control_packets;
  MemoryPool separate_bulk_packets;
  MemoryPool& bulk_packets;
  CatchUpSpace catch_up_space;
  // The open records of all replicas, which have yet to reach a write buffer. It only counts them.
  MemoryPool open_records{MemoryPool::kUnlimitedBytes};
  // The replicas that are cut off from their shards. While there is one, all stores retain earlier versions.
  std::atomic<int> stalled_replica_count = 0;
};

}  // namespace tideline
