#pragma once

#include <fcntl.h>

#include <algorithm>

#include "storage/io/file_system.h"

namespace tideline {

// Reads a file at ascending offsets with O_DIRECT, so it sees the bytes on the disk and leaves the page cache
// to other readers. One thread at a time may call it.
class DirectReader {
 public:
  // Each read from the disk fetches at least `window_bytes`.
  DirectReader(FileSystem& file_system, Path path, size_t window_bytes)
      : file_(file_system, std::move(path), O_RDONLY | O_DIRECT), window_bytes_(window_bytes) {}

  uint64_t get_file_size() const { return file_.get_size(); }
  // The result is shorter than `size` only at the end of the file, and is valid until the next call.
  std::string_view read_bytes(uint64_t offset, size_t size) {
    if (offset < window_offset_ || offset + size > window_offset_ + window_.size()) {
      window_offset_ = offset / kPageBytes * kPageBytes;
      const size_t read_size = round_up_to_page(std::max(offset - window_offset_ + size, window_bytes_));
      window_ = file_.read_into(buffer_.reserve_bytes(read_size), read_size, window_offset_);
    }
    return window_.substr(std::min(offset - window_offset_, window_.size()), size);
  }

 private:
  const File file_;
  const size_t window_bytes_;
  AlignedBuffer buffer_;
  std::string_view window_;
  uint64_t window_offset_ = 0;
};

}  // namespace tideline
