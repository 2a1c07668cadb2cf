// What all parts of one simulation share. A simulation is a function of its seed, on one thread.
#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <string_view>
#include <utility>

#include "base/hash.h"
#include "base/random.h"
#include "sim/runtime/scheduler.h"

namespace tideline::sim {

// Thrown when the simulated cluster breaks a guarantee or the contract of a port.
class Violation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

template <typename... Arguments>
void require_condition(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!condition) throw Violation(fmt::format(format, std::forward<Arguments>(arguments)...));
}

inline double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

struct Environment {
  explicit Environment(uint64_t seed) : random(seed) {}

  Time get_time() const { return scheduler.get_time(); }

  // Prints one line with the simulated time, if is_tracing is set.
  template <typename... Arguments>
  void print_trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!is_tracing) return;
    fmt::print("{:10.6f} {}\n", convert_to_seconds(get_time().time_since_epoch()),
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  void add_to_fingerprint(std::string_view bytes) {
    fingerprint = hash_bytes(bytes, fingerprint + get_time().time_since_epoch().count());
  }

  Scheduler scheduler;
  Random random;
  bool is_tracing = false;
  // A hash of every frame and answer with its time. Two runs of one seed must end with the same value.
  uint64_t fingerprint = 0;
};

}  // namespace tideline::sim
