#pragma once

#include <string>

#include "server/monitoring/node_monitor.h"

namespace tideline {

// Returns the node's metrics in the text format of Prometheus. It reads the node's current state, so the
// metrics cost nothing between calls.
std::string format_metrics(const NodeMonitor& monitor);

}  // namespace tideline
