// The names of one shard's log objects, which count the lists that read them.
#pragma once

#include <algorithm>

#include "archive/format/archive.h"

namespace tideline::archive {

struct SyntheticLog {
  // The default log interval, in microseconds.
  static constexpr uint64_t kObjectPeriod = 5'000'000;
  static constexpr size_t kObjectsPerHour = 720;
  static constexpr size_t kObjectsPerWeek = 168 * kObjectsPerHour;
  static constexpr uint64_t kFirstClock = 1'800'000'000'000'000;

  // Adds a base every 6 hours.
  void append_objects(size_t object_count, EpochIndex epochs_per_object) {
    for (size_t number = 0; number < object_count; ++number) {
      if (logs.size() % (6 * kObjectsPerHour) == 1) bases.push_back({0, last_index, clock});
      clock += kObjectPeriod;
      logs.push_back({0, last_index + 1, last_index + epochs_per_object, clock});
      last_index += epochs_per_object;
    }
  }

  void append_gap(size_t object_count, EpochIndex epochs_per_object) {
    last_index += object_count * epochs_per_object;
    clock += object_count * kObjectPeriod;
  }

  LogLister make_lister() {
    return [this](EpochIndex min_last_index, size_t max_count) {
      const auto first = std::ranges::lower_bound(logs, min_last_index, {}, &LogName::last_index);
      const auto count = static_cast<ptrdiff_t>(std::min<size_t>(logs.end() - first, max_count));
      // S3 returns 1,000 names for a request.
      request_count += std::max<size_t>((count + 999) / 1000, 1);
      return std::vector<LogName>(first, first + count);
    };
  }

  std::vector<LogName> logs;
  std::vector<BaseName> bases;
  EpochIndex last_index = 1;
  uint64_t clock = kFirstClock;
  size_t request_count = 0;
};

}  // namespace tideline::archive
