// The commits that a participant has logged and not yet acknowledged.
//
// Nothing but the deciders' memory waits for an acknowledgement. So each is held for one or two heartbeat
// intervals, and shares a message with the others for its decider. By then its position is usually durable,
// and the decider forgets the commits at once.
#pragma once

#include <vector>

#include "protocol/commit/context.h"

namespace tideline {

class AcknowledgementQueue {
 public:
  explicit AcknowledgementQueue(const CommitContext& context) : context_(context) {}

  // `decision` is logged at or before `position`.
  void add_decision(const Decision& decision, const Position& position);
  void run_timers();
  // Sends all acknowledgements now.
  void flush_queue();

 private:
  struct Entry {
    ShardId decider = 0;
    AttemptId attempt;
  };
  struct Batch {
    // That of the last entry.
    Position position;
    std::vector<Entry> entries;
  };

  // Sends closed_batch_, and replaces it with open_batch_.
  void advance_batches();

  const CommitContext& context_;
  Batch open_batch_;
  Batch closed_batch_;
  Time next_advance_;
};

}  // namespace tideline
