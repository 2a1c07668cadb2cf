// Names the operation that takes the results of several shards past their limit.
#pragma once

#include "model/answer.h"

namespace tideline {

// Returns the rejection for the first of `results`, concatenated OperationResults, that exceeds
// kMaxResultBytes if `earlier_byte_count` bytes precede them.
inline Verdict make_result_limit_rejection(size_t earlier_byte_count, std::string_view results) {
  OperationResult result;
  uint16_t failed_operation = 0;
  for (Decoder decoder(results); decoder.read(result) && result.operation_index != kResultSourceIndex;) {
    failed_operation = result.operation_index;
    if (earlier_byte_count + results.size() - decoder.get_remainder().size() > kMaxResultBytes) break;
  }
  return {.outcome = Outcome::kRejected,
          .reject_reason = RejectReason::kResultTooLarge,
          .failed_operation = failed_operation};
}

}  // namespace tideline
