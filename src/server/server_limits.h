// The bounds and periods of a node. tideline.proto states those that a client can observe.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace tideline {

struct ServerLimits {
  // A busy worker or front-end thread starts an iteration this often, instead of being woken for each input.
  Duration iteration_period = std::chrono::microseconds(500);
  // A planned stop waits this long for handovers and answers.
  Duration drain_timeout = std::chrono::milliseconds(1500);
};

}  // namespace tideline
