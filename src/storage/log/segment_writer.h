#pragma once

#include <memory>

#include "storage/log/log_format.h"

namespace tideline {

// Writes the frames of a log's last segment with O_DIRECT. One thread at a time may call it.
class SegmentWriter {
 public:
  SegmentWriter(FileSystem& file_system, Path directory)
      : file_system_(file_system), directory_(std::move(directory)) {}

  // A retired segment under this name is overwritten by the next one, whose syncs then change no metadata.
  static Path get_spare_path(const Path& directory) { return directory / "spare"; }

  // Writes the header of a new segment, and returns the offset after it. Recovery ignores the segment until
  // publish_segment, so a published header is never torn.
  uint64_t start_segment(const SegmentHeader& header, LogSequence sequence);
  void publish_segment();

  // Returns the memory for the body of the next frame.
  char* reserve_body(size_t body_size);
  // Writes and syncs the frame with the reserved body. The result is valid until the next call.
  Frame write_frame(LogSequence sequence);
  Frame write_frame(std::string_view body, LogSequence sequence);
  uint64_t get_end_offset() const { return end_offset_; }

 private:
  FileSystem& file_system_;
  const Path directory_;
  std::unique_ptr<File> file_;
  uint64_t number_ = 0;
  uint64_t salt_ = 0;
  uint64_t end_offset_ = 0;
  AlignedBuffer buffer_;
  size_t body_size_ = 0;
};

}  // namespace tideline
