// Where a feed without a cursor starts.
#pragma once

#include <cstdint>

namespace tideline::archive {

class ReplicaClient;

// Returns the cluster's clock at FeedRequest.start_time, which may be 0. `present_clock` was read after the
// request arrived.
uint64_t find_start_clock(const ReplicaClient& client, uint64_t start_time, uint64_t present_clock);

}  // namespace tideline::archive
