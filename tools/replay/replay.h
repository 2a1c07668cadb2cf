// Loads the accounts, sends the traffic, and prints what the workers spend on it.
#pragma once

#include "replay/traffic.h"

namespace tideline::replay {

struct ReplayOptions {
  TrafficOptions traffic;
  Duration tick_period{0};
  Duration warm_up{0};
  Duration measured_duration{0};
};

// Throws std::runtime_error if a load fails, or if a send gets no final answer.
void run_replay(const ClusterConfig& config, const ReplayOptions& options);

}  // namespace tideline::replay
