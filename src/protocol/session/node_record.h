// What a node persists about its own starts, and about every other node as its witness.
#pragma once

#include <compare>
#include <vector>

#include "base/codec.h"
#include "ports/log.h"

namespace tideline {

constexpr uint32_t kNodeRecordVersion = 1;

// Identifies one process of a node. The nonce tells apart two starts that chose the same count.
struct StartIdentity {
  uint64_t start_count = 0;
  uint64_t nonce = 0;

  bool operator==(const StartIdentity&) const = default;
  TIDELINE_FIELDS(start_count, nonce)
};

// How far a node's disk has advanced. Every vote and publication follows a sync of the node's one log, so a
// disk is stale exactly if a witness has seen greater progress than it has.
struct DiskProgress {
  uint64_t start_count = 0;
  LogSequence synced_sequence = 0;

  auto operator<=>(const DiskProgress&) const = default;
  TIDELINE_FIELDS(start_count, synced_sequence)
};

struct WitnessRecord {
  // The highest registered start. Frames of other starts are ignored.
  StartIdentity identity;
  DiskProgress progress;
  // False from the loss of the witness's own disk until it sees the node running again.
  bool is_complete = false;

  TIDELINE_FIELDS(identity, progress, is_complete)
};

struct NodeRecord {
  uint32_t format_version = kNodeRecordVersion;
  // As in NodeStart, for the last start that passed its registration. An empty disk has start_count 0 and
  // recovery_start 1.
  uint64_t start_count = 0;
  uint64_t recovery_start = 0;
  // Indexed by NodeId.
  std::vector<WitnessRecord> witnessed;

  TIDELINE_FIELDS(format_version, start_count, recovery_start, witnessed)
};

}  // namespace tideline
