// Estimates how far a node's reading lags behind the writes to its stream. A node reads in order, so an
// answer shows that it has read all earlier sends. Not thread-safe.
#pragma once

#include <algorithm>

#include "client/clock.h"

namespace tideline::client {

class UnreadSpan {
 public:
  void record_send(Clock::time_point now) { last_send_time_ = now; }
  // The recorded sends have been written.
  void record_write() {
    // The pause since the last write does not count if the node has read that.
    if (read_time_ >= written_time_) read_time_ = last_send_time_ - Clock::duration(1);
    written_time_ = last_send_time_;
  }
  void record_answer(Clock::time_point send_time) { read_time_ = std::max(read_time_, send_time); }

  // Returns the time between the last send that the node has read and the last written one.
  Clock::duration get_duration() const { return written_time_ - read_time_; }

 private:
  Clock::time_point last_send_time_;
  Clock::time_point written_time_;
  Clock::time_point read_time_;
};

}  // namespace tideline::client
