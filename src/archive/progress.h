#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>
#include <mutex>
#include <string>

#include "base/clock.h"

namespace tideline::archive {

// Shows on standard error how far one phase of a command is. A short phase prints nothing. Thread-safe.
class Progress {
 public:
  // As in "restoring: 3 of 64 shards".
  Progress(std::string activity, size_t total_count, std::string unit)
      : activity_(std::move(activity)), total_count_(total_count), unit_(std::move(unit)) {}
  ~Progress() {
    if (has_printed_) print_line("\n");
  }

  void add_bytes(uint64_t byte_count) { update_line(0, byte_count); }
  void finish_item() { update_line(1, 0); }

 private:
  void update_line(size_t item_count, uint64_t byte_count) {
    const std::lock_guard lock(mutex_);
    finished_count_ += item_count;
    byte_count_ += byte_count;
    const Time now = read_monotonic_clock();
    if (now - last_print_time_ < std::chrono::seconds(is_terminal_ ? 1 : 3)) return;
    last_print_time_ = now;
    has_printed_ = true;
    print_line(is_terminal_ ? "\r" : "\n");
  }

  void print_line(const char* ending) const {
    const std::string size = byte_count_ > 0 ? fmt::format(", {} MiB", byte_count_ >> 20) : "";
    std::fputs(
        fmt::format("{}: {} of {} {}{}{}", activity_, finished_count_, total_count_, unit_, size, ending)
            .c_str(),
        stderr);
  }

  const std::string activity_;
  const size_t total_count_;
  const std::string unit_;
  const bool is_terminal_ = isatty(STDERR_FILENO) != 0;
  std::mutex mutex_;
  size_t finished_count_ = 0;
  uint64_t byte_count_ = 0;
  Time last_print_time_ = read_monotonic_clock();
  bool has_printed_ = false;
};

}  // namespace tideline::archive
