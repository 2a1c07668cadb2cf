#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <functional>
#include <map>
#include <thread>

#include "model/ids.h"
#include "storage/io/file_system.h"
#include "storage/io/storage_error.h"

namespace tideline {

// Reads all of a node's files from the disk, slowly and repeatedly, so that damage is found while the other
// copies are intact and not when one of them needs this one for its rebuild.
class Scrubber {
 public:
  // Receives the size of each read, and blocks to limit the rate.
  using ReadHandler = absl::FunctionRef<void(size_t)>;

  struct Config {
    // These two throw StorageError if a file is damaged.
    std::function<void(ReadHandler)> verify_node_files;
    std::function<void(ShardId, ReadHandler)> verify_store;
    std::function<std::map<ShardId, uint64_t>()> get_store_sizes;
    // The pause before each pass.
    std::chrono::milliseconds interval{0};
    // A pass that would take more than a day reads faster.
    size_t min_bytes_per_second = 0;
    // Names the next store of an unfinished pass, once that has read `bytes_per_save` since the last time.
    Path position_path;
    uint64_t bytes_per_save = uint64_t{256} << 20;
  };

  // Set `stop_signal` before destroying the scrubber.
  Scrubber(Config config, FileSystem& file_system, StopSignal& stop_signal);

  uint64_t get_pass_count() const { return pass_count_; }
  uint64_t get_verified_bytes() const { return verified_bytes_; }
  // The share of the tables that the current pass has verified, or 0 between passes.
  double get_progress() const { return progress_; }

 private:
  void run_pass(const std::stop_token& stop_token);
  // The position is only a hint, so these two ignore errors.
  ShardId read_position() const;
  void save_position(ShardId next_shard) const;

  const Config config_;
  FileSystem& file_system_;
  StopSignal& stop_signal_;
  std::atomic<uint64_t> pass_count_ = 0;
  std::atomic<uint64_t> verified_bytes_ = 0;
  std::atomic<double> progress_ = 0;
  std::jthread thread_;
};

}  // namespace tideline
