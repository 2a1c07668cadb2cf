#pragma once

#include <functional>

#include "bench/report/summary.h"

namespace tideline::bench {

// Searches, from `first_rate`, for the highest rate whose p99 excess is within kMaxExcessMs. `run_at_rate`
// returns a run's summary. Returns the summary of the best run with the fields "capacity" and "trials", or
// that of the first run that failed its audit. If no rate passes, the capacity is 0.
Json find_capacity(uint32_t first_rate, const std::function<Json(uint32_t rate)>& run_at_rate);

}  // namespace tideline::bench
