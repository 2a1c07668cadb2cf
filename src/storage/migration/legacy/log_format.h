// The log segments of data directory versions 2 to 4. Their frames are those of the current version.
#pragma once

#include "storage/migration/legacy/envelope.h"
#include "storage/migration/legacy/protocol_state.h"

namespace tideline::legacy {

struct ShardSummary {
  ShardId shard = 0;
  VoteState vote_state;
  // The term is 0 if it is unknown.
  LogPosition last_epoch;

  // The fields of versions 2 and 3. SegmentHeader appends the others.
  TIDELINE_FIELDS(shard, vote_state.term, vote_state.voted_for, vote_state.recovered_start, last_epoch.index)
};

struct SegmentHeader {
  uint32_t format_version = 0;
  uint64_t number = 0;
  uint64_t previous_end_offset = 0;
  std::vector<ShardSummary> shards;
  uint64_t previous_salt = 0;
  Identity owner;
  uint64_t start_id = 0;

  bool has_owner() const { return format_version >= kOwnerVersion; }
  void visit_fields(auto& visit) {
    visit(format_version, number, previous_end_offset, shards);
    if (!has_owner()) return;
    visit(previous_salt, owner, start_id);
    for (auto& [shard, vote_state, last_epoch] : shards)
      visit(vote_state.verified_continuity_id, vote_state.min_log_end, last_epoch.term);
  }
};

struct LogRecord {
  enum class Kind : uint8_t {
    kEpoch,
    kVersionThreeVoteState,
    kDiscardEpochs,
    kVoteState,
    kLast = kVoteState
  };

  Kind kind = Kind::kEpoch;
  ShardId shard = 0;
  LogPosition position;
  std::string_view payload;
  VoteState vote_state;

  void visit_fields(auto& visit) {
    visit(kind, shard);
    if (kind == Kind::kEpoch) visit(position.index, position.term, payload);
    if (kind == Kind::kVersionThreeVoteState)
      visit(vote_state.term, vote_state.voted_for, vote_state.recovered_start);
    if (kind == Kind::kVoteState) visit(vote_state);
  }
};

}  // namespace tideline::legacy
