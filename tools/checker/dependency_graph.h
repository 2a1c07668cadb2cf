// The order constraints of all partitions, together with real time. A cycle disproves strict
// serializability.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "checker/execution.h"
#include "checker/report.h"

namespace tideline::checker {

enum class DependencyKind : uint8_t { kRealTime, kWriteRead, kWriteWrite, kReadWrite };

// `from` precedes `to` in every serial order that explains the history.
struct Dependency {
  ExecutionIndex from = 0;
  ExecutionIndex to = 0;
  DependencyKind kind = DependencyKind::kRealTime;
  // An index into the partition names.
  uint32_t partition = 0;
};

// Adds the real-time order of `executions` to `dependencies`, and reports a short cycle if there is one.
void check_for_cycle(std::span<const Execution> executions, std::vector<Dependency> dependencies,
                     std::span<const std::string_view> partition_names, Report& report);

}  // namespace tideline::checker
