// The messages from which a worker learns which log positions are durable, and which are lost.
#pragma once

#include <absl/container/inlined_vector.h>

#include "protocol/durability/tracker.h"
#include "protocol/messages/schema.h"

namespace tideline {

// The sender has synced these positions, each in its replica's current term.
struct Publications {
  static constexpr MessageSchema kSchema{16, Route::kAllWorkers, Lane::kControl, Relay::kNever, kVersion5};

  absl::InlinedVector<Position, 32> positions;
  TIDELINE_FIELDS(positions)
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

using DurabilityMessages = MessageList<Publications, CutAnnouncement, CutRequest>;

}  // namespace tideline
