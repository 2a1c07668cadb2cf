#pragma once

#include <chrono>
#include <memory>

#include "storage/log/log_format.h"

namespace tideline {

// Writes the frames of a log's last segment with O_DIRECT. One thread at a time may call it.
class SegmentWriter {
 public:
  SegmentWriter(FileSystem& file_system, Path directory, FileOwner owner)
      : file_system_(file_system), directory_(std::move(directory)), owner_(std::move(owner)) {}

  // A retired segment under this name is overwritten by the next one, whose syncs then change no metadata.
  static Path get_spare_path(const Path& directory) { return directory / "spare"; }
  // Removes the spare file and an unpublished segment. The log must not be open.
  static void remove_unpublished_files(const Path& directory);

  // Writes the header of a new segment, and returns the offset after it. Recovery ignores the segment until
  // publish_segment, so a published header is never torn.
  uint64_t start_segment(SegmentHeader header, LogSequence sequence, bool reuses_spare_file = true);
  void publish_segment();

  // Returns the memory for the body of the next frame.
  char* reserve_body(size_t body_size);
  // Frees the memory of the last frame if it is large.
  void release_large_buffer();
  // Writes and syncs the frame with the reserved body. The result is valid until the next call.
  Frame write_frame(LogSequence sequence);
  Frame write_frame(std::string_view body, LogSequence sequence);
  uint64_t get_end_offset() const { return end_offset_; }
  // Exceeds the end offset while a recycled file has room.
  uint64_t get_file_bytes() const;
  uint64_t get_salt() const { return salt_; }
  const Path& get_directory() const { return directory_; }
  const FileOwner& get_owner() const { return owner_; }

 private:
  // A sync of a file that another program has truncated or overwritten succeeds, but no restart would get as
  // far as its frame. Both throw corruption.
  void check_size() const;
  void check_earlier_frames();

  FileSystem& file_system_;
  const Path directory_;
  const FileOwner owner_;
  Path path_;
  std::unique_ptr<File> file_;
  uint64_t number_ = 0;
  uint64_t salt_ = 0;
  uint64_t end_offset_ = 0;
  uint64_t last_frame_offset_ = 0;
  std::chrono::steady_clock::time_point next_check_time_;
  AlignedBuffer buffer_;
  AlignedBuffer check_buffer_;
  size_t body_size_ = 0;
};

}  // namespace tideline
