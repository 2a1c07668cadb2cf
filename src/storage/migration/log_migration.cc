#include "storage/migration/log_migration.h"

#include "base/lz4_block.h"
#include "protocol/records/epoch_decoder.h"
#include "storage/log/log_index.h"
#include "storage/log/segment_writer.h"
#include "storage/migration/conversions.h"
#include "storage/migration/unconvertible_data.h"

namespace tideline {
namespace {

constexpr size_t kFrameBytes = size_t{4} << 20;
constexpr size_t kSegmentBytes = size_t{32} << 20;

// Returns none if a record is malformed.
std::optional<std::string> convert_payload(EpochIndex index, EpochHeader header,
                                           std::string_view old_records) {
  std::string body;
  if (index == 1) append_delimited(body, RetentionRecord::kKind, make_initial_retention());
  for (Decoder decoder(old_records); !decoder.is_empty();) {
    std::string_view old_record;
    const std::optional<std::string> record =
        decoder.read(old_record) ? convert_record(old_record) : std::nullopt;
    if (!record) return std::nullopt;
    append_encoded(body, *record);
  }
  std::string buffer;
  const std::string_view block = compress_lz4_block(body, [&](size_t size) {
    buffer.resize(size);
    return buffer.data();
  });
  if (block.size() >= body.size()) return encode(header).append(body);
  header.expanded_size = body.size();
  return encode(header).append(block);
}

class SegmentBuilder {
 public:
  // `index` has the state for the first header.
  SegmentBuilder(SegmentWriter& writer, LogIndex index, uint64_t first_number)
      : writer_(writer), index_(std::move(index)) {
    start_segment(first_number);
  }

  void append_record(const LogRecord& record) {
    append_encoded(body_, record);
    if (body_.size() < kFrameBytes) return;
    write_frame();
    if (writer_.get_end_offset() >= kSegmentBytes) roll_segment();
  }

  // The last segment has only its header, so later damage to the epochs loses no vote state.
  void finish_log() {
    write_frame();
    roll_segment();
    writer_.publish_segment();
  }

 private:
  void start_segment(uint64_t number) {
    SegmentHeader header = index_.make_next_segment_header();
    header.number = number;
    const uint64_t end_offset = writer_.start_segment(header, index_.sequence);
    index_.add_segment(number, writer_.get_salt(), end_offset);
  }

  void roll_segment() {
    writer_.publish_segment();
    start_segment(index_.segments.back().number + 1);
  }

  void write_frame() {
    index_.add_frame(writer_.get_directory(), writer_.write_frame(body_, index_.sequence),
                     [](const LogRecord& /*record*/) {});
    body_.clear();
  }

  SegmentWriter& writer_;
  LogIndex index_;
  std::string body_;
};

LogRecord make_epoch_record(ShardId shard, const Epoch& epoch) {
  return {.shard = shard, .index = epoch.index, .term = epoch.term, .payload = *epoch.payload};
}

}  // namespace

std::deque<Epoch> convert_epochs(std::deque<legacy::Epoch> epochs, const legacy::Manifest& manifest,
                                 const Topology& topology, ShardId shard) {
  const auto checkpoint = legacy::decode_checkpoint_metadata(manifest.metadata);
  EpochDecoder unpacker;
  bool continues_checkpoint = false;
  const auto convert_epoch = [&](const legacy::Epoch& epoch) -> std::optional<std::string> {
    Decoder decoder(epoch.payload);
    legacy::EpochHeader header;
    if (!decoder.read(header)) return std::nullopt;
    // An epoch with another previous term is from the history that a snapshot has replaced.
    const bool follows_checkpoint = checkpoint && epoch.position.index == manifest.index + 1 &&
                                    header.previous_term == checkpoint->term_ends.back().term;
    continues_checkpoint |= follows_checkpoint;
    if (follows_checkpoint && !unpacker.decode_state(checkpoint->unpacking_state)) return std::nullopt;
    const std::optional<std::string_view> records =
        unpacker.decode_body(decoder.get_remainder(), header.expanded_size, header.packing_number);
    if (!records) return std::nullopt;
    return convert_payload(epoch.position.index, convert_epoch_header(header, topology, shard), *records);
  };
  std::deque<Epoch> converted;
  for (; !epochs.empty(); epochs.pop_front()) {
    const auto [term, index] = epochs.front().position;
    if (std::optional<std::string> payload = convert_epoch(epochs.front())) {
      converted.push_back({index, term, std::make_shared<const std::string>(std::move(*payload))});
    } else if (continues_checkpoint) {
      throw_unconvertible_data(fmt::format("epoch {} of shard {}", index, shard));
    } else {
      converted.clear();
      unpacker = {};
    }
  }
  return converted;
}

void ConvertedShardLog::trim_checkpointed_epochs(EpochIndex checkpoint_index, size_t max_bytes) {
  auto begin = std::ranges::upper_bound(epochs, checkpoint_index, {}, &Epoch::index);
  while (begin != epochs.begin() && std::prev(begin)->payload->size() <= max_bytes)
    max_bytes -= (--begin)->payload->size();
  epochs.erase(epochs.begin(), begin);
}

uint64_t ConvertedLog::estimate_disk_bytes() const {
  constexpr uint64_t kMaxSummaryBytes = 128;
  uint64_t record_bytes = 0;
  for (const auto& [shard, log] : shards) {
    for (const Epoch& epoch : log.epochs) record_bytes += get_encoded_size(make_epoch_record(shard, epoch));
  }
  // Each frame is padded, and may be followed by a segment header.
  return record_bytes +
         (record_bytes / kFrameBytes + 2) * (3 * kPageBytes + shards.size() * kMaxSummaryBytes);
}

void ConvertedLog::write_segments(FileSystem& file_system, const Path& directory, const FileOwner& owner,
                                  uint64_t first_number) const {
  LogIndex index{.sequence = sequence, .incarnations = IncarnationList::make_initial_list()};
  for (const auto& [shard, log] : shards) {
    ShardLog& summary = index.shards[shard];
    // No waiver may vouch for a log that has lost votes or epochs.
    if (log.vote_state.is_damaged()) index.incarnations = {};
    summary.vote_state = log.vote_state;
    summary.last_index = log.last_epoch.index;
    summary.last_term = log.last_epoch.term;
  }
  SegmentWriter writer(file_system, directory, owner);
  SegmentBuilder builder(writer, std::move(index), first_number);
  for (const auto& [shard, log] : shards) {
    for (const Epoch& epoch : log.epochs) builder.append_record(make_epoch_record(shard, epoch));
    if (log.last_epoch.index == 0 && !log.epochs.empty())
      builder.append_record({.kind = LogRecordKind::kDiscardEpochs, .shard = shard});
  }
  builder.finish_log();
}

}  // namespace tideline
