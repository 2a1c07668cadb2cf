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

  bool operator==(const ControllerOptions&) const = default;
};

}  // namespace tideline
