// The table [controller] of the cluster file. The controller uses the file of the node on which it runs.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace tideline {

struct ControllerOptions {
  // The copies of a node are replaced once it has been absent for this long, in total over six such periods.
  Duration repair_delay = std::chrono::minutes(10);
  bool is_balancing_enabled = true;
  // The limit on the moves that one node receives at a time, and on those that it sends.
  int max_moves_per_node = 2;
  bool is_splitting_enabled = true;
  // The controller splits a shard whose files, or whose log records per second, exceed these sizes.
  uint64_t split_bytes = uint64_t{64} << 30;
  uint64_t split_write_bytes_per_second = uint64_t{16} << 20;

  bool operator==(const ControllerOptions&) const = default;
};

}  // namespace tideline
