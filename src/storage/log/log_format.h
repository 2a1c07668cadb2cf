// The bytes of log segments, as src/storage/README.md describes them.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "ports/log.h"
#include "storage/io/file_owner.h"

namespace tideline {

class DirectReader;

// A frame is the unit of one write and one sync. It starts at a page boundary, so that a write never touches
// a page of an earlier frame.
struct FrameHeader {
  // Covers the rest of the header and the body.
  uint32_t checksum = 0;
  uint32_t body_size = 0;
  // Random for each segment. It distinguishes frames from stale frames of a recycled file and from user data.
  uint64_t salt = 0;
  uint64_t offset = 0;
  // The sequence of the last batch in this frame or before it.
  LogSequence sequence = 0;
};

struct Frame {
  FrameHeader header;
  std::string_view body;
};

constexpr size_t get_frame_size(size_t body_size) {
  return round_up_to_page(sizeof(FrameHeader) + body_size);
}

// Completes the frame whose body is at `frame + sizeof(FrameHeader)`, and returns its padded bytes.
std::string_view seal_frame(char* frame, FrameHeader header);
// Returns the frame at `offset` of `segment` if it is intact and, if `salt` is given, has that salt.
std::optional<Frame> parse_frame(std::string_view segment, size_t offset, std::optional<uint64_t> salt);
// It is not verified, and is zero beyond the end of the file.
FrameHeader read_frame_header(DirectReader& reader, uint64_t offset);
// Returns the frame at `offset` of the file at `path`, valid until the next read. Throws corruption unless it
// is intact, ends by `end_offset` and, if `salt` is given, has that salt.
Frame read_frame(DirectReader& reader, const Path& path, uint64_t offset, uint64_t end_offset,
                 std::optional<uint64_t> salt);
// Reads the frames before `end_offset` from the disk, and throws corruption if one is invalid. Passes the
// size of each to `on_read`.
void verify_segment(FileSystem& file_system, const Path& path, uint64_t end_offset,
                    absl::FunctionRef<void(size_t)> on_read);

struct ShardSummary {
  ShardId shard = 0;
  VoteState vote_state;
  EpochIndex last_index = 0;
  // 0 if it is unknown.
  Term last_term = 0;

  TIDELINE_FIELDS(shard, vote_state, last_index, last_term)
};

// The body of a segment's first frame.
struct SegmentHeader {
  uint32_t format_version = 0;
  uint64_t number = 0;
  // The offset at which the frames of segment `number - 1` end.
  uint64_t previous_end_offset = 0;
  // The state after all earlier segments.
  std::vector<ShardSummary> shards;
  // That of segment `number - 1`.
  uint64_t previous_salt = 0;
  DirectoryIdentity owner;
  // See FileOwner. It is 0 in the segment of a new log.
  uint64_t start_id = 0;
  // The last one has written the segment.
  IncarnationList incarnations;

  TIDELINE_FIELDS(format_version, number, previous_end_offset, shards, previous_salt, owner, start_id,
                  incarnations)
};

enum class LogRecordKind : uint8_t {
  kEpoch,
  kDiscardEpochs,
  kVoteState,
  kLast = kVoteState,
};

// The body of every other frame is a concatenation of records.
struct LogRecord {
  LogRecordKind kind = LogRecordKind::kEpoch;
  ShardId shard = 0;
  EpochIndex index = 0;
  Term term = 0;
  std::string_view payload;
  VoteState vote_state;

  void visit_fields(auto& visit) {
    visit(kind, shard);
    if (kind == LogRecordKind::kEpoch) visit(index, term, payload);
    if (kind == LogRecordKind::kVoteState) visit(vote_state);
  }
  bool has_vote_state() const { return kind == LogRecordKind::kVoteState; }
  Epoch copy_epoch() const { return {index, term, std::make_shared<const std::string>(payload)}; }
};

Path get_segment_path(const Path& directory, uint64_t number);
// Returns the numbers of the segments in `directory`, in ascending order.
std::vector<uint64_t> list_segments(const Path& directory);

}  // namespace tideline
