#include "checker/partition_history.h"

#include "base/check.h"
#include "checker/conventions.h"

namespace tideline::checker {
namespace {

Step make_step(const DecodedExecution& decoded, ExecutionIndex execution_index, std::string_view partition) {
  Step step{execution_index, decoded.execution, decoded.verdict};
  const size_t end =
      step.is_committed() ? decoded.operations.size() : size_t{step.verdict.failed_operation} + 1;
  for (size_t index = 0; index < end; ++index) {
    const Operation& operation = decoded.operations[index];
    if (operation.partition != partition) continue;
    Step::Access& access = step.accesses.emplace_back(Step::Access{operation, decoded.entries[index]});
    if (!step.is_committed()) continue;
    step.is_mutation |= operation.is_write();
    if (operation.kind != OperationKind::kStampedPut) continue;
    access.stamped_item = operation.item;
    append_stamp_suffix(access.stamped_item, step.verdict.stamp, static_cast<uint16_t>(index));
  }
  return step;
}

}  // namespace

PartitionHistory::PartitionHistory(const History& history, std::string_view name,
                                   std::span<const Execution> executions,
                                   std::span<const ExecutionIndex> members)
    : name(name), predecessors(members.size()) {
  TIDELINE_CHECK(members.size() <= kMaxPartitionSteps);
  steps.reserve(members.size());
  for (const ExecutionIndex member : members) {
    steps.push_back(make_step(DecodedExecution(history, executions[member]), member, name));
  }
  for (int later = 0; later < get_step_count(); ++later) {
    for (int earlier = 0; earlier < get_step_count(); ++earlier) {
      if (steps[earlier].execution.response < steps[later].execution.invocation) {
        predecessors[later] |= make_step_set(earlier);
      }
    }
  }
}

std::vector<RequestIndex> PartitionHistory::list_requests(StepSet selection) const {
  std::vector<RequestIndex> requests;
  visit_steps(selection, [&](int step) { requests.push_back(steps[step].execution.request); });
  return requests;
}

}  // namespace tideline::checker
