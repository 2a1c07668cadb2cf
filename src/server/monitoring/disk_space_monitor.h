// Measures the free space of a node's volumes, and tells the cluster which writes it allows.
#pragma once

#include <atomic>
#include <future>
#include <thread>

#include "server/monitoring/data_volumes.h"
#include "server/runtime/node_runtime.h"

namespace tideline {

// It has its own thread, because a failing file system can block the measurement.
class DiskSpaceMonitor {
 public:
  // `runtime` has started its node.
  explicit DiskSpaceMonitor(NodeRuntime& runtime);
  ~DiskSpaceMonitor();

  // These are thread-safe, and describe the volume that is shortest of space.
  DiskSpace get_space() const { return space_; }
  uint64_t get_available_bytes() const { return available_bytes_; }
  uint64_t get_reserve_bytes() const { return reserve_bytes_; }
  // See DataVolumes::get_spare_bytes. Thread-safe.
  uint64_t get_spare_bytes() const { return spare_bytes_; }

 private:
  void measure_space();

  NodeRuntime& runtime_;
  DataVolumes volumes_;
  std::atomic<uint64_t> available_bytes_ = 0;
  std::atomic<DiskSpace> space_ = DiskSpace::kSufficient;
  std::atomic<uint64_t> reserve_bytes_ = 0;
  std::atomic<uint64_t> spare_bytes_ = 0;
  std::promise<void> stop_request_;
  std::thread thread_;
};

}  // namespace tideline
