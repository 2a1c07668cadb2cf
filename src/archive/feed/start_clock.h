// Where a feed without a cursor starts.
#pragma once

#include <algorithm>

#include "tideline/v1/feed.pb.h"

namespace tideline::archive {

// Returns the cluster's clock at the time when the consumer asked for the feed. `present_clock` was read
// after `request` arrived, so start_age_ms gives an upper bound. Only start_time can tell how long
// the request has waited since then, as in the socket of a paused archiver.
inline uint64_t compute_start_clock(const v1::FeedRequest& request, uint64_t present_clock) {
  // Twice the time after which a consumer repeats its call.
  constexpr uint64_t kMaxRequestDelayUs = 10'000'000;
  if (request.start_time() == 0) return present_clock;
  const uint64_t max_clock = present_clock - 1000 * std::min(request.start_age_ms(), present_clock / 1000);
  return std::clamp(request.start_time(), max_clock - std::min(kMaxRequestDelayUs, max_clock), max_clock);
}

}  // namespace tideline::archive
