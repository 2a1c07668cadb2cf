#include "storage/log/log_recovery.h"

#include <fcntl.h>

#include "storage/io/checksum.h"
#include "storage/io/storage_error.h"

namespace tideline {
namespace {

// A segment in memory, with a valid header.
struct LoadedSegment {
  AlignedBuffer buffer;
  std::string_view bytes;
  FrameHeader first_frame;
  SegmentHeader header;
};

class LogRecovery {
 public:
  LogRecovery(FileSystem& file_system, const Path& directory, LogIndex& index)
      : file_system_(file_system), directory_(directory), index_(index) {}

  std::map<ShardId, RecoveredLog> recover_shard_logs(SegmentWriter& writer) {
    const std::vector<uint64_t> numbers =
        path_exists(directory_) ? list_segments(directory_) : std::vector<uint64_t>{};
    if (numbers.empty()) throw_corruption("{} has no log segment", directory_.string());
    LoadedSegment segment;
    LoadedSegment next_segment;
    load_segment(numbers.front(), segment);
    restore_summaries(segment.header);
    for (size_t position = 1; position < numbers.size(); ++position) {
      if (numbers[position] != segment.header.number + 1) {
        throw_corruption("{} is missing", get_segment_path(directory_, segment.header.number + 1).string());
      }
      load_segment(numbers[position], next_segment);
      replay_segment(segment, next_segment.header.previous_end_offset);
      std::swap(segment, next_segment);
    }
    replay_last_segment(segment, writer);
    return take_logs();
  }

 private:
  void load_segment(uint64_t number, LoadedSegment& segment) const {
    const Path path = get_segment_path(directory_, number);
    const File file(file_system_, path, O_RDONLY | O_DIRECT);
    const size_t size = round_up_to_page(file.get_size());
    segment.bytes = file.read_into(segment.buffer.reserve_bytes(size), size, 0);
    const std::optional<Frame> frame = parse_frame(segment.bytes, 0, std::nullopt);
    if (!frame || !decode(frame->body, segment.header) || segment.header.number != number ||
        !is_supported_format_version(segment.header.format_version)) {
      throw_corruption("invalid segment header in {}", path.string());
    }
    segment.first_frame = frame->header;
  }

  void restore_summaries(const SegmentHeader& header) {
    for (const ShardSummary& summary : header.shards) {
      const auto shard = index_.shards.find(summary.shard);
      if (shard == index_.shards.end()) throw_corruption("the log has the unknown shard {}", summary.shard);
      shard->second.vote_state = summary.vote_state;
      shard->second.last_index = summary.last_index;
    }
  }

  [[noreturn]] void throw_invalid_frame(const LoadedSegment& segment, size_t offset) const {
    throw_corruption("invalid frame at offset {} of {}", offset,
                     get_segment_path(directory_, segment.header.number).string());
  }

  // The frames before `end_offset` were synced.
  void replay_segment(const LoadedSegment& segment, size_t end_offset) {
    index_.add_segment(segment.header.number, get_frame_size(segment.first_frame.body_size));
    index_.sequence = segment.first_frame.sequence;
    while (index_.segments.back().end_offset < end_offset) {
      const size_t offset = index_.segments.back().end_offset;
      const std::optional<Frame> frame = parse_frame(segment.bytes, offset, segment.first_frame.salt);
      if (!frame) throw_invalid_frame(segment, offset);
      replay_frame(*frame);
    }
  }

  // A frame is written only after the previous one is synced. So the last intact frame proves that all
  // earlier ones were synced, but its own sync may have failed: it is copied to the new segment.
  void replay_last_segment(const LoadedSegment& segment, SegmentWriter& writer) {
    std::optional<Frame> last_frame;
    for (size_t offset = round_up_to_page(segment.bytes.size()); offset > 0 && !last_frame;
         offset -= kPageBytes) {
      last_frame = parse_frame(segment.bytes, offset, segment.first_frame.salt);
    }
    replay_segment(segment, last_frame ? last_frame->header.offset : 0);
    const SegmentHeader header = index_.make_next_segment_header();
    index_.add_segment(header.number, writer.start_segment(header, index_.sequence));
    if (last_frame && !last_frame->body.empty()) {
      replay_frame(writer.write_frame(last_frame->body, last_frame->header.sequence));
      replay_frame(writer.write_frame({}, index_.sequence));
    }
    writer.publish_segment();
  }

  void replay_frame(const Frame& frame) {
    index_.add_frame(frame, [this](const LogRecord& record) {
      if (record.kind != LogRecordKind::kEpoch) return;
      std::vector<Epoch>& epochs = logs_[record.shard].epochs;
      while (!epochs.empty() && epochs.back().index + 1 != record.index) epochs.pop_back();
      if (record.index > index_.shards[record.shard].checkpoint_index) epochs.push_back(record.copy_epoch());
    });
  }

  std::map<ShardId, RecoveredLog> take_logs() {
    for (const auto& [shard, log] : index_.shards) {
      logs_[shard].vote_state = log.vote_state;
      if (log.get_first_index() > log.checkpoint_index + 1) {
        throw_corruption("shard {} has a checkpoint at epoch {}, but its log starts at epoch {}", shard,
                         log.checkpoint_index, log.get_first_index());
      }
    }
    return std::move(logs_);
  }

  FileSystem& file_system_;
  const Path& directory_;
  LogIndex& index_;
  std::map<ShardId, RecoveredLog> logs_;
};

}  // namespace

void create_log(FileSystem& file_system, const Path& directory) {
  create_directory(file_system, directory);
  SegmentWriter writer(file_system, directory);
  writer.start_segment(LogIndex{}.make_next_segment_header(), 0);
  writer.publish_segment();
}

std::map<ShardId, RecoveredLog> recover_log(FileSystem& file_system, const Path& directory, LogIndex& index,
                                            SegmentWriter& writer) {
  return LogRecovery(file_system, directory, index).recover_shard_logs(writer);
}

}  // namespace tideline
