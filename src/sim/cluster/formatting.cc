#include "sim/cluster/formatting.h"

#include <fmt/format.h>

#include <array>
#include <vector>

#include "checker/names.h"

namespace tideline::sim {
namespace {

using checker::get_name;

constexpr std::array kRoleNames = {"follower", "candidate", "leader"};

std::string escape_bytes(std::string_view bytes) {
  const std::string quoted = fmt::format("{:?}", bytes);
  return quoted.substr(1, quoted.size() - 2);
}

std::string format_entries(std::string_view bytes, bool is_scan) {
  std::vector<Entry> entries;
  if (!decode_entries(bytes, entries)) return "malformed";
  if (!is_scan && entries.size() == 1) return format_value(entries[0].value);
  std::vector<std::string> parts;
  for (const Entry& entry : entries)
    parts.push_back(escape_bytes(entry.item) + "=" + format_value(entry.value));
  return fmt::format("[{}]", fmt::join(parts, " "));
}

std::string format_operation(const Operation& operation, const Topology& topology) {
  std::string text =
      fmt::format("{}(shard {} {} {}", get_name(operation.kind), topology.find_shard(operation.partition),
                  escape_bytes(operation.partition), escape_bytes(operation.item));
  if (operation.has_value()) text += " " + format_value(operation.value);
  if (operation.kind == OperationKind::kAdd) text += fmt::format(" {:+}", operation.amount);
  if (operation.has_min) text += fmt::format(" min={}", operation.min);
  if (operation.has_max) text += fmt::format(" max={}", operation.max);
  if (operation.must_exist) text += " must_exist";
  if (operation.is_range())
    text += fmt::format("..{} limit={}", escape_bytes(operation.end_item), operation.limit);
  if (operation.is_reverse) text += " reverse";
  if (operation.kind == OperationKind::kCheckRange)
    text += " " + format_entries(operation.expected_entries, /*is_scan=*/true);
  return text + ")";
}

}  // namespace

std::string format_value(const Value& value) {
  if (!value.is_present()) return "absent";
  return value.kind == ValueKind::kInteger ? fmt::to_string(value.integer)
                                           : "'" + escape_bytes(value.bytes) + "'";
}

std::string format_results(std::string_view results) {
  std::vector<OperationResult> decoded;
  if (!decode_results(results, decoded)) return "malformed";
  std::vector<std::string> parts;
  for (const OperationResult& result : decoded)
    parts.push_back(format_entries(result.entries, result.is_scan));
  return fmt::to_string(fmt::join(parts, " "));
}

std::string format_transaction(const Transaction& transaction, const Topology& topology) {
  std::string text = "id=" + escape_bytes(transaction.request_id);
  for (const Operation& operation : transaction.operations)
    text += " " + format_operation(operation, topology);
  return text;
}

std::string format_answer(const Answer& answer) {
  const Verdict& verdict = answer.verdict;
  std::string text = answer.is_final ? "" : "provisional ";
  text += get_name(verdict.outcome);
  if (verdict.outcome == Outcome::kCommitted && !verdict.results.empty())
    text += " " + format_results(verdict.results);
  if (verdict.outcome == Outcome::kRejected) {
    text += fmt::format(" {} at {}", get_name(verdict.reject_reason), verdict.failed_operation);
  }
  if (verdict.outcome == Outcome::kAborted) text += fmt::format(" {}", get_name(verdict.abort_reason));
  return answer.is_duplicate ? text + " (duplicate)" : text;
}

std::string format_replica_status(const ReplicaStatus& status) {
  return fmt::format(
      "shard {} {} term={} last={} applied={} recovering={} receiving_snapshot={} lagging={} unconfirmed={} "
      "prepares={} retained_commits={} waiting={} open_records={}",
      status.shard, kRoleNames.at(static_cast<size_t>(status.role)), status.term, status.last_index,
      status.applied_index, status.is_recovering, status.is_receiving_snapshot, status.is_lagging,
      status.unconfirmed_write_count, status.undecided_prepare_count, status.retained_commit_count,
      status.waiting_piece_count, status.open_record_count);
}

}  // namespace tideline::sim
