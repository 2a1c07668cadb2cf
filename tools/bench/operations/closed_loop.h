// Repeats one OperationCase on each lane, through the client library's stream or through unary calls.
#pragma once

#include <span>

#include "bench/histogram.h"
#include "bench/operations/operation_cases.h"
#include "tideline/client.h"
#include "tideline/v1/tideline.grpc.pb.h"

namespace tideline::bench {

struct LoopResult {
  // One value for each committed request. Unary calls have no provisional answer.
  Histogram provisional;
  Histogram confirmation;
  // The requests that did not commit, and the cause of the last one.
  uint64_t failure_count = 0;
  std::string failure;
};

// Each lane sends at least one request, and starts none after `duration`. Both return when all have ended.
LoopResult run_stream_loop(client::Client& client, const OperationCase& operation, std::span<Lane> lanes,
                           Duration duration);
LoopResult run_unary_loop(v1::Tideline::Stub& stub, const OperationCase& operation, std::span<Lane> lanes,
                          Duration duration);

}  // namespace tideline::bench
