#pragma once

#include <functional>

#include "bench/report/summary.h"

namespace tideline::bench {

constexpr size_t kMaxTrialCount = 16;

// Searches for the highest rate whose p99 excess is within kMaxExcessMs, in at most kMaxTrialCount calls of
// `run_at_rate`. If no rate meets that bound because the host is noisy, it searches for the highest one
// within kMaxSustainedExcessMs instead. Returns the summary of the best trial with "capacity", "sustained"
// and "trials", or that of a trial whose audit failed.
Json find_capacity(uint32_t first_rate, const std::function<Json(uint32_t rate)>& run_at_rate);

}  // namespace tideline::bench
