// The messages from which a worker learns which log positions are durable, and which are lost.
#pragma once

#include <absl/container/inlined_vector.h>

#include "protocol/durability/tracker.h"
#include "protocol/messages/schema.h"

namespace tideline {

// The sender has synced these positions, each in its replica's current term.
struct Publications {
  static constexpr MessageSchema kSchema{16, Route::kAllWorkers, Lane::kControl, Relay::kNever, kVersion5};

  // The sender's topology may have shards that the receiver has yet to learn of.
  bool is_valid() const {
    return std::ranges::all_of(entries, [](const Publication& entry) {
      return entry.position.shard < kMaxShardCount && entry.slot < kVoterCount;
    });
  }

  absl::InlinedVector<Publication, 32> entries;
  TIDELINE_FIELDS(entries)
};

// The sender has transactions, and so needs the publications of all shards. It repeats this with every
// heartbeat.
struct PublicationDemand {
  static constexpr MessageSchema kSchema{23, Route::kAllWorkers, Lane::kControl, Relay::kNever, kVersion5};

  void visit_fields(auto& /*visit*/) {}
};

struct CutAnnouncement {
  static constexpr MessageSchema kSchema{17, Route::kAllWorkers, Lane::kControl, Relay::kAllowed, kVersion5};

  ShardId shard = 0;
  CutTable table;
  bool is_final = false;
  TIDELINE_FIELDS(shard, table, is_final)
};

struct CutRequest {
  static constexpr MessageSchema kSchema{18, Route::kReplica, Lane::kControl, Relay::kAllowed, kVersion5};

  void visit_fields(auto& /*visit*/) {}
};

// From a candidate to every node, with or without a replica. See ElectionVeto.
struct WatermarkQuery {
  static constexpr MessageSchema kSchema{19, Route::kReplica, Lane::kControl, Relay::kAllowed, kVersion5};

  void visit_fields(auto& /*visit*/) {}
};

struct WatermarkReply {
  static constexpr MessageSchema kSchema{20, Route::kReplica, Lane::kControl, Relay::kAllowed, kVersion5};

  // The last position that the sender knows to be durable.
  LogEnd watermark;
  TIDELINE_FIELDS(watermark)
};

using DurabilityMessages =
    MessageList<Publications, CutAnnouncement, CutRequest, WatermarkQuery, WatermarkReply, PublicationDemand>;

}  // namespace tideline
