#include "sim/cluster/formatting.h"

#include <fmt/format.h>

#include <array>
#include <vector>

#include "checker/names.h"
#include "checker/operation_formatter.h"

namespace tideline::sim {
namespace {

using checker::get_name;

constexpr std::array kRoleNames = {"follower", "candidate", "leader"};

std::string escape_bytes(std::string_view bytes) {
  const std::string quoted = fmt::format("{:?}", bytes);
  return quoted.substr(1, quoted.size() - 2);
}

class TraceFormatter final : public checker::OperationFormatter {
 private:
  std::string format_item(std::string_view item) const override { return escape_bytes(item); }
  std::string format_value(const Value& value) const override { return sim::format_value(value); }
  std::string format_amount(int64_t amount) const override { return fmt::format("{:+}", amount); }
  std::string format_bound(int64_t bound) const override { return fmt::to_string(bound); }
  bool omits_empty_items() const override { return false; }
};

std::string format_result(const OperationResult& result) {
  std::vector<Entry> entries;
  if (!result.is_scan && decode_entries(result.entries, entries) && entries.size() == 1) {
    return format_value(entries[0].value);
  }
  return TraceFormatter().format_entries(result.entries);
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
  for (const OperationResult& result : decoded) parts.push_back(format_result(result));
  return fmt::to_string(fmt::join(parts, " "));
}

std::string format_transaction(const Transaction& transaction, const Topology& topology) {
  std::string text =
      "id=" + escape_bytes(transaction.request_id) + checker::format_read_options(transaction.read_options);
  for (const Operation& operation : transaction.operations) {
    const std::string partition_label = fmt::format("shard {} {}", topology.find_shard(operation.partition),
                                                    escape_bytes(operation.partition));
    text += " " + TraceFormatter().format_operation(operation, partition_label);
  }
  return text;
}

std::string format_answer(const Answer& answer) {
  const Verdict& verdict = answer.verdict;
  std::string text = answer.is_final ? "" : "provisional ";
  text += get_name(verdict.outcome);
  if ((verdict.outcome == Outcome::kCommitted || verdict.outcome == Outcome::kSnapshot) &&
      !verdict.results.empty())
    text += " " + (verdict.results == kExpiredResults ? "without results" : format_results(verdict.results));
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
