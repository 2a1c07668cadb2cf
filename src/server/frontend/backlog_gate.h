// Decides whether one front-end thread may add sends to one worker's queue. ServerLimits describes the rule.
#pragma once

#include "server/runtime/send_queue.h"
#include "server/server_limits.h"

namespace tideline {

class BacklogGate {
 public:
  bool admit_send(const SendQueue& queue, const ServerLimits& limits, Time now) {
    const BacklogLimit& limit = now < overload_end_ ? limits.overload_backlog : limits.burst_backlog;
    if (!queue.exceeds_backlog(limit.bytes, now - limit.delay)) return true;
    overload_end_ = now + limits.overload_hold_time;
    return false;
  }

 private:
  Time overload_end_;
};

}  // namespace tideline
