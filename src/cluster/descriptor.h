#pragma once

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <filesystem>
#include <system_error>
#include <utility>

namespace tideline {

// Owns a file descriptor, or -1.
class Descriptor {
 public:
  explicit Descriptor(int number = -1) : number_(number) {}
  // Throws std::system_error.
  Descriptor(const std::filesystem::path& path, int flags)
      : number_(open(path.c_str(), flags | O_CLOEXEC, 0644)) {
    if (number_ < 0) throw std::system_error(errno, std::generic_category(), "cannot open " + path.string());
  }
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor() {
    if (number_ >= 0) close(number_);
  }

  int get_number() const { return number_; }

  // Waits for an flock(2) lock, which lasts until destruction.
  void lock_exclusively() const {
    if (TEMP_FAILURE_RETRY(flock(number_, LOCK_EX)) != 0)
      throw std::system_error(errno, std::generic_category(), "flock");
  }

 private:
  int number_;
};

}  // namespace tideline
