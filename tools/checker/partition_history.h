// The confirmed transactions that touch one partition. There are at most 64, so a set of them is one word.
#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "checker/execution.h"

namespace tideline::checker {

using StepSet = uint64_t;

constexpr StepSet make_step_set(int step) { return StepSet{1} << step; }
constexpr bool contains_step(StepSet steps, int step) { return (steps >> step & 1) != 0; }

void visit_steps(StepSet steps, auto visit) {
  for (; steps != 0; steps &= steps - 1) visit(std::countr_zero(steps));
}

// The part of one execution that concerns the partition.
struct Step {
  struct Access {
    Operation operation;
    // The result of a get or a scan.
    std::string_view entries;
    // The complete item of a stamped put that committed.
    std::string stamped_item;

    std::string_view get_item() const { return stamped_item.empty() ? operation.item : stamped_item; }
  };

  ExecutionIndex execution_index = 0;
  Execution execution;
  Verdict verdict;
  // In order. Those of a rejection end with the operation that failed.
  std::vector<Access> accesses;
  // It committed a write to this partition.
  bool is_mutation = false;

  bool is_committed() const { return verdict.outcome == Outcome::kCommitted; }
};

struct PartitionHistory {
  // `members` indexes `executions`. A rejection is a member only of the partition where it failed.
  PartitionHistory(const History& history, std::string_view name, std::span<const Execution> executions,
                   std::span<const ExecutionIndex> members);

  int get_step_count() const { return static_cast<int>(steps.size()); }
  std::vector<RequestIndex> list_requests(StepSet selection) const;

  std::string_view name;
  std::vector<Step> steps;
  // For each step, those known to precede it. It is transitively closed, and starts as the real-time order.
  std::vector<StepSet> predecessors;
};

}  // namespace tideline::checker
