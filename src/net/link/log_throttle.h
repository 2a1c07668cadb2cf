#pragma once

#include "base/time.h"

namespace tideline::net {

// Limits a log message that datagrams can cause to one in ten seconds.
class LogThrottle {
 public:
  bool admit_message(Time now) {
    if (now < next_time_) return false;
    next_time_ = now + std::chrono::seconds(10);
    return true;
  }

 private:
  Time next_time_ = Time::min();
};

}  // namespace tideline::net
