#pragma once

#include <algorithm>
#include <cstddef>

namespace tideline::rpc {

// Returns after how many consecutive empty polls of a completion queue no socket is likely to be ready, which
// gRPC does not report. A poll handles at most one socket, and none if an operation has completed since the
// last poll. It is also empty if that socket's bytes complete no operation, or one in another of the
// `queue_count` queues. See journal/decisions/client-connections.md.
constexpr size_t compute_empty_poll_limit(size_t connection_count, size_t queue_count) {
  constexpr size_t kMinPollCount = 3;
  constexpr size_t kConnectionsPerPoll = 4;
  constexpr size_t kMaxPollsPerQueue = 16;
  return std::min(kMinPollCount + connection_count / kConnectionsPerPoll, kMaxPollsPerQueue * queue_count);
}

}  // namespace tideline::rpc
