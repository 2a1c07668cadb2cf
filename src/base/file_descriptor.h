#pragma once

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <filesystem>
#include <system_error>
#include <utility>

namespace tideline {

// Owns a file descriptor, or none if it is negative.
class FileDescriptor {
 public:
  explicit FileDescriptor(int descriptor = -1) : descriptor_(descriptor) {}
  // Throws std::system_error.
  FileDescriptor(const std::filesystem::path& path, int flags)
      : descriptor_(open(path.c_str(), flags | O_CLOEXEC, 0644)) {
    if (!is_open()) throw std::system_error(errno, std::generic_category(), "cannot open " + path.string());
  }
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_open()) close(descriptor_);
  }

  bool is_open() const { return descriptor_ >= 0; }
  int get_descriptor() const { return descriptor_; }

  // Waits for an flock(2) lock, which lasts until destruction.
  void lock_exclusively() const {
    if (TEMP_FAILURE_RETRY(flock(descriptor_, LOCK_EX)) != 0)
      throw std::system_error(errno, std::generic_category(), "flock");
  }

 private:
  int descriptor_;
};

}  // namespace tideline
