#include "storage/log/log_recovery.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "model/limits.h"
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

  bool is_successor_of(const LoadedSegment& previous) const {
    return header.number == previous.header.number + 1 && header.previous_salt == previous.first_frame.salt;
  }
};

// Returns false if the segment's header is invalid.
bool read_segment(FileSystem& file_system, const Path& directory, uint64_t number, LoadedSegment& segment) {
  const File file(file_system, get_segment_path(directory, number), O_RDONLY | O_DIRECT);
  const size_t size = round_up_to_page(file.get_size());
  segment.bytes = file.read_into(segment.buffer.reserve_bytes(size), size, 0);
  const std::optional<Frame> frame = parse_frame(segment.bytes, 0, std::nullopt);
  if (!frame) return false;
  segment.first_frame = frame->header;
  return decode(frame->body, segment.header) && segment.header.number == number &&
         segment.header.format_version == kStorageFormatVersion;
}

// Throws if the segment is another node's.
bool is_own_segment(const Path& directory, const FileOwner& owner, const SegmentHeader& header) {
  try {
    owner.check_owner(header.owner, get_segment_path(directory, header.number));
    return true;
  } catch (const StorageError& error) {
    if (!error.is_corruption()) throw;
    spdlog::error("{}", error.what());
    return false;
  }
}

// A segment's header has the vote and the last epoch's term and index of every shard. So damage before the
// last segment loses only epochs, and the replay restarts behind it. Damage in the last segment may hide
// anything of any shard.
//
// The new segment records the consequences, and gets its name atomically. Nothing is removed before that.
class LogRecovery {
 public:
  LogRecovery(FileSystem& file_system, const Path& directory, const FileOwner& owner, LogIndex& index,
              const KnownDamage& known_damage)
      : file_system_(file_system),
        directory_(directory),
        owner_(owner),
        index_(index),
        known_damage_(known_damage) {}

  std::map<ShardId, RecoveredLog> recover_shard_logs(SegmentWriter& writer, LocalWitness& witness) {
    const std::vector<uint64_t> numbers = list_segments(directory_);
    LoadedSegment segment;
    replay_older_segments(numbers, segment);
    std::optional<Frame> last_frame;
    if (!segment.bytes.empty()) last_frame = replay_last_segment(segment);
    // An interrupted start may have added segments since the last recorded sync.
    std::vector<uint64_t> salts;
    for (const Segment& replayed : index_.segments) salts.push_back(replayed.salt);
    choose_incarnation(
        witness.collect_evidence(salts, last_frame ? last_frame->header.sequence : index_.sequence));
    // The replay drops a damaged segment and all before it. A gap shows that the oldest ones are missing.
    index_.was_damaged = is_tail_lost_ || index_.segments.size() < numbers.size();
    for (const auto& [shard, log] : index_.shards)
      index_.was_damaged |= has_gap(log) && !has_lost_store(shard, log);
    write_new_segment(writer, last_frame);
    witness.begin_recording(index_.incarnations.get_current(), salts);
    witness.record_sync(writer.get_salt(), index_.sequence);
    remove_unused_segments(numbers);
    return read_recovered_logs(segment);
  }

 private:
  // Leaves the last segment that has a valid header in `segment`.
  void replay_older_segments(const std::vector<uint64_t>& numbers, LoadedSegment& segment) {
    LoadedSegment next_segment;
    for (const uint64_t number : numbers) {
      if (!load_segment(number, next_segment)) continue;
      if (segment.bytes.empty()) {
        restart_replay(next_segment.header);
      } else if (!next_segment.is_successor_of(segment) ||
                 !replay_segment(segment, next_segment.header.previous_end_offset)) {
        spdlog::error("dropping the segments before {}, because one is damaged or missing",
                      get_segment_path(directory_, number).string());
        restart_replay(next_segment.header);
      }
      std::swap(segment, next_segment);
    }
    is_tail_lost_ = segment.bytes.empty() || segment.header.number != numbers.back() ||
                    known_damage_.segment_number == numbers.back();
  }

  bool load_segment(uint64_t number, LoadedSegment& segment) const {
    if (!read_segment(file_system_, directory_, number, segment)) {
      spdlog::error("corrupt data: invalid segment header in {}",
                    get_segment_path(directory_, number).string());
      return false;
    }
    return is_own_segment(directory_, owner_, segment.header);
  }

  void restart_replay(const SegmentHeader& header) {
    index_.segments.clear();
    for (const ShardSummary& summary : header.shards) {
      if (summary.shard >= kMaxShardCount)
        throw_corruption(get_segment_path(directory_, header.number), "{} has the unknown shard {}",
                         summary.shard);
      ShardLog& log = index_.shards[summary.shard];
      log.vote_state = summary.vote_state;
      log.last_index = summary.last_index;
      log.last_term = summary.last_term;
    }
    for (auto& [shard, log] : index_.shards) {
      log.locations.clear();
      log.discarded_epochs = {};
    }
  }

  // The frames before `end_offset` were synced. Returns false at the first invalid one.
  bool replay_segment(const LoadedSegment& segment, size_t end_offset) {
    index_.add_segment(segment.header.number, segment.first_frame.salt,
                       get_frame_size(segment.first_frame.body_size));
    index_.sequence = segment.first_frame.sequence;
    index_.incarnations = segment.header.incarnations;
    while (index_.segments.back().end_offset < end_offset) {
      const size_t offset = index_.segments.back().end_offset;
      const std::optional<Frame> frame = parse_frame(segment.bytes, offset, segment.first_frame.salt);
      if (!frame) {
        spdlog::error("corrupt data: invalid frame at offset {} of {}", offset,
                      get_segment_path(directory_, segment.header.number).string());
        return false;
      }
      replay_frame(*frame);
    }
    return true;
  }

  // A frame is written only after the previous one is synced. So the last intact frame proves that all
  // earlier ones were synced, but its own sync may have failed: it is returned, to be written again.
  std::optional<Frame> replay_last_segment(const LoadedSegment& segment) {
    std::optional<Frame> last_frame;
    for (size_t offset = round_up_to_page(segment.bytes.size()); offset > 0 && !last_frame;
         offset -= kPageBytes) {
      last_frame = parse_frame(segment.bytes, offset, segment.first_frame.salt);
    }
    if (replay_segment(segment, last_frame ? last_frame->header.offset : 0)) return last_frame;
    is_tail_lost_ = true;
    return std::nullopt;
  }

  static bool has_gap(const ShardLog& log) { return log.get_first_index() > log.checkpoint_index + 1; }

  // The list of replicas lacks a shard with epochs only if it is older than the log, or was lost.
  bool has_lost_store(ShardId shard, const ShardLog& log) const {
    return known_damage_.shards.contains(shard) || (!log.had_replica && log.last_index > 0);
  }

  void choose_incarnation(StartEvidence evidence) {
    evidence.is_log_damaged = is_tail_lost_ || (known_damage_.is_record_lost && evidence.log_sequence > 0);
    data_loss_ = evidence.get_data_loss();
    if (data_loss_ == DataLoss::kLogLost) {
      spdlog::error("{} is lost, so all replicas of this node have to recover",
                    is_tail_lost_ ? "the end of the log" : "the node record");
    } else if (data_loss_ == DataLoss::kRolledBack) {
      spdlog::warn(
          "the log lacks syncs that the local witness has seen, so all replicas of this node have to "
          "recover");
    }
    // An incarnation must not continue if even one replica has no bound for what it has lost.
    for (const auto& [shard, log] : index_.shards)
      evidence.is_log_damaged |= (has_lost_store(shard, log) || has_gap(log)) && !log.is_end_known();
    index_.incarnations.record_start(evidence, generate_unique_id());
  }

  void write_new_segment(SegmentWriter& writer, const std::optional<Frame>& last_frame) {
    const SegmentHeader header = index_.make_next_segment_header();
    const uint64_t header_end_offset = writer.start_segment(header, index_.sequence);
    index_.add_segment(header.number, writer.get_salt(), header_end_offset);
    if (last_frame && !last_frame->body.empty()) {
      replay_frame(writer.write_frame(last_frame->body, last_frame->header.sequence));
    }
    if (const std::string records = encode_damage_records(); !records.empty()) {
      replay_frame(writer.write_frame(records, index_.sequence));
    }
    // Damage to the last frame would look like a torn write.
    if (writer.get_end_offset() > header_end_offset) replay_frame(writer.write_frame({}, index_.sequence));
    writer.publish_segment();
  }

  std::string encode_damage_records() const {
    std::string records;
    for (const auto& [shard, log] : index_.shards) {
      const bool is_store_lost = has_lost_store(shard, log);
      if (has_gap(log) && !is_store_lost) {
        spdlog::error(
            "shard {} has to recover: its checkpoint is at epoch {}, but its log starts at epoch {}", shard,
            log.checkpoint_index, log.get_first_index());
      }
      VoteState vote_state = log.vote_state;
      vote_state.data_loss = std::max(vote_state.data_loss, data_loss_);
      if (is_store_lost || has_gap(log)) {
        append_encoded(records, LogRecord{.kind = LogRecordKind::kDiscardEpochs, .shard = shard});
        vote_state.min_log_end = log.get_bound_after_discard();
        if (!log.is_end_known()) vote_state.data_loss = DataLoss::kLogLost;
      } else if (data_loss_ == DataLoss::kNone) {
        continue;
      }
      append_encoded(records,
                     LogRecord{.kind = LogRecordKind::kVoteState, .shard = shard, .vote_state = vote_state});
    }
    return records;
  }

  void replay_frame(const Frame& frame) {
    index_.add_frame(directory_, frame, [](const LogRecord& /*record*/) {});
  }

  // Reads the epochs that no checkpoint covers. The replay cannot collect them, because a later record may
  // discard all of a shard's epochs in the log, which would fill the memory until then.
  std::map<ShardId, RecoveredLog> read_recovered_logs(LoadedSegment& buffer) const {
    std::map<ShardId, RecoveredLog> logs;
    for (const auto& [shard, log] : index_.shards) logs[shard].vote_state = log.vote_state;
    for (const Segment& segment : index_.segments) {
      bool is_loaded = false;
      for (const auto& [shard, log] : index_.shards) {
        std::vector<Epoch>& epochs = logs[shard].epochs;
        while (const EpochLocation* location = log.find_location(log.checkpoint_index + 1 + epochs.size())) {
          if (&index_.get_segment(*location) != &segment) break;
          if (!std::exchange(is_loaded, true)) read_segment(file_system_, directory_, segment.number, buffer);
          epochs.push_back(decode_epoch(buffer.bytes, segment.number, *location));
        }
      }
    }
    return logs;
  }

  Epoch decode_epoch(std::string_view segment_bytes, uint64_t number, const EpochLocation& location) const {
    const std::string_view bytes =
        segment_bytes.substr(std::min<size_t>(location.offset, segment_bytes.size()), location.size);
    LogRecord record;
    if (compute_crc32c(bytes) != location.checksum || !decode(bytes, record)) {
      throw_corruption(get_segment_path(directory_, number), "checksum mismatch at offset {1} of {0}",
                       location.offset);
    }
    return record.copy_epoch();
  }

  void remove_unused_segments(const std::vector<uint64_t>& numbers) const {
    for (const uint64_t number : numbers) {
      if (number >= index_.segments.front().number && number <= index_.segments.back().number) continue;
      remove_path(get_segment_path(directory_, number));
      // An invalid segment that reappeared behind the last one would mark all replicas again.
      sync_directory(file_system_, directory_);
    }
  }

  FileSystem& file_system_;
  const Path& directory_;
  const FileOwner& owner_;
  LogIndex& index_;
  const KnownDamage& known_damage_;
  bool is_tail_lost_ = false;
  // It applies to all replicas.
  DataLoss data_loss_ = DataLoss::kNone;
};

}  // namespace

void create_log(FileSystem& file_system, const Path& directory, const FileOwner& owner,
                const std::vector<ShardId>& damaged_shards) {
  LogIndex index;
  for (const ShardId shard : damaged_shards) index.shards[shard].vote_state.data_loss = DataLoss::kLogLost;
  if (damaged_shards.empty()) index.incarnations = IncarnationList::make_initial_list();
  create_directory(file_system, directory);
  SegmentWriter writer(file_system, directory, owner);
  writer.start_segment(index.make_next_segment_header(), 0);
  writer.publish_segment();
}

uint64_t read_last_start_id(FileSystem& file_system, const Path& directory, const FileOwner& owner) {
  // The previous process may have stopped before the segment's name was durable.
  sync_directory(file_system, directory);
  const std::vector<uint64_t> numbers = list_segments(directory);
  LoadedSegment segment;
  if (numbers.empty() || !read_segment(file_system, directory, numbers.back(), segment)) return 0;
  return is_own_segment(directory, owner, segment.header) ? segment.header.start_id : 0;
}

std::map<ShardId, RecoveredLog> recover_log(FileSystem& file_system, const Path& directory, LogIndex& index,
                                            SegmentWriter& writer, LocalWitness& witness,
                                            const KnownDamage& known_damage) {
  return LogRecovery(file_system, directory, writer.get_owner(), index, known_damage)
      .recover_shard_logs(writer, witness);
}

}  // namespace tideline
