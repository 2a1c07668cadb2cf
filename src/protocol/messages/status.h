// The messages that keep each worker's view of the cluster current.
#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "admission/disk_space.h"
#include "protocol/messages/schema.h"
#include "protocol/records/epoch_format.h"

namespace tideline {

// A leader's heartbeat.
struct LeaderStatus {
  static constexpr MessageSchema kSchema{4, Route::kAllWorkers, Lane::kControl, Relay::kAllowed, kVersion5};

  ShardId shard = 0;
  Term term = 0;
  EpochIndex last_index = 0;
  // The watermark of `term`, or 0.
  EpochIndex durable_index = 0;
  bool is_handing_over = false;
  bool is_lagging = false;
  uint64_t clock = 0;
  TermId term_id = 0;
  // The recent load of the shard.
  uint32_t epoch_bytes_per_second = 0;
  // Those of the leader's latest membership. A node that is listed creates a replica.
  absl::InlinedVector<NodeId, kVoterCount + 1> copies;
  // Membership::list_voter_nodes of it.
  absl::InlinedVector<NodeId, kVoterCount + 1> voters;
  // The epoch of `term` that has that membership, once it is durable, or else 0. It releases the nodes
  // without a copy.
  EpochIndex release_index = 0;
  // The first epoch that some copy lacks, or 0 if that is unknown. See Log::set_catch_up_index.
  EpochIndex catch_up_index = 0;
  // If is_lagging: the age of the oldest epoch that is not durable.
  uint32_t lag_ms = 0;

  static constexpr const char* kFieldNames =
      "shard, term, last_index, durable_index, is_handing_over, is_lagging, clock, term_id, "
      "epoch_bytes_per_second, copies, voters, release_index, catch_up_index";
  void visit_fields(auto& visit) {
    visit(shard, term, last_index, durable_index, is_handing_over, is_lagging, clock, term_id,
          epoch_bytes_per_second, copies, voters, release_index, catch_up_index);
    if (is_lagging && visit.has_version(kVersion6)) visit(lag_ms);
  }
};

// The sender has cast a SuccessorVote, so `node` will very likely lead `term`.
struct SuccessorNotice {
  static constexpr MessageSchema kSchema{15, Route::kAllWorkers, Lane::kControl, Relay::kAllowed, kVersion5};

  ShardId shard = 0;
  Term term = 0;
  NodeId node = 0;
  TIDELINE_FIELDS(shard, term, node)
};

struct HotPartition {
  uint64_t partition_hash = 0;
  uint32_t exact_accesses_per_second = 0;
  bool has_cross_shard_reads = false;
  // Cross-shard reads are frequent, and delay more writers than their own number. They then start in batches.
  bool batches_reads = false;
  TIDELINE_FIELDS(partition_hash, exact_accesses_per_second, has_cross_shard_reads, batches_reads)
};

// Replaces the shard's earlier list.
struct HotPartitionList {
  static constexpr MessageSchema kSchema{5, Route::kAllWorkers, Lane::kControl, Relay::kNever, kVersion5};

  ShardId shard = 0;
  std::vector<HotPartition> partitions;
  TIDELINE_FIELDS(shard, partitions)
};

// The sender repeats this with every heartbeat.
struct DiskStatus {
  static constexpr MessageSchema kSchema{6, Route::kAllWorkers, Lane::kControl, Relay::kAllowed, kVersion5};

  DiskSpace space = DiskSpace::kSufficient;
  TIDELINE_FIELDS(space)
};

// A part of kWholeShare.
using RefusedShare = uint16_t;
constexpr RefusedShare kWholeShare = 1024;
constexpr RefusedShare kMaxRefusedShare = 1008;

// Asks origins to refuse a share of the new sends that have a piece for one of `shards`, until shortly after
// the sender's next heartbeat. See PieceThrottle.
struct PieceLimit {
  static constexpr MessageSchema kSchema{12, Route::kAllWorkers, Lane::kControl, Relay::kAllowed, kVersion5};

  RefusedShare refused_share = 0;
  std::vector<ShardId> shards;
  TIDELINE_FIELDS(refused_share, shards)
};

using StatusMessages = MessageList<LeaderStatus, SuccessorNotice, HotPartitionList, DiskStatus, PieceLimit>;

}  // namespace tideline
