// What all parts of one run share. Each run has an operating-system process of its own.
#pragma once

#include <fmt/format.h>

#include <functional>

#include "base/hash.h"
#include "storage_sim/system/coverage.h"
#include "storage_sim/system/thread_scheduler.h"

namespace tideline::storage_sim {

// A broken promise of the disks. Each must make some seed fail, which shows that the checks can fail.
enum class PlantedBug : uint8_t { kNone, kSkipFileSync, kSkipDirectorySync, kHideSyncError };

struct RunContext {
  // `end_with_failure` must not return: an exception cannot pass through the code under test.
  RunContext(uint64_t seed, bool is_tracing, std::function<void(std::string_view cause)> end_with_failure)
      : random(seed),
        scheduler(random, random.draw_element({0.0, 0.002, 0.02, 0.1})),
        is_tracing(is_tracing),
        end_with_failure(std::move(end_with_failure)) {}

  Time get_time() const { return scheduler.get_time(); }

  // Adds an event and its time to the fingerprint, and prints it if is_tracing is set.
  template <typename... Arguments>
  void record_event(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    const std::string text = fmt::format(format, std::forward<Arguments>(arguments)...);
    const int64_t microseconds = get_time().time_since_epoch().count();
    fingerprint = hash_bytes(text, fingerprint + microseconds);
    if (is_tracing) fmt::print("{:10.6f} {}\n", static_cast<double>(microseconds) / std::micro::den, text);
  }

  template <typename... Arguments>
  void require_condition(bool condition, fmt::format_string<Arguments...> format,
                         Arguments&&... arguments) const {
    if (!condition) end_with_failure(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  Random random;
  ThreadScheduler scheduler;
  const bool is_tracing;
  const std::function<void(std::string_view cause)> end_with_failure;
  PlantedBug planted_bug = PlantedBug::kNone;
  Coverage coverage;
  // Two runs of one seed must end with the same value.
  uint64_t fingerprint = 0;
};

}  // namespace tideline::storage_sim
