// The message that spreads the operators' retention settings.
#pragma once

#include "model/retention_settings.h"
#include "protocol/messages/schema.h"

namespace tideline {

// From the node that an operator has called, and from each leader to that of the next shard. So all shards
// get the settings that one has logged.
struct RetentionUpdate {
  static constexpr MessageSchema kSchema{120, Route::kLeader, Lane::kControl, Relay::kAllowed, kVersion5};

  RetentionSettings settings;
  // What remains of kUntimedWriteWindow after the last write without a request time that any leader got.
  uint32_t untimed_window_us = 0;
  // The sender's RetentionRecord::trusted_clock, or 0 from an operator's node.
  uint64_t trusted_clock = 0;
  std::vector<ErasureLimit> erasure_limits;

  bool is_from_operator() const { return trusted_clock == 0; }
  static constexpr const char* kFieldNames = "settings, untimed_window_us, trusted_clock";
  void visit_fields(auto& visit) {
    visit(settings, untimed_window_us, trusted_clock);
    if (visit.has_version(kVersion6)) visit(erasure_limits);
  }
};

using RetentionMessages = MessageList<RetentionUpdate>;

}  // namespace tideline
