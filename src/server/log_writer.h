// Writes log lines on a thread of its own, so that a full pipe or a stalled disk blocks no other thread.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <string>
#include <thread>

#include "base/time.h"

namespace tideline {

// The methods are thread-safe.
class LogWriter {
 public:
  // Returns the line that reports `line_count` dropped lines.
  using DropFormatter = std::function<std::string(uint64_t line_count)>;

  LogWriter(int descriptor, size_t max_queued_bytes, DropFormatter format_drop_report);
  // Writes the queued lines, which blocks while `descriptor` does.
  ~LogWriter();

  // Drops `line` if the queue holds max_queued_bytes, unless it is the cause of a fatal error.
  void queue_line(std::string line, bool is_fatal = false);
  // Returns false if lines are still queued after `timeout`. It is async-signal-safe.
  bool wait_until_written(Duration timeout) const;
  // Counts the lines that the queue or the descriptor refused.
  uint64_t get_dropped_line_count() const { return dropped_line_count_; }

 private:
  void run_loop();

  const int descriptor_;
  const size_t max_queued_bytes_;
  const DropFormatter format_drop_report_;
  std::mutex mutex_;
  std::condition_variable has_work_;
  std::deque<std::string> lines_;
  bool should_stop_ = false;
  // Includes the line that is being written.
  std::atomic<size_t> queued_bytes_ = 0;
  std::atomic<uint64_t> dropped_line_count_ = 0;
  std::thread thread_;
};

}  // namespace tideline
