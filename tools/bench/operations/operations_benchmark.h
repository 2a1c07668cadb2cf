// Times every operation from the first site, through the stream and through the unary call.
#pragma once

#include <ostream>

#include "bench/report/summary.h"

namespace tideline::bench {

struct OperationsOptions {
  // Selects the cases whose name contains it.
  std::string filter;
  // The time of each throughput measurement.
  Duration duration = std::chrono::seconds(1);
  size_t max_lane_count = 2048;
};

// Prints a table to `output` as it goes, and returns its rows. Throws std::runtime_error if a case cannot
// be prepared.
Json run_operations_benchmark(const ClusterConfig& config, const OperationsOptions& options,
                              std::ostream& output);

}  // namespace tideline::bench
