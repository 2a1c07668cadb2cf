#include "checker/serial_search.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "checker/observations.h"
#include "checker/serial_model.h"

namespace tideline::checker {
namespace {

constexpr size_t kMaxStateCount = 20'000;

// Returns whether the committed `step` behaves as recorded, and applies its writes to `state`.
bool replay_commit(const Step& step, PartitionState& state) {
  for (const auto& [operation, entries, stamped_item] : step.accesses) {
    if (operation.kind == OperationKind::kGet || operation.kind == OperationKind::kScan) {
      if (state.read_entries(operation) != entries) return false;
    } else if (state.find_failures(operation) != 0) {
      return false;
    }
    state.apply_write(operation);
  }
  // A stamped row is invisible to its own transaction.
  for (const Step::Access& access : step.accesses) {
    if (!access.stamped_item.empty()) state.set_value(access.stamped_item, access.operation.value);
  }
  return true;
}

bool is_rejection_justified(const Step& step, PartitionState state) {
  const Operation& failed = step.accesses.back().operation;
  for (const Step::Access& access : std::span(step.accesses).first(step.accesses.size() - 1)) {
    if (state.find_failures(access.operation) == 0) {
      state.apply_write(access.operation);
    } else if (access.operation.is_write() && (failed.is_range() || access.operation.item == failed.item)) {
      // The transaction fails here already, and what the reported operation would see is undefined.
      return true;
    }
  }
  return (state.find_failures(failed) & make_reason_set(step.verdict.reject_reason)) != 0;
}

// A depth-first search that visits each pair of a set of executed steps and a partition state once.
class SerialSearch {
 public:
  explicit SerialSearch(const PartitionHistory& partition)
      : partition_(partition), trial_order_(partition.steps.size()) {
    // Stamps only choose which order is tried first. The replay alone accepts or refuses it.
    std::iota(trial_order_.begin(), trial_order_.end(), 0);
    std::ranges::stable_sort(trial_order_, {},
                             [&](int step) { return partition.steps[step].verdict.stamp.clock; });
  }

  bool extend_order(StepSet executed, PartitionState& state) {
    executed = execute_reads(executed, state);
    if (std::popcount(executed) == partition_.get_step_count()) return true;
    if (std::popcount(executed) > std::popcount(longest_prefix_)) longest_prefix_ = executed;
    if (is_at_limit() || !visited_.insert(state.compute_hash(executed)).second) return false;
    for (const int step : trial_order_) {
      if (!partition_.steps[step].is_mutation || !is_ready(step, executed)) continue;
      PartitionState next_state = state;
      if (!replay_commit(partition_.steps[step], next_state)) continue;
      if (extend_order(executed | make_step_set(step), next_state)) return true;
      if (is_at_limit()) break;
    }
    return false;
  }

  bool is_at_limit() const { return visited_.size() >= kMaxStateCount; }
  StepSet get_longest_prefix() const { return longest_prefix_; }

  bool is_ready(int step, StepSet executed) const {
    return !contains_step(executed, step) && (partition_.predecessors[step] & ~executed) == 0;
  }

 private:
  // A step that changes nothing runs as early as it can: that excludes no order of the others.
  StepSet execute_reads(StepSet executed, PartitionState& state) const {
    for (StepSet tried = 0, previous = ~executed; executed != previous;) {
      previous = executed;
      for (int index = 0; index < partition_.get_step_count(); ++index) {
        const Step& step = partition_.steps[index];
        if (step.is_mutation || contains_step(tried, index) || !is_ready(index, executed)) continue;
        tried |= make_step_set(index);
        if (step.is_committed() ? replay_commit(step, state) : is_rejection_justified(step, state)) {
          executed |= make_step_set(index);
        }
      }
    }
    return executed;
  }

  const PartitionHistory& partition_;
  std::vector<int> trial_order_;
  absl::flat_hash_set<uint64_t> visited_;
  StepSet longest_prefix_ = 0;
};

// Returns whether `scan` missed the row of `stamped_put` although it returned a later row of the same prefix.
bool is_inserted_before_returned_row(const Step::Access& stamped_put, const Operation& scan,
                                     const std::vector<Entry>& entries) {
  const std::string_view item = stamped_put.stamped_item;
  if (item.empty() || !is_covered(scan, entries, item) ||
      std::ranges::count(entries, item, &Entry::item) > 0) {
    return false;
  }
  return std::ranges::any_of(entries, [&](const Entry& entry) {
    return entry.item.starts_with(stamped_put.operation.item) && entry.item > item;
  });
}

}  // namespace

void check_serial_order(const PartitionHistory& partition, Report& report) {
  SerialSearch search(partition);
  PartitionState state;
  if (search.extend_order(0, state)) return;
  if (search.is_at_limit()) {
    ++report.result.statistics.inconclusive_partition_count;
    return;
  }
  std::string summary = fmt::format(
      "No serial order explains {}. The longest valid order cannot continue with", partition.name);
  StepSet involved = 0;
  for (int index = 0; index < partition.get_step_count(); ++index) {
    const Step& step = partition.steps[index];
    const bool is_blocked = search.is_ready(index, search.get_longest_prefix());
    if (is_blocked) summary += fmt::format(" T{}", step.execution.request);
    if (is_blocked || (step.is_mutation && contains_step(search.get_longest_prefix(), index))) {
      involved |= make_step_set(index);
    }
  }
  report.add_violation(Anomaly::kNoSerialOrder, summary + "; the others below are its writes.",
                       partition.list_requests(involved));
}

void check_stamp_order(const PartitionHistory& partition, Report& report) {
  std::vector<Entry> entries;
  for (const Step& reader : partition.steps) {
    for (const Step::Access& scan : reader.accesses) {
      if (scan.operation.kind != OperationKind::kScan) continue;
      TIDELINE_CHECK(decode_entries(scan.entries, entries));
      for (const Step& writer : partition.steps) {
        for (const Step::Access& access : writer.accesses) {
          if (!is_inserted_before_returned_row(access, scan.operation, entries)) continue;
          return report.add_violation(Anomaly::kStampOrder,
                                      "A stamped row sorts before a row that an earlier scan returned.",
                                      std::array{reader.execution.request, writer.execution.request});
        }
      }
    }
  }
}

}  // namespace tideline::checker
