#pragma once

#include <unistd.h>

#include <utility>

namespace tideline::net {

// Owns a file descriptor, or none if it is negative.
class FileDescriptor {
 public:
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  ~FileDescriptor() {
    if (is_open()) close(descriptor_);
  }

  bool is_open() const { return descriptor_ >= 0; }
  int get_descriptor() const { return descriptor_; }

 private:
  int descriptor_;
};

}  // namespace tideline::net
