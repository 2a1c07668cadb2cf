#include "storage/migration/legacy/log_reader.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "storage/io/storage_error.h"
#include "storage/log/log_format.h"

namespace tideline::legacy {

struct LogReader::Segment {
  Path path;
  AlignedBuffer buffer;
  std::string_view bytes;
  FrameHeader first_frame;
  SegmentHeader header;

  bool is_successor_of(const Segment& previous) const {
    if (header.number != previous.header.number + 1) return false;
    return header.has_owner() ? header.previous_salt == previous.first_frame.salt
                              : !previous.header.has_owner();
  }

  // Returns the offset after the last intact frame, which proves that all earlier ones were synced.
  size_t find_end_offset() const {
    for (size_t offset = round_up_to_page(bytes.size()); offset > 0; offset -= kPageBytes) {
      if (const std::optional<Frame> frame = parse_frame(bytes, offset, first_frame.salt))
        return offset + get_frame_size(frame->body.size());
    }
    return 0;
  }
};

class LogReader::Replay {
 public:
  explicit Replay(const LogReadOptions& options) : options_(options) {}

  // Forgets all records, and takes the state that precedes `segment`.
  void restart_at(const Segment& segment) {
    log_ = {};
    checkpointed_bytes_.clear();
    for (const auto& [shard, index] : options_.checkpoint_indexes) log_.shards[shard];
    for (const ShardSummary& summary : segment.header.shards) {
      get_shard_log(summary.shard, segment) = {
          summary.vote_state, summary.last_epoch, summary.last_epoch.index + 1, {}};
    }
  }

  // Returns false at the first invalid frame before `end_offset`.
  bool replay_frames(const Segment& segment, size_t end_offset) {
    log_.salts.push_back(segment.first_frame.salt);
    log_.sequence = segment.first_frame.sequence;
    for (size_t offset = get_frame_size(segment.first_frame.body_size); offset < end_offset;) {
      const std::optional<Frame> frame = parse_frame(segment.bytes, offset, segment.first_frame.salt);
      if (!frame) return false;
      for (Decoder records(frame->body); !records.is_empty();) {
        LogRecord record;
        if (!records.read(record)) throw_corruption(segment.path, "{} has an invalid record");
        replay_record(record, get_shard_log(record.shard, segment));
      }
      log_.sequence = frame->header.sequence;
      offset += get_frame_size(frame->body.size());
    }
    return true;
  }

  Log take_log() { return std::move(log_); }

 private:
  ShardLog& get_shard_log(ShardId shard, const Segment& segment) {
    if (!log_.shards.contains(shard)) throw_corruption(segment.path, "{} has the unknown shard {}", shard);
    return log_.shards[shard];
  }

  void replay_record(const LogRecord& record, ShardLog& log) {
    if (record.kind == LogRecord::Kind::kEpoch) {
      append_epoch(record, log);
    } else if (record.kind == LogRecord::Kind::kDiscardEpochs) {
      log.last_epoch = {};
      log.first_index = 1;
    } else {
      log.vote_state = record.vote_state;
    }
  }

  void append_epoch(const LogRecord& record, ShardLog& log) {
    const EpochIndex index = record.position.index;
    const EpochIndex checkpoint_index = options_.checkpoint_indexes.at(record.shard);
    const auto get_checkpointed_size = [&](const Epoch& epoch) {
      return epoch.position.index <= checkpoint_index ? sizeof(Epoch) + epoch.payload.size() : 0;
    };
    size_t& checkpointed_bytes = checkpointed_bytes_[record.shard];
    const bool is_contiguous = index >= log.first_index && index <= log.last_epoch.index + 1;
    if (!is_contiguous) log.first_index = index;
    while (!log.epochs.empty() && (!is_contiguous || log.epochs.back().position.index >= index)) {
      checkpointed_bytes -= get_checkpointed_size(log.epochs.back());
      log.epochs.pop_back();
    }
    log.last_epoch = record.position;
    log.epochs.push_back({record.position, std::string(record.payload)});
    checkpointed_bytes += get_checkpointed_size(log.epochs.back());
    while (checkpointed_bytes > options_.max_checkpointed_bytes) {
      checkpointed_bytes -= get_checkpointed_size(log.epochs.front());
      log.epochs.pop_front();
    }
  }

  const LogReadOptions& options_;
  Log log_;
  std::map<ShardId, size_t> checkpointed_bytes_;
};

bool LogReader::load_segment(uint64_t number, Segment& segment) const {
  segment.path = get_segment_path(directory_, number);
  const File file(file_system_, segment.path, O_RDONLY | O_DIRECT);
  const size_t size = round_up_to_page(file.get_size());
  segment.bytes = file.read_into(segment.buffer.reserve_bytes(size), size, 0);
  const std::optional<Frame> frame = parse_frame(segment.bytes, 0, std::nullopt);
  SegmentHeader& header = segment.header = {};
  if (!frame || !decode(frame->body, header) || header.number != number ||
      header.format_version > kNewestVersion)
    return false;
  segment.first_frame = frame->header;
  return !header.has_owner() || owner_.is_own_file(header.owner, segment.path);
}

uint64_t LogReader::read_last_start_id() const {
  Segment segment;
  return !segment_numbers_.empty() && load_segment(segment_numbers_.back(), segment) ? segment.header.start_id
                                                                                     : 0;
}

Log LogReader::read_log(const LogReadOptions& options) const {
  Replay replay(options);
  Segment segment;
  Segment next_segment;
  for (const uint64_t number : segment_numbers_) {
    if (!load_segment(number, next_segment)) continue;
    if (segment.bytes.empty() || !next_segment.is_successor_of(segment) ||
        !replay.replay_frames(segment, next_segment.header.previous_end_offset)) {
      if (number != segment_numbers_.front())
        spdlog::error("a log segment before {} is damaged or missing", next_segment.path.string());
      replay.restart_at(next_segment);
    }
    std::swap(segment, next_segment);
  }
  // After the upgrade to kOwnerVersion, a segment without an owner counts only before one that has it.
  const bool has_segment =
      !segment.bytes.empty() && (segment.header.has_owner() || owner_.accepts_unowned_files);
  if (!has_segment) replay.restart_at({});
  const bool is_end_intact = has_segment && replay.replay_frames(segment, segment.find_end_offset()) &&
                             segment.header.number == segment_numbers_.back() &&
                             segment.header.number != options.corrupt_segment_number;
  Log log = replay.take_log();
  if (is_end_intact) return log;
  spdlog::error("the end of the log in {} is lost, so all replicas of this node have to recover",
                directory_.string());
  for (auto& [shard, shard_log] : log.shards) shard_log.vote_state.recovered_start = VoteState::kDamaged;
  return log;
}

bool is_log_rolled_back(const std::string& witness_name, const Log& log) {
  const int descriptor = witness_name.empty() ? -1 : shm_open(witness_name.c_str(), O_RDONLY, 0);
  if (descriptor < 0) return false;
  struct {
    uint64_t continuity_id;
    uint64_t segment_salt;
    uint64_t sequence;
    uint64_t is_log_rolled_back;
  } witness{};
  struct stat status {};
  const bool is_valid = fstat(descriptor, &status) == 0 && status.st_uid == geteuid() &&
                        status.st_size == sizeof(witness) &&
                        pread(descriptor, &witness, sizeof(witness), 0) == sizeof(witness);
  close(descriptor);
  return is_valid &&
         (witness.sequence > log.sequence || std::ranges::count(log.salts, witness.segment_salt) == 0);
}

}  // namespace tideline::legacy
