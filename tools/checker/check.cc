#include "checker/check.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include <array>

#include "checker/bank_check.h"
#include "checker/conventions.h"
#include "checker/dependency_graph.h"
#include "checker/order_inference.h"
#include "checker/outcomes.h"
#include "checker/report.h"
#include "checker/serial_search.h"
#include "checker/snapshot_check.h"

namespace tideline::checker {
namespace {

// The executions of each partition other than the bank accounts, in order of first use.
class PartitionIndex {
 public:
  void add_execution(const DecodedExecution& decoded, ExecutionIndex execution) {
    if (!decoded.is_committed()) {
      return add_member(decoded.operations[decoded.verdict.failed_operation].partition, execution);
    }
    for (const Operation& operation : decoded.operations) add_member(operation.partition, execution);
  }

  std::vector<std::string_view> names;
  std::vector<std::vector<ExecutionIndex>> members;

 private:
  void add_member(std::string_view name, ExecutionIndex execution) {
    if (is_bank_account(name)) return;
    const auto [entry, is_new] = indexes_.try_emplace(name, names.size());
    if (is_new) {
      names.push_back(name);
      members.emplace_back();
    }
    std::vector<ExecutionIndex>& list = members[entry->second];
    if (list.empty() || list.back() != execution) list.push_back(execution);
  }

  absl::flat_hash_map<std::string_view, size_t> indexes_;
};

void check_data(const History& history, std::span<const Execution> executions, Report& report) {
  BankCheck bank(report);
  PartitionIndex partitions;
  for (ExecutionIndex index = 0; index < executions.size(); ++index) {
    const DecodedExecution decoded(history, executions[index]);
    bank.add_execution(decoded);
    partitions.add_execution(decoded, index);
  }
  std::vector<Dependency> dependencies;
  for (uint32_t index = 0; index < partitions.names.size(); ++index) {
    PartitionHistory partition(history, partitions.names[index], executions, partitions.members[index]);
    if (!infer_order(partition, index, dependencies, report)) continue;
    check_serial_order(partition, report);
    check_stamp_order(partition, report);
  }
  report.result.statistics.partition_count = partitions.names.size();
  check_for_cycle(executions, std::move(dependencies), partitions.names, report);
  bank.check_balances();
}

}  // namespace

CheckResult check_history(const History& history) {
  Report report(history);
  const std::vector<Execution> executions = resolve_outcomes(history, report);
  if (report.result.is_valid()) check_data(history, executions, report);
  if (report.result.is_valid()) check_snapshots(history, executions, report);
  return std::move(report.result);
}

std::string format_statistics(const CheckStatistics& statistics) {
  return fmt::format(
      "{} committed, {} rejected; {} sends: {} aborted ({} rolled back), {} unknown, {} duplicates, "
      "{} id conflicts, {} look-ups; {} partitions ({} with an inconclusive search); {} snapshot reads, {} "
      "passes",
      statistics.committed_count, statistics.rejected_count, statistics.send_count, statistics.aborted_count,
      statistics.rolled_back_count, statistics.unknown_count, statistics.duplicate_count,
      statistics.id_conflict_count, statistics.look_up_count, statistics.partition_count,
      statistics.inconclusive_partition_count, statistics.snapshot_read_count, statistics.pass_count);
}

std::string format_violations(const CheckResult& result) {
  constexpr std::array kAnomalyNames = {"malformed answer",   "unresolved request",   "executed twice",
                                        "outcome changed",    "aborted but executed", "provisional mismatch",
                                        "uncommitted read",   "dependency cycle",     "no serial order",
                                        "stamp order",        "counter out of range", "bank total",
                                        "not in stamp order", "stale snapshot"};
  std::string text;
  for (const auto& [anomaly, explanation] : result.violations) {
    text += fmt::format("{}: {}", kAnomalyNames.at(static_cast<size_t>(anomaly)), explanation);
  }
  return text;
}

}  // namespace tideline::checker
