#include "storage/log/log_index.h"

#include <algorithm>
#include <utility>

#include "model/limits.h"
#include "storage/io/checksum.h"
#include "storage/io/storage_error.h"

namespace tideline {
namespace {

void add_epoch(ShardLog& log, const LogEnd& epoch, const EpochLocation& location) {
  const EpochIndex index = epoch.index;
  const bool is_contiguous = index >= log.get_first_index() && index <= log.last_index + 1;
  log.locations.resize(is_contiguous ? index - log.get_first_index() : 0);
  log.locations.push_back(location);
  log.last_index = index;
  log.last_term = epoch.term;
  if (epoch >= log.discarded_epochs.get_end()) log.discarded_epochs.locations.clear();
}

void set_vote_state(ShardLog& log, const VoteState& vote_state) {
  // An admission follows all that the node has acknowledged to this shard, so discarded epochs that end after
  // it are of another history.
  if (vote_state.admitted_incarnation != log.vote_state.admitted_incarnation)
    log.discarded_epochs.locations.clear();
  log.vote_state = vote_state;
}

void discard_epochs(ShardLog& log) {
  DiscardedEpochs epochs{std::exchange<EpochRange>(log, {}), std::exchange(log.last_term, 0)};
  // Those of an earlier loss remain only if the log has not reached their end since.
  if (log.discarded_epochs.locations.empty()) log.discarded_epochs = std::move(epochs);
  log.paced_index = 0;
}

}  // namespace

void LogIndex::add_segment(uint64_t number, uint64_t salt, uint64_t end_offset) {
  segments.push_back({number, salt, segments.empty() ? 0 : get_end_position(), end_offset});
}

void LogIndex::add_frame(const Path& directory, const Frame& frame,
                         absl::FunctionRef<void(const LogRecord&)> on_record) {
  Segment& segment = segments.back();
  for (Decoder decoder(frame.body); !decoder.is_empty();) {
    std::string_view bytes = decoder.get_remainder();
    const size_t offset = frame.header.offset + sizeof(FrameHeader) + frame.body.size() - bytes.size();
    LogRecord record;
    if (!decoder.read(record) || record.shard >= kMaxShardCount) {
      throw_corruption(get_segment_path(directory, segment.number), "invalid record at offset {1} of {0}",
                       offset);
    }
    bytes.remove_suffix(decoder.get_remainder().size());
    ShardLog& log = shards[record.shard];
    if (record.has_vote_state()) {
      set_vote_state(log, record.vote_state);
    } else if (record.kind == LogRecordKind::kDiscardEpochs) {
      if (!log.locations.empty()) log.last_discarded_segment = get_segment(log.locations.back()).number;
      discard_epochs(log);
    } else {
      add_epoch(log, {record.term, record.index},
                {static_cast<uint32_t>(segment.number), static_cast<uint32_t>(offset),
                 static_cast<uint32_t>(bytes.size()), compute_crc32c(bytes)});
    }
    on_record(record);
  }
  segment.end_offset = frame.header.offset + get_frame_size(frame.body.size());
  sequence = frame.header.sequence;
}

uint64_t LogIndex::remove_oldest_segment() {
  const uint64_t number = segments.front().number;
  for (auto& [shard, log] : shards) {
    for (auto* locations : {&log.locations, &log.discarded_epochs.locations}) {
      const auto end = std::ranges::partition_point(*locations, [&](const auto& location) {
        return location.segment == static_cast<uint32_t>(number);
      });
      locations->erase(locations->begin(), end);
    }
  }
  segments.pop_front();
  return number;
}

const Segment& LogIndex::get_segment(const EpochLocation& location) const {
  return segments[location.segment - static_cast<uint32_t>(segments.front().number)];
}

uint64_t LogIndex::get_end_position() const {
  return segments.back().start_position + segments.back().end_offset;
}

uint64_t LogIndex::get_distance_to_end(const EpochLocation& location) const {
  return get_end_position() - get_segment(location).start_position - location.offset;
}

size_t LogIndex::get_memory_bytes() const {
  size_t location_count = 0;
  for (const auto& [shard, log] : shards)
    location_count += log.locations.size() + log.discarded_epochs.locations.size();
  return location_count * sizeof(EpochLocation);
}

bool LogIndex::is_oldest_segment_pinned() const {
  return segments.size() == 1 || std::any_of(shards.begin(), shards.end(), [this](const auto& entry) {
           const EpochLocation* location = entry.second.find_location(entry.second.checkpoint_index + 1);
           return location != nullptr && &get_segment(*location) == &segments.front();
         });
}

SegmentHeader LogIndex::make_next_segment_header() const {
  const Segment previous = segments.empty() ? Segment{} : segments.back();
  SegmentHeader header{kStorageFormatVersion, previous.number + 1, previous.end_offset, {}, previous.salt};
  for (const auto& [shard, log] : shards)
    header.shards.push_back({shard, log.vote_state, log.last_index, log.last_term});
  header.incarnations = incarnations;
  return header;
}

}  // namespace tideline
