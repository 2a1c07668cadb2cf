// The protocol's state in data directory versions 2 to 4: epoch headers, checkpoint metadata, vote states and
// the node record.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "model/ids.h"

namespace tideline::legacy {

// Epoch payloads and checkpoint metadata start with their record format.
constexpr bool is_released_record_format(uint32_t version) { return version >= 2 && version <= 4; }

struct EpochHeader {
  uint32_t format_version = 0;
  Term previous_term = 0;
  EpochIndex durable_index = 0;
  uint32_t expanded_size = 0;
  uint8_t packing_number = 0;
  // Nonzero only in the first epoch of a term, from format 4 on.
  uint32_t term_id = 0;

  void visit_fields(auto& visit) {
    visit(format_version, previous_term, durable_index, expanded_size);
    if (format_version >= 3) visit(packing_number);
    if (format_version >= 4) visit(term_id);
  }
};

struct LogPosition {
  Term term = 0;
  EpochIndex index = 0;

  TIDELINE_FIELDS(term, index)
};

struct OpenRecord {
  uint64_t id = 0;
  std::string_view record;
  // The prepare that a writes record has closed, or empty.
  std::string_view prepare;
  // 0 in format 2.
  uint64_t preceding_clock = 0;
};

struct CheckpointMetadata {
  // The last epoch of each term. It is not empty.
  std::vector<LogPosition> term_ends;
  // One for each term. They are 0 before format 4.
  std::vector<uint32_t> term_ids;
  uint64_t next_record_id = 0;
  uint64_t clock = 0;
  std::string_view unpacking_state;
  std::vector<OpenRecord> open_records;
};

// The result points into `bytes`.
std::optional<CheckpointMetadata> decode_checkpoint_metadata(std::string_view bytes);

struct VoteState {
  Term term = 0;
  NodeId voted_for = kNoNode;
  uint64_t recovered_start = 0;
  // Versions 2 and 3 lack these two fields.
  uint64_t verified_continuity_id = 0;
  LogPosition min_log_end;

  // As recovered_start: the replica may have lost unknown votes and epochs.
  static constexpr uint64_t kDamaged = UINT64_MAX;
  // As verified_continuity_id: the local witness has shown that the log lacks syncs.
  static constexpr uint64_t kRolledBack = UINT64_MAX;

  TIDELINE_FIELDS(term, voted_for, recovered_start, verified_continuity_id, min_log_end)
};

// The fields with which versions 1 and 2 of the node record start.
struct NodeRecordHeader {
  uint32_t format_version = 0;
  uint64_t start_count = 0;
  // A replica with a lower VoteState::recovered_start is recovering.
  uint64_t recovery_start = 0;

  TIDELINE_FIELDS(format_version, start_count, recovery_start)
};

// Returns zeros if `record` is malformed.
NodeRecordHeader decode_node_record_header(std::string_view record);

}  // namespace tideline::legacy
