#pragma once

#include <fcntl.h>

#include <algorithm>
#include <optional>

#include "storage/io/file_system.h"

namespace tideline {

// Reads a file at ascending offsets with O_DIRECT, so it sees the bytes on the disk and leaves the page cache
// to other readers. One thread at a time may call it.
class DirectReader {
 public:
  // Each read from the disk fetches at least `window_bytes`.
  DirectReader(FileSystem& file_system, Path path, size_t window_bytes)
      : file_system_(file_system), path_(std::move(path)), window_bytes_(window_bytes) {
    open_file();
  }

  uint64_t get_file_size() { return open_file().get_size(); }
  // Frees the descriptor until the next read from the disk, when the path must still name the same file.
  void close_file() { file_.reset(); }
  // The result is shorter than `size` only at the end of the file, and is valid until the next call.
  std::string_view read_bytes(uint64_t offset, size_t size) {
    if (offset < window_offset_ || offset + size > window_offset_ + window_.size()) {
      window_offset_ = offset / kPageBytes * kPageBytes;
      const size_t read_size = round_up_to_page(std::max(offset - window_offset_ + size, window_bytes_));
      window_ = open_file().read_into(buffer_.reserve_bytes(read_size), read_size, window_offset_);
    }
    return window_.substr(std::min(offset - window_offset_, window_.size()), size);
  }

 private:
  const File& open_file() {
    if (!file_) file_.emplace(file_system_, path_, O_RDONLY | O_DIRECT);
    return *file_;
  }

  FileSystem& file_system_;
  const Path path_;
  std::optional<File> file_;
  const size_t window_bytes_;
  AlignedBuffer buffer_;
  std::string_view window_;
  uint64_t window_offset_ = 0;
};

}  // namespace tideline
