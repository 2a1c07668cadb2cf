#include "storage/version_one_check.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "storage/io/checksum.h"
#include "storage/io/storage_error.h"
#include "storage/log/log_format.h"
#include "storage/table/manifest.h"

namespace tideline {
namespace {

// Epoch payloads and checkpoint metadata start with their format version.
void check_format(std::string_view bytes, std::string_view description, const Path& path) {
  if (!bytes.starts_with('\1')) return;
  throw StorageError(absl::StatusCode::kFailedPrecondition,
                     fmt::format("{} has {} of format version 1, which this program cannot read",
                                 path.string(), description));
}

}  // namespace

void check_epoch_formats(FileSystem& file_system, const Path& log_directory) {
  if (!path_exists(log_directory)) return;
  AlignedBuffer buffer;
  for (const uint64_t number : list_segments(log_directory)) {
    const Path path = get_segment_path(log_directory, number);
    const File file(file_system, path, O_RDONLY | O_DIRECT);
    const size_t size = round_up_to_page(file.get_size());
    const std::string_view bytes = file.read_into(buffer.reserve_bytes(size), size, 0);
    std::optional<Frame> frame = parse_frame(bytes, 0, std::nullopt);
    SegmentHeader header;
    if (!frame || !decode(frame->body, header)) continue;
    if (header.format_version >= kStorageFormatVersion) return;
    while ((frame = parse_frame(bytes, frame->header.offset + get_frame_size(frame->header.body_size),
                                frame->header.salt))) {
      Decoder records(frame->body);
      for (LogRecord record; records.read(record);) {
        if (record.kind == LogRecordKind::kEpoch) check_format(record.payload, "an epoch", path);
      }
    }
  }
}

void check_checkpoint_format(std::string_view manifest, const Path& path) {
  if (Manifest decoded; decode_manifest(manifest, decoded))
    check_format(decoded.metadata, "a checkpoint", path);
}

}  // namespace tideline
