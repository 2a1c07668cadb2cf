#include "storage/log/log_scan.h"

#include <fcntl.h>

namespace tideline {
namespace {

// Visits the intact segment headers and records in order, until `visit_header` returns false.
void scan_log(FileSystem& file_system, const Path& log_directory,
              absl::FunctionRef<bool(const SegmentHeader&)> visit_header,
              absl::FunctionRef<void(const LogRecord&)> visit_record) {
  if (!path_exists(log_directory)) return;
  AlignedBuffer buffer;
  // A start leaves the last frame out of its segment's header, and then repeats it. So each frame is visited
  // only once what follows it is known.
  struct PendingFrame {
    uint64_t offset = 0;
    std::string body;
  } pending_frame;
  const auto visit_pending_frame = [&] {
    Decoder records(pending_frame.body);
    for (LogRecord record; records.read(record);) visit_record(record);
    pending_frame.body.clear();
  };
  for (const uint64_t number : list_segments(log_directory)) {
    const Path path = get_segment_path(log_directory, number);
    const File file(file_system, path, O_RDONLY | O_DIRECT);
    const size_t size = round_up_to_page(file.get_size());
    const std::string_view bytes = file.read_into(buffer.reserve_bytes(size), size, 0);
    std::optional<Frame> frame = parse_frame(bytes, 0, std::nullopt);
    SegmentHeader header;
    if (!frame || !decode(frame->body, header)) continue;
    if (pending_frame.offset == header.previous_end_offset) pending_frame.body.clear();
    visit_pending_frame();
    if (!visit_header(header)) return;
    while ((frame = parse_frame(bytes, frame->header.offset + get_frame_size(frame->header.body_size),
                                frame->header.salt))) {
      visit_pending_frame();
      pending_frame = {frame->header.offset, std::string(frame->body)};
    }
  }
  visit_pending_frame();
}

}  // namespace

std::vector<uint64_t> find_checkpointed_segments(FileSystem& file_system, const Path& log_directory,
                                                 const FileOwner& owner,
                                                 const std::map<ShardId, EpochIndex>& checkpoint_indexes,
                                                 std::optional<uint64_t> retained_salt) {
  std::vector<uint64_t> numbers;
  std::optional<uint64_t> previous_number;
  bool has_needed_epoch = false;
  scan_log(
      file_system, log_directory,
      [&](const SegmentHeader& header) {
        if (header.owner.incarnation != owner.identity.incarnation) return false;
        if (previous_number) {
          if (has_needed_epoch || header.number != *previous_number + 1 ||
              header.previous_salt == retained_salt)
            return false;
          numbers.push_back(*previous_number);
        }
        previous_number = header.number;
        return true;
      },
      [&](const LogRecord& record) {
        if (record.kind != LogRecordKind::kEpoch) return;
        const auto entry = checkpoint_indexes.find(record.shard);
        has_needed_epoch |= entry == checkpoint_indexes.end() || record.index > entry->second;
      });
  return numbers;
}

}  // namespace tideline
