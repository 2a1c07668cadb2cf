// What a node persists about its own starts, and about every other node as its witness.
#pragma once

#include <compare>
#include <optional>
#include <vector>

#include "base/codec.h"
#include "ports/log.h"

namespace tideline {

constexpr uint32_t kNodeRecordVersion = 2;

// Identifies one process of a node. The nonce tells apart two starts that chose the same count.
struct StartIdentity {
  uint64_t start_count = 0;
  uint64_t nonce = 0;

  bool operator==(const StartIdentity&) const = default;
  TIDELINE_FIELDS(start_count, nonce)
};

// How far a node's disk has advanced. Every vote and publication follows a sync of the node's one log, so a
// disk is stale if a witness has seen greater progress than it has.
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
  // That of the start that made `progress`, or 0 if it is unknown.
  uint64_t progress_nonce = 0;
  // The node runs on a disk that lacks progress which this witness had seen.
  bool is_rolled_back = false;

  TIDELINE_FIELDS(identity, progress, progress_nonce, is_rolled_back)
};

// A start whose writes are on the node's disk.
struct PastStart {
  // The nonce is 0 if it is unknown.
  StartIdentity identity;
  // The log's sequence at the next start.
  LogSequence end_sequence = UINT64_MAX;

  TIDELINE_FIELDS(identity, end_sequence)
};

// What a node tells its witnesses about its disk.
struct StartHistory {
  // The last starts since the disk was last found empty or stale, oldest first.
  std::vector<PastStart> starts;
  // Sites that an operator has waived, and that have not seen this node since.
  std::vector<SiteId> waived_sites;

  // Ends the last start at `sequence`, and adds the next one.
  void add_start(const StartIdentity& identity, LogSequence sequence);
  // False if the progress in `record` is in this history, or precedes it.
  bool lacks_progress(const WitnessRecord& record) const;

  TIDELINE_FIELDS(starts, waived_sites)
};

struct NodeRecord {
  uint32_t format_version = kNodeRecordVersion;
  // As in NodeStart, for the last start that passed its registration. An empty disk has start_count 0 and
  // recovery_start 1.
  uint64_t start_count = 0;
  uint64_t recovery_start = 0;
  // Indexed by NodeId. The node's own entry has only the identity of its last start that a witness has
  // objected to, whose nonce changes the continuity id.
  std::vector<WitnessRecord> witnessed;
  StartHistory history;

  TIDELINE_FIELDS(format_version, start_count, recovery_start, witnessed, history)
};

// Converts a record of version 1. Returns none if `bytes` is malformed or has an unknown version.
std::optional<NodeRecord> decode_node_record(std::string_view bytes);

}  // namespace tideline
