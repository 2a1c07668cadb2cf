// What the log holds for each shard, and where. Recovery and the writer build it from the same frames.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>

#include "storage/log/log_format.h"

namespace tideline {

struct EpochLocation {
  // The low 32 bits of the segment's number.
  uint32_t segment = 0;
  // The extent and the checksum of the encoded LogRecord.
  uint32_t offset = 0;
  uint32_t size = 0;
  uint32_t checksum = 0;
};

// Consecutive epochs of one shard.
struct EpochRange {
  EpochIndex last_index = 0;
  // The locations of the epochs that end with last_index.
  std::deque<EpochLocation> locations;

  EpochIndex get_first_index() const { return last_index + 1 - locations.size(); }
  // Returns null if the log does not have the epoch.
  const EpochLocation* find_location(EpochIndex index) const {
    return index >= get_first_index() && index <= last_index ? &locations[index - get_first_index()]
                                                             : nullptr;
  }
};

struct DiscardedEpochs : EpochRange {
  LogEnd get_end() const { return {last_term, last_index}; }

  Term last_term = 0;
};

struct ShardLog : EpochRange {
  // The log may have no epoch behind a snapshot, and after a migration no term.
  bool is_end_known() const { return last_index > 0 ? last_term != 0 : vote_state.min_log_end.term != 0; }
  // Returns the bound of a replica that discards these epochs.
  LogEnd get_bound_after_discard() const {
    return std::max(vote_state.min_log_end, LogEnd{last_term, last_index});
  }

  VoteState vote_state;
  // The node had a replica at the start. Recovery discards the epochs of the other shards.
  bool had_replica = false;
  // That of epoch last_index, or 0 if it is unknown.
  Term last_term = 0;
  // The epochs that a kDiscardEpochs has removed, until the log reaches their end again or a new incarnation
  // is admitted. Another replica may lack them.
  DiscardedEpochs discarded_epochs;
  // The number of the last segment with an epoch that a kDiscardEpochs has removed, or 0.
  uint64_t last_discarded_segment = 0;
  // The store's durable checkpoint. Later epochs must be kept.
  EpochIndex checkpoint_index = 0;
  // The last snapshot that the store installed. Epochs up to it may be from a discarded history.
  EpochIndex snapshot_index = 0;
  // The last_index when a checkpoint was last requested to keep the pace.
  EpochIndex paced_index = 0;
  // Records written since the log was opened.
  uint64_t synced_record_count = 0;
};

struct Segment {
  uint64_t number = 0;
  uint64_t salt = 0;
  // The total size of the earlier segments, since the log was opened.
  uint64_t start_position = 0;
  // The offset after the last frame.
  uint64_t end_offset = 0;
};

struct LogIndex {
  // Has an entry for every shard of the topology at the start, and for each that a record has named.
  std::map<ShardId, ShardLog> shards;
  // Consecutive, oldest first.
  std::deque<Segment> segments;
  LogSequence sequence = 0;
  IncarnationList incarnations;
  // The recovery has found a damaged or missing segment.
  bool was_damaged = false;

  void add_segment(uint64_t number, uint64_t salt, uint64_t end_offset);
  // Adds the records of the next frame of the last segment, and passes each to `on_record`.
  // `directory` is that of the segments.
  void add_frame(const Path& directory, const Frame& frame,
                 absl::FunctionRef<void(const LogRecord&)> on_record);
  // Returns the number of the removed segment.
  uint64_t remove_oldest_segment();

  const Segment& get_segment(const EpochLocation& location) const;
  uint64_t get_end_position() const;
  // The bytes written after `location`.
  uint64_t get_distance_to_end(const EpochLocation& location) const;
  uint64_t get_retained_bytes() const { return get_end_position() - segments.front().start_position; }
  size_t get_memory_bytes() const;
  // True if the oldest segment has an epoch that no checkpoint covers, or is still being written.
  bool is_oldest_segment_pinned() const;
  SegmentHeader make_next_segment_header() const;
};

}  // namespace tideline
