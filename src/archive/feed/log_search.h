// Finds the log object at which a feed starts, with a few short lists of an archive of any length.
#pragma once

#include <span>

#include "archive/format/archive.h"

namespace tideline::archive {

// An epoch of a shard, and the shard's clock after it.
struct LogPoint {
  EpochIndex index = 0;
  uint64_t clock = 0;
};

// Returns the last object whose logged clock before its first epoch is at most `clock`, if there is one.
// `read_start_clock` reads that clock. `end` has a higher logged clock than `clock`. `bases` only guide the
// search.
std::optional<LogName> find_start_log(uint64_t clock, LogPoint end, std::span<const BaseName> bases,
                                      const LogLister& list_logs,
                                      const std::function<uint64_t(const LogName&)>& read_start_clock);

}  // namespace tideline::archive
