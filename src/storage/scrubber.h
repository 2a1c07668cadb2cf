#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <functional>
#include <thread>
#include <vector>

#include "storage/io/storage_error.h"

namespace tideline {

// Reads all of a node's files from the disk, slowly and repeatedly, so that damage is found while the other
// copies are intact and not when one of them needs this one for its rebuild.
class Scrubber {
 public:
  // Verifies some files, and throws StorageError if one is damaged. It passes the size of each read to its
  // argument, which blocks to limit the rate.
  using Task = std::function<void(absl::FunctionRef<void(size_t)> on_read)>;

  // Waits for `interval` before each pass over `tasks`. Set `stop_signal` before destroying the scrubber.
  Scrubber(std::vector<Task> tasks, std::chrono::milliseconds interval, size_t bytes_per_second,
           StopSignal& stop_signal);

  uint64_t get_pass_count() const { return pass_count_; }
  uint64_t get_verified_bytes() const { return verified_bytes_; }

 private:
  void run_passes(const std::stop_token& stop_token);

  std::vector<Task> tasks_;
  const std::chrono::milliseconds interval_;
  const size_t bytes_per_second_;
  StopSignal& stop_signal_;
  std::atomic<uint64_t> pass_count_ = 0;
  std::atomic<uint64_t> verified_bytes_ = 0;
  std::jthread thread_;
};

}  // namespace tideline
